#pragma once

// A System V call once its arguments have been copied out of the program. Flags, commands and the
// structures inside Bytes are those of the x86-64 Linux kernel.

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/fields.h"
#include "base/time.h"
#include "model/ids.h"
#include "sysv/files/memo.h"
#include "sysv/files/sighting.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::sysv {

// Counted up by the Caller; never 0.
using CallId = uint64_t;

enum class Kind : uint8_t { Set, Queue, Segment };

struct Credentials {
  uint32_t uid = 0;  // effective
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
  bool cap_ipc_owner = false;
  bool cap_ipc_lock = false;
  bool cap_sys_admin = false;
  bool cap_sys_resource = false;
  bool may_lock_memory = true;       // RLIMIT_MEMLOCK is not zero
  KeySpaceId space = kDefaultSpace;  // no object of another exists for this caller
  std::optional<uint32_t> fs_gid;    // if it is not `gid`; permissions then go by it

  // These count only for a named semaphore, which stands for a file.
  std::optional<uint32_t> fs_uid;  // if it is not `uid`
  bool cap_dac_override = false;
  bool cap_fowner = false;

  auto operator<=>(const Credentials&) const = default;

  // Every call carries these, so the flags share a byte.
  template <class Archive>
  void save(Archive& out) const {
    const uint8_t flags = cap_ipc_owner | cap_ipc_lock << 1 | cap_sys_admin << 2 | cap_sys_resource << 3 |
                          may_lock_memory << 4 | cap_dac_override << 5 | cap_fowner << 6 |
                          (fs_uid || fs_gid) << 7;
    out(uid, gid, groups, space, flags);
    if (fs_uid || fs_gid) out(fs_uid, fs_gid);
  }
  template <class Archive>
  void load(Archive& in) {
    uint8_t flags = 0;
    in(uid, gid, groups, space, flags);
    for (bool* flag : {&cap_ipc_owner, &cap_ipc_lock, &cap_sys_admin, &cap_sys_resource, &may_lock_memory,
                       &cap_dac_override, &cap_fowner}) {
      *flag = (flags & 1) != 0;
      flags >>= 1;
    }
    if ((flags & 1) != 0) in(fs_uid, fs_gid);
  }
};

// Names a list of SEM_UNDO adjustments. Chosen by the node, and never reused within an incarnation.
using UndoList = uint64_t;

struct Subject {
  int32_t pid = 0;
  int32_t tid = 0;
  UndoList undo = 0;
  Credentials credentials;
  std::optional<Address> machine;  // its node's, which outlasts a restart; set by Caller if concerns_maker()

  KS_FIELDS(pid, tid, undo, credentials, machine)
};

// semget, msgget and shmget. `size` counts semaphores (sign-extended) or bytes.
struct Get {
  Kind kind = Kind::Set;
  int32_t key = 0;
  uint64_t size = 0;
  int32_t flags = 0;
  std::optional<uint32_t> first_value;  // these two are a named semaphore's
  std::string name;

  auto operator<=>(const Get&) const = default;
  KS_FIELDS(kind, key, size, flags, first_value, name)
};

struct SemOp {
  uint16_t number = 0;
  int16_t change = 0;
  int16_t flags = 0;

  auto operator<=>(const SemOp&) const = default;
  KS_FIELDS(number, change, flags)
};

// semop and semtimedop.
struct Operate {
  int32_t id = 0;
  absl::InlinedVector<SemOp, 4> ops;
  std::optional<Duration> timeout;  // see Asleep

  KS_FIELDS(id, ops, timeout)
};

struct Send {
  int32_t id = 0;
  int64_t type = 0;
  Bytes text;
  int32_t flags = 0;

  KS_FIELDS(id, type, text, flags)
};

// The result's data is the 8-byte type, then the text.
struct Receive {
  int32_t id = 0;
  int64_t type = 0;
  int64_t capacity = 0;
  int32_t flags = 0;
  bool into_segment = false;  // if it succeeds, Caller::confirm_stored must follow

  KS_FIELDS(id, type, capacity, flags, into_segment)
};

// semctl, msgctl and shmctl. `input` is what IPC_SET and SETALL read from the program. Only the set knows
// how much SETALL reads: with another amount it makes its checks, changes nothing, and returns the count.
struct Control {
  Kind kind = Kind::Set;
  int32_t id = 0;
  int32_t command = 0;
  int32_t number = 0;  // semnum
  int32_t value = 0;   // for SETVAL
  Bytes input;

  KS_FIELDS(kind, id, command, number, value, input)
};

// The home's part of shmat: checks permission and counts one mapping for this node. Result::segment is set,
// and Result::value is the key, as an unsigned number.
struct Attach {
  int32_t id = 0;
  int32_t flags = 0;
  bool may_fail = false;  // then Caller::confirm_attach follows, or a CountMappings that takes it back

  KS_FIELDS(id, flags, may_fail)
};

// Changes this node's count of mappings, after shmdt, fork, exec, exit, munmap or mprotect. Sets lpid, and
// atime or dtime by the sign. Only Subject::pid is used.
struct CountMappings {
  int32_t id = 0;
  int32_t change = 0;
  CallId failed = 0;     // the Attach that it takes back, if any; then it sets nothing else
  bool awaited = false;  // nobody can know of it before its answer

  KS_FIELDS(id, change, failed, awaited)
};

// Asks which nodes map a segment. The result's data is an encoded std::vector<Origin>.
struct FindSharers {
  int32_t id = 0;

  KS_FIELDS(id)
};

// How many of a segment's pages are in memory, for /proc/sysvipc/shm.
struct CountResident {
  int32_t id = 0;

  KS_FIELDS(id)
};

// Asks for a file system's device number; see DeviceNumbers::resolve. Texts are hashed.
struct FileSystem {
  std::vector<uint64_t> names;   // any of these identifies it; the surest first
  std::vector<uint64_t> traits;  // one that has any of these may be it
  uint32_t wish = 0;             // the number that it has on this machine, if tools need that
  bool shared = false;

  KS_FIELDS(names, traits, wish, shared)
};

// A Sighting is ftok; see FileKeys::resolve.
using Request = std::variant<Get, Operate, Send, Receive, Control, Attach, CountMappings, FindSharers,
                             CountResident, FileSystem, Sighting, Memo, SpaceCall>;

struct Result {
  int64_t value = 0;  // the call's return value, or -errno
  Bytes data;         // exactly what the kernel would copy to the program's buffer
  SegmentInfo segment;
  bool created = false;   // a Get found no object under its key, and went to make one
  bool restarts = false;  // -EINTR for a withdrawal that did not find it asleep in a semop: call again
};

}  // namespace keyspan::sysv
