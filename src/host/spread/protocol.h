#pragma once

// What passes between a spread worker's stand-in, the two agents, and its runner on the other node:
//
//     parent ── stand-in ── origin's agent ── host's agent ── runner ── worker
//
// See journal/decisions/spreading-workers.md.

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "abi/forwarded_files.h"
#include "abi/spread_marks.h"
#include "abi/spread_plan.h"
#include "base/fields.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::spread {

// A runner's descriptors, by which its agent sees that a Sync is due. The first is an epoll of its FUSE
// device. The second is an eventfd, which is raised from before it reads a request until any close is made.
inline constexpr int kUnreadRequests = 3;
inline constexpr int kUnmadeCloses = 4;

// The two ends of a socket, in which the runner leaves a copy of its FUSE device until it disconnects. The
// agent has the second too. So if the runner is killed, its threads stay in their calls for as long as the
// agent likes.
inline constexpr int kToSpareDevice = 5;
inline constexpr int kSpareDevice = 6;

// Its channel, and those four. A template gets them in a packet.
inline constexpr std::array kRunnersDescriptors{0, kUnreadRequests, kUnmadeCloses, kToSpareDevice,
                                                kSpareDevice};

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

using Digest = std::array<uint64_t, 2>;

// One mapping of a forked child's, other than a segment's.
struct Area {
  enum class Kind : uint8_t { Anonymous, File, Kernels };  // the last is the vDSO, or its data

  uint64_t start = 0;
  uint64_t end = 0;
  Kind kind{};
  int32_t access = 0;
  bool is_shared = false;
  bool grows_down = false;
  bool is_unreserved = false;
  bool has_pages = false;       // of its own, which travel
  std::vector<int32_t> advice;  // for madvise
  std::string path;             // or the kernel's name for it
  uint64_t offset = 0;
  ProgramId file;
  Digest contents{};  // of that part of the file, unless it is on a network

  uint64_t size() const { return end - start; }
  KS_FIELDS(start, end, kind, access, is_shared, grows_down, is_unreserved, has_pages, advice, path, offset,
            file, contents)
};

// What a forked child has in place of a program. The rest of its state is in that memory; see abi/move.h.
struct Image {
  std::string machine;  // what a node must have too
  std::string name;     // of the process
  std::vector<Area> areas;
  std::array<uint64_t, 11> layout{};  // the addresses of a prctl_mm_map
  std::string auxiliary_vector;
  uint64_t stack = 0;  // these three are where it goes on
  uint64_t code = 0;
  uint64_t thread_pointer = 0;

  KS_FIELDS(machine, name, areas, layout, auxiliary_vector, stack, code, thread_pointer)
};

// One open file of the worker's.
struct OpenFile {
  // All but the first are forwarded. A socket counts as a pipe.
  enum class Way : uint8_t { Reopen, Regular, Pipe, Terminal };

  Way way{};
  std::vector<int32_t> descriptors;
  int32_t flags = 0;
  bool is_standard_error = false;  // see os/standard_error.h
  std::string path;
  FileId id;
  FileIdentity identity;
  int64_t offset = 0;
  uint64_t size = 0;  // as the worker starts

  bool is_regular() const { return way == Way::Regular; }
  bool is_terminal() const { return way == Way::Terminal; }
  KS_FIELDS(way, descriptors, flags, is_standard_error, path, id, identity.device, identity.inode,
            identity.special_device, identity.mode, identity.user, identity.group, offset, size)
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
  int32_t outer_worker = 0;       // if the stand-in is in a spread worker's process group, that worker
  bool has_strict_saves = false;  // even if its environment has lost that choice
  Clocks clocks;
  std::string master;  // for a forked child, its program's name in the plan
  Image image;

  bool is_move() const { return !master.empty(); }
  KS_FIELDS(plan, obstacle, rights, program, program_id, is_script, arguments, environment, folder, folder_id,
            files, umask, persona, blocked, ignored, parent, group, session, witness, outer_worker,
            has_strict_saves, clocks, master, image)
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

// A chunk that a runner has from its template.
struct HeldChunk {
  uint64_t start = 0;
  Digest digest{};

  KS_FIELDS(start, digest)
};

// From a forked child's runner: asks for the chunks in this range that differ from those that it has, which
// are in order. Only one is open at a time.
struct Fetch {
  uint64_t from = 0;
  uint64_t until = 0;
  std::vector<HeldChunk> held;

  KS_FIELDS(from, until, held)
};

// The pages of one area, from `start` to the next multiple of kSize. Those that it lacks are zeros, or the
// file's.
struct Chunk {
  static constexpr uint64_t kSize = 64 << 10;

  uint64_t start = 0;
  uint16_t pages = 0;  // a bit for each
  std::string bytes;

  static uint64_t end_of(uint64_t start, const Area& area) {
    return std::min((start | (kSize - 1)) + 1, area.end);
  }
  KS_FIELDS(start, pages, bytes)
};

// A piece of the answer to a Fetch. The runner answers each with Stored, and a few may be on their way.
struct Pages {
  std::vector<Chunk> chunks;
  uint64_t next = 0;  // the end of the part of the range that they cover

  KS_FIELDS(chunks, next)
};

struct Stored {
  KS_NO_FIELDS
};

// From a runner that a template has forked, to its own agent, which sends it back.
struct Forked {
  int32_t runner = 0;

  KS_FIELDS(runner)
};

// A forked child has heard Started, and has become its stand-in. Its agent answers with the Launch and
// Started.
struct Moved {
  int32_t witness = 0;

  KS_FIELDS(witness)
};

// The worker has not run. A stand-in that gets this runs it itself, and prints any reason.
struct Refused {
  std::string why;
  bool try_another = false;

  KS_FIELDS(why, try_another)
};

// For the stand-in to make on one of its files. It never waits for a pipe: it gives EAGAIN, and says when
// the pipe is Ready.
struct FileCall {
  enum class Verb : uint8_t {
    Read,       // these are for regular files
    ReadWhole,  // keeps the bytes for the thread
    TakePiece,  // the next of those
    Collect,    // adds a piece to the thread's next Write
    Write,
    Forget,  // what it keeps for the thread
    Take,    // these three are for pipes and terminals
    Put,
    Poll,
    Terminal,  // an ioctl, on the bytes or else on the size
    Control,
    Say,  // one of Keyspan's lines
    Open,
    Flush,
    Status,
    Key,
    Truncate,
    Allocate,
    SetMode,
    SetTimes,
    Sync
  };

  static constexpr int32_t kOnceInJob = 1;  // as a Say's flags: the origin's agent empties all but the first

  uint64_t number = 0;
  Verb verb{};
  int32_t descriptor = -1;
  int64_t offset = 0;  // in a read or write, -1 for the file's own
  uint64_t size = 0;   // in a Collect or Write, of the whole call if it has pieces
  int32_t flags = 0;   // the file's, a mode, a poll's events, an ioctl's request, or a Control
  std::string bytes;
  uint64_t size_limit = 0;  // the caller's RLIMIT_FSIZE, if the file may grow
  int32_t thread = 0;       // that waits for it, as its machine numbers it
  bool may_stop = false;    // the caller heeds the signal that a terminal has for the background

  // By the stand-in's clock, a time before which the host cannot be expelled. The runner puts a time that has
  // passed here, and its agent adds what is left of its lease.
  int64_t deadline = 0;

  bool is_said_once() const { return verb == Verb::Say && flags == kOnceInJob; }
  bool may_grow() const { return verb == Verb::Write || verb == Verb::Truncate || verb == Verb::Allocate; }
  bool moves_data() const {
    return may_grow() || verb == Verb::Read || verb == Verb::ReadWhole || verb == Verb::Take ||
           verb == Verb::Put;
  }
  size_t bulk() const {  // in it or its answer
    if (verb == Verb::Read || verb == Verb::TakePiece || verb == Verb::Take) return size;
    return verb == Verb::Say ? 0 : bytes.size();
  }
  KS_FIELDS(number, verb, descriptor, offset, size, flags, bytes, size_limit, thread, may_stop, deadline)
};

// The same for a lock of an open file's. An Interrupt has the number of the call whose wait it ends, and no
// answer of its own.
struct LockCall {
  enum class Verb : uint8_t { Flock, Set, Get, Interrupt };

  uint64_t number = 0;
  Verb verb{};
  int32_t descriptor = -1;
  int32_t type = 0;  // these four are as in struct flock
  int32_t whence = 0;
  int64_t start = 0;
  int64_t length = 0;
  bool waits = false;

  KS_FIELDS(number, verb, descriptor, type, whence, start, length, waits)
};

// The worker has closed its last copies of these. With none, the answer only follows each Ready that is due.
struct CloseCall {
  uint64_t number = 0;
  std::vector<int32_t> descriptors;

  KS_FIELDS(number, descriptors)
};

// Something has happened to a pipe since it was polled, or since it moved less than was asked.
struct Ready {
  int32_t descriptor = -1;

  KS_FIELDS(descriptor)
};

// The worker's PR_SET_PDEATHSIG or PR_GET_PDEATHSIG. Its parent is the stand-in's, so the stand-in makes it.
struct DeathSignalCall {
  uint64_t number = 0;
  bool sets = false;
  uint64_t signal = 0;

  KS_FIELDS(number, sets, signal)
};

// The worker is about to change its process group, so the stand-in is to leave the old one too.
struct LeaveGroupCall {
  uint64_t number = 0;
  bool leaves_session = false;
  bool needs_deputy = false;  // the old group may keep members on the host

  KS_FIELDS(number, leaves_session, needs_deputy)
};

// The first message of a *deputy*, in place of a Launch. That is a second stand-in, with no files, which
// stays in the group that the first has left and passes its signals on. It is answered with Done, unless it
// is refused.
struct Deputy {
  int32_t worker = 0;

  KS_FIELDS(worker)
};

struct FileAnswer {
  uint64_t number = 0;
  int64_t result = 0;  // or -errno
  std::string bytes;
  int32_t patience_ms = -1;  // for which the real file would let a Take or Put wait, as for poll
  int64_t time = 0;          // by the stand-in's clock

  KS_FIELDS(number, result, bytes, patience_ms, time)
};

// As the result of a call that moves data: it was not made.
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
  bool for_old_group = false;  // a deputy has had it

  KS_FIELDS(number, for_group, sender, queued, value, for_new_group, is_last, is_death_signal, for_old_group)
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

// From the host's agent. The runner sends it back once the stand-in has made the worker's closes so far.
struct Sync {
  uint64_t number = 0;

  KS_FIELDS(number)
};

// The worker has been killed, and cannot end until its calls are answered. So a stopped stand-in is to run.
struct Killed {
  KS_NO_FIELDS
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

// From the host's agent: a process of the worker's job has started this program of its plan.
struct NameStarted {
  std::string name;

  KS_FIELDS(name)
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

using Message = std::variant<Launch, Started, Refused, Ready, Signal, Kill, Done, Flush, Adopted, Stopped,
                             Ended, Taken, Abandoned, Sync, Entered, FileCall, FileAnswer, LockCall,
                             CloseCall, DeathSignalCall, Heir, Detoured, DetourEnded, LeaveGroupCall, Killed,
                             NameStarted, Deputy, Fetch, Pages, Stored, Forked, Moved>;

}  // namespace keyspan::spread
