#pragma once

// What passes between a spread worker's stand-in, the two agents, and its runner on the other node:
//
//     parent ── stand-in ── origin's agent ── host's agent ── runner ── worker
//
// See journal/decisions/spreading-workers.md.

#include <sys/resource.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "abi/spread_marks.h"
#include "base/fields.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::spread {

inline constexpr char kSpreadSocket[] = "spread.sock";  // in the run directory

// A runner's descriptors, by which its agent sees that a Sync is due. The first is an epoll of the worker's
// pipes. The second is an eventfd, which the runner raises before it reads one.
inline constexpr int kUnreadOutput = 3;
inline constexpr int kReadOutput = 4;

// The value of a SIGCONT by which the agent wakes a stand-in whose worker runs again.
inline constexpr int kOwnContinue = 0x6b73'636f;

// A stand-in gets the first of these in place of its worker's death signal, or the second in place of
// SIGKILL. Programs do not send them, since libc keeps them for itself.
inline constexpr int kParentEnded = 32;
inline constexpr int kParentEndedFatally = 33;

// Equal on two nodes only for one and the same file.
struct FileId {
  std::string file_system;
  uint64_t inode = 0;
  bool is_on_network = false;  // so each machine has a cache of its own

  bool operator==(const FileId&) const = default;
  KS_FIELDS(file_system, inode, is_on_network)
};

// Tells a program from another at the same path.
struct ProgramId {
  FileId file;
  int64_t size = 0;
  int64_t seconds = 0;  // these two are its time of change
  int64_t nanoseconds = 0;

  bool operator==(const ProgramId&) const = default;
  KS_FIELDS(file, size, seconds, nanoseconds)
};

// One open file of the worker's.
struct OpenFile {
  enum class Way : uint8_t {
    Reopen,
    File,    // a regular one, which is forwarded
    Output,  // these two are pipes, terminals or sockets
    Input,
  };

  Way way{};
  std::vector<int32_t> descriptors;
  int32_t flags = 0;
  bool is_standard_error = false;  // see os/standard_error.h
  bool is_terminal = false;
  std::string path;
  FileId id;
  uint64_t device = 0;  // these two are a regular file's, as programs see them
  uint64_t inode = 0;
  int64_t offset = 0;

  bool is_input() const { return way == Way::Input; }
  bool is_regular() const { return way == Way::File; }
  KS_FIELDS(way, descriptors, flags, is_standard_error, is_terminal, path, id, device, inode, offset)
};

// What the worker may do. The origin's agent has this from the kernel, and overwrites the stand-in's.
struct Rights {
  int32_t pid = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
  uint64_t capability_bound = 0;
  std::array<std::pair<uint64_t, uint64_t>, RLIM_NLIMITS> limits;  // soft and hard
  int32_t nice = 0;
  int32_t policy = 0;
  int32_t priority = 0;
  std::string oom_score;
  std::string space;
  sysv::KeySpaceId space_id = sysv::kDefaultSpace;
  int32_t network_of = 0;  // in a local cluster: the process whose network namespace it is to have
  int32_t io_priority = 0;
  std::vector<uint16_t> processors;
  bool is_bound = false;             // it lacks some of its agent's processors
  std::vector<std::string> cgroups;  // that it is to join
  std::string proc_options;          // by which its /proc hides other users' processes

  KS_FIELDS(pid, uid, gid, groups, capability_bound, limits, nice, policy, priority, oom_score, space,
            space_id, network_of, io_priority, processors, is_bound, cgroups, proc_options)
};

// What a process's clocks showed, in nanoseconds and in this order.
struct Clocks {
  std::string boot;     // its machine's id
  std::string offsets;  // of its time namespace
  int64_t of_day = 0;
  int64_t monotonic = 0;
  int64_t since_boot = 0;

  KS_FIELDS(boot, offsets, of_day, monotonic, since_boot)
};

// The stand-in's first message, and the runner's.
struct Launch {
  std::string plan;
  std::string obstacle;  // why the stand-in has found that the worker must stay
  Rights rights;
  std::string program;
  ProgramId program_id;
  bool is_script = false;
  std::string arguments;  // each ends in a null
  std::string environment;
  std::string folder;
  FileId folder_id;
  std::vector<OpenFile> files;
  uint32_t umask = 0;
  uint32_t persona = 0;
  uint64_t blocked = 0;
  uint64_t ignored = 0;
  int32_t parent = 0;
  int32_t group = 0;
  int32_t session = 0;
  int32_t witness = 0;
  bool has_strict_saves = false;  // even if its environment has lost that choice
  Clocks clocks;

  KS_FIELDS(plan, obstacle, rights, program, program_id, is_script, arguments, environment, folder, folder_id,
            files, umask, persona, blocked, ignored, parent, group, session, witness, has_strict_saves,
            clocks)
};

// From the runner to its own agent, before the worker runs.
struct Entered {
  std::string cgroup;  // as in /proc/PID/cgroup

  KS_FIELDS(cgroup)
};

// The exec has succeeded. The stand-in sends this back after the signals that it has had so far, and only
// then does the worker run its first instruction.
struct Started {
  KS_NO_FIELDS
};

// The worker has not run. A stand-in that gets this runs it itself, and prints any reason.
struct Refused {
  std::string why;
  bool try_another = false;

  KS_FIELDS(why, try_another)
};

// Late output: bytes whose write has returned already. A stream is named by its place in Launch::files.
struct Data {
  uint32_t stream = 0;
  std::string bytes;  // none when the worker has closed the stream, which may be an input too

  // Of the window. Tiny pieces must not pile up without limit.
  uint32_t cost() const { return bytes.size() + 64; }
  KS_FIELDS(stream, bytes)
};

inline constexpr int64_t kWindow = 96 << 10;  // for each stream's late output

// From the stand-in, ahead of the answer to any call that has changed it.
struct Flow {
  uint32_t stream = 0;
  uint32_t events = 0;   // of the real file, as from poll
  uint32_t written = 0;  // so much of the window is free again

  KS_FIELDS(stream, events, written)
};

// For the stand-in to make on a pipe, terminal or socket. It gives EAGAIN in place of waiting.
struct PipeCall {
  enum class Verb : uint8_t {
    Read,
    Peek,
    PutBack,
    Write,
    Poll,
    CountUnread,
    CountReady,
    GetSize,
    SetSize,
    Control
  };

  uint64_t number = 0;
  Verb verb{};
  uint32_t stream = 0;
  uint32_t size = 0;
  bool may_stop = false;  // the caller heeds the signal that a terminal has for the background
  std::string bytes;
  uint32_t request = 0;  // of a Control, which is a terminal's ioctl on the bytes, or else on the size
  int32_t thread = 0;    // that waits for it, as its machine numbers it

  bool moves_data() const { return verb == Verb::Read || verb == Verb::Write; }
  size_t bulk() const { return moves_data() || verb == Verb::Peek ? size : 0; }  // in it or its answer
  KS_FIELDS(number, verb, stream, size, may_stop, bytes, request, thread)
};

// For the stand-in to make on one of its regular files, after it has acted on all earlier messages.
struct FileCall {
  enum class Verb : uint8_t {
    Echo,
    Open,
    Flush,
    Close,
    Read,
    ReadWhole,  // keeps the bytes
    TakePiece,  // the next of those
    Collect,
    Write,
    Splice,  // into a pipe too
    Seek,
    Status,
    Key,
    Truncate,
    Allocate,
    Reserve,
    SetMode,
    SetTimes,
    GetFlags,  // these three are for pipes too
    SetFlags,
    SetNonblocking,
    CountUnread,
    Sync,
    SyncAll  // of its file system
  };

  uint64_t number = 0;
  Verb verb = Verb::Echo;
  int32_t descriptor = -1;
  int64_t offset = 0;  // in a read or write, -1 for the file's own; in a Collect, the whole size
  uint64_t size = 0;   // in a Collect or Write, of the pieces that have been collected for it
  int32_t flags = 0;   // the file's, a seek's origin, a mode, or the stream that a splice reads
  std::string bytes;
  uint64_t size_limit = 0;  // the caller's RLIMIT_FSIZE, if the file may grow
  int32_t thread = 0;       // as in a PipeCall

  bool writes() const { return verb == Verb::Write || verb == Verb::Splice; }
  bool may_grow() const {
    return writes() || verb == Verb::Truncate || verb == Verb::Allocate || verb == Verb::Reserve;
  }
  bool moves_data() const { return may_grow(); }
  size_t bulk() const { return verb == Verb::Read || verb == Verb::TakePiece ? size : bytes.size(); }
  KS_FIELDS(number, verb, descriptor, offset, size, flags, bytes, size_limit, thread)
};

// The same for a lock. An Interrupt has the number of the call whose wait it ends, and no answer of its own.
struct LockCall {
  enum class Verb : uint8_t { Flock, Set, Get, Release, Interrupt };

  uint64_t number = 0;
  Verb verb{};
  int32_t descriptor = -1;
  uint64_t owner = 0;  // stands for a process; 0 if the lock is the open file's
  int32_t type = 0;    // these four are as in struct flock
  int32_t whence = 0;
  int64_t start = 0;
  int64_t length = 0;
  bool waits = false;

  KS_FIELDS(number, verb, descriptor, owner, type, whence, start, length, waits)
};

// The worker's PR_SET_PDEATHSIG or PR_GET_PDEATHSIG. Its parent is the stand-in's, so the stand-in makes it.
struct DeathSignalCall {
  uint64_t number = 0;
  bool sets = false;
  uint64_t signal = 0;

  KS_FIELDS(number, sets, signal)
};

// The worker is about to make a process group of its own, so the stand-in is to leave the old one too.
struct LeaveGroupCall {
  uint64_t number = 0;
  bool leaves_session = false;

  KS_FIELDS(number, leaves_session)
};

struct FileAnswer {
  uint64_t number = 0;
  int64_t result = 0;  // or -errno
  std::string bytes;
  bool is_nonblocking = false;  // the real file of a PipeCall

  KS_FIELDS(number, result, bytes, is_nonblocking)
};

// As the result of a call with bulk: it was not made.
inline constexpr int64_t kAskAgain = -ERESTART;

// One that the stand-in has had, for the worker. It is answered with Done.
struct Signal {
  int32_t number = 0;
  bool for_group = false;
  int32_t sender = 0;  // 0 for the kernel, or a process outside
  bool queued = false;
  uint64_t value = 0;
  bool for_new_group = false;  // which the worker has made since it started
  bool is_last = false;        // it has killed the stand-in
  bool is_death_signal = false;

  KS_FIELDS(number, for_group, sender, queued, value, for_new_group, is_last, is_death_signal)
};

// The worker signals a process of the origin, where only the stand-in has its pid. It is answered with Done.
struct Kill {
  int32_t target = 0;
  int32_t number = 0;
  bool queued = false;
  uint64_t value = 0;
  uint32_t real_uid = 0;
  uint32_t effective_uid = 0;
  bool is_privileged = false;
  std::optional<int32_t> nice;  // for a setpriority in place of the signal

  KS_FIELDS(target, number, queued, value, real_uid, effective_uid, is_privileged, nice)
};

struct Done {
  int32_t error = 0;

  KS_FIELDS(error)
};

// The stand-in sends this back after every Signal that it had by then.
struct Flush {
  KS_NO_FIELDS
};

// From the host's agent. The runner sends it on after the output that the worker has written, and the
// stand-in sends it back once that is in its files, unless they are full.
struct Sync {
  uint64_t number = 0;

  KS_FIELDS(number)
};

// From the host's agent, for a process that has died in a call. It comes back once the stand-in has made the
// earlier calls, or never will. It waits for no signal and not for the runner, since those can wait for an
// exit.
struct Fence {
  uint64_t number = 0;
  bool ends_worker = false;  // so a stopped stand-in may run again

  KS_FIELDS(number, ends_worker)
};

// The stand-in's parent has ended.
struct Adopted {
  int32_t parent = 0;

  KS_FIELDS(parent)
};

struct Stopped {
  int32_t signal = 0;      // 0 if it runs again
  uint64_t continues = 0;  // the SIGCONTs that the stand-in had passed on; a later one outdates this

  KS_FIELDS(signal, continues)
};

// If the worker leaves processes behind, this comes again once they have ended too.
struct Ended {
  int32_t status = 0;  // as from wait
  bool is_last = true;

  KS_FIELDS(status, is_last)
};

// The stand-in's last message, if a child of its takes over the channel.
struct Heir {
  int32_t pid = 0;

  KS_FIELDS(pid)
};

// Between agents: a stand-in on the host is to send the Signal that is under way. That may be the worker's
// own child, which first needs the answer to a call on a forwarded file. So nothing may wait for this signal
// but its sender.
struct Detoured {
  KS_NO_FIELDS
};

// Between agents, in place of that signal's Done.
struct DetourEnded {
  std::optional<Signal> unsent;

  KS_FIELDS(unsent)
};

// Between agents: the host has taken so many of the origin's bytes.
struct Taken {
  uint64_t bytes = 0;

  KS_FIELDS(bytes)
};

// Between agents: nothing stands in any more, so all that is left of the worker is to be killed.
struct Abandoned {
  KS_NO_FIELDS
};

using Message = std::variant<Launch, Started, Refused, Data, Flow, Signal, Kill, Done, Flush, Adopted,
                             Stopped, Ended, Taken, Abandoned, Sync, Entered, FileCall, FileAnswer, LockCall,
                             PipeCall, DeathSignalCall, Heir, Detoured, DetourEnded, LeaveGroupCall, Fence>;

}  // namespace keyspan::spread
