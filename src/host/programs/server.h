#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "abi/device_table.h"
#include "abi/pager_protocol.h"
#include "model/cluster_map.h"
#include "model/sealing.h"
#include "os/event_loop.h"
#include "programs/call_stats.h"
#include "programs/exit_holds.h"
#include "programs/space_times.h"
#include "programs/waits.h"
#include "sysv/client/caller.h"

namespace keyspan::programs {

// A thread's key space. NotFound if it has ended; any other error's message is for its user.
using SpaceFinder = std::function<absl::StatusOr<sysv::KeySpaceId>(pid_t host_tid)>;

// Descriptors of the node's namespaces, borrowed for the server's life.
struct Namespaces {
  int pid = -1;
  int ipc = -1;
  int proc = -1;  // the root of the pid namespace's /proc
  SpaceFinder space_of = [](pid_t) { return sysv::kDefaultSpace; };
  pid_t first_process = 1;  // of the pid namespace, as the agent numbers it
};

// Names one process for its whole life, across exec. Never reused by a server, and never 0.
using ProcessId = uint64_t;

// A thread of the node's programs, as the kernel describes it.
struct Identity {
  ProcessId process = 0;
  pid_t host_pid = 0;
  int pidfd = -1;  // borrowed; open until the process's on_exit has returned
  sysv::Subject subject;
  pid_t host_tid = 0;  // of a peer
};

// Hears of every process that has been identified. Calls started here count towards Caller::settled().
class ProcessObserver {
 public:
  virtual ~ProcessObserver() = default;

  // The process's memory is gone, and it runs another program.
  virtual void on_exec(ProcessId process) = 0;

  // The process has begun to exit, or to exec for good. The next two wait for `saving`. If it `releases`, its
  // end tells others that its node's work in the key space is done, even if it has no segment.
  virtual void on_leaving(ProcessId, sysv::KeySpaceId, bool /*releases*/, const ExitHold& /*saving*/) {}

  // The same for a process that may share the memory of `forebear`, and so may have written its segments.
  // `leaver` is 0 if it has never been identified.
  virtual void on_sharer_leaving(ProcessId /*leaver*/, ProcessId /*forebear*/, const ExitHold& /*saving*/) {}

  // The same for any that is identified. If it still has its memory, that may be another's.
  virtual void on_lodger_leaving(ProcessId, pid_t /*host_pid*/, const ExitHold& /*saving*/) {}

  // All its threads that still have its memory are held, and will not use it again.
  virtual void on_departure(ProcessId, size_t /*threads*/) {}
  virtual void on_exit(ProcessId process) = 0;

  // Starts each Server::notice_deaths, for an observer that knows of processes that the server does not.
  virtual void on_notice() {}

  // Ends it, for an observer that gathers its calls.
  virtual void on_noticed() {}

  // A home asks what is mapped here. False if the observer cannot tell yet.
  virtual bool on_recount() { return true; }
};

// A kill or sigqueue on its way to a process of another node.
struct Signal {
  int32_t target = 0;  // or minus a process group
  int32_t number = 0;
  bool queued = false;  // sigqueue, which carries `value`
  uint64_t value = 0;
  int32_t sender = 0;
  uint32_t real_uid = 0;
  uint32_t effective_uid = 0;
  bool cap_kill = false;
  bool mirror = false;          // no signal, but a request for a copy of the target's /proc/PID
  bool finds_node = false;      // no signal either: the target's node only answers
  std::optional<int32_t> nice;  // no signal either, but a setpriority
  bool cap_nice = false;

  bool is_privileged() const { return nice ? cap_nice : cap_kill; }

  // The pid in whose range the target is.
  int32_t leader() const { return static_cast<int32_t>(std::abs(int64_t{target})); }

  KS_FIELDS(target, number, queued, value, sender, real_uid, effective_uid, cap_kill, mirror, finds_node,
            nice, cap_nice)
};

// Takes a signal to its target's node, and calls `done` exactly once with 0 or an errno. Before that it may
// pass kSignalMissed, if the signal has had no effect but its ESRCH must wait.
inline constexpr int kSignalMissed = -1;
using SignalRouter = std::function<void(const Signal&, std::function<void(int error)> done)>;

// Finds the cluster's number for a device that a thread has met, and calls `done` with 0 or an errno.
using DeviceFinder = std::function<void(pid_t host_tid, const devices::Name&, uint64_t mount,
                                        std::function<void(int error)> done)>;

// Looks for a file on the node that has a pid, and calls `done` with 0 or an errno.
using FileFinder = std::function<void(const sysv::Credentials& who, int32_t pid, const std::string& path,
                                      std::function<void(int error)> done)>;

// Whether a new segment of this size needs SHM_NORESERVE.
using SizeCheck = std::function<bool(uint64_t bytes)>;

// As for Op::Unlist. Calls `done` with 0.
using Unlister = std::function<void(uint32_t user, int32_t id, const std::string& name,
                                    std::function<void(int error)> done)>;

// Carries out a request of a user's held thread, and calls `done` with 0 or an errno.
using PagerCall =
    std::function<void(uint32_t user, const pager::Request&, std::function<void(int error)> done)>;

// As pages::Cache::keep, for the part of a process's buffer that lies in writable attachments.
using BufferKeeper =
    std::function<Sealer(ProcessId, pid_t host_pid, uint64_t address, size_t size, Duration patience)>;

// Whether some of a process's memory is all private and anonymous, so that the agent can surely write it.
using PlainCheck = std::function<bool(pid_t host_pid, uint64_t start, uint64_t end)>;

// Whether a thread of a cgroup may now make a call that can announce its work. It is asked again until it
// says so, with the same `turn`, which is 0 at first.
using CallGate = std::function<bool(const std::string& cgroup, uint64_t& turn)>;

// Serves the programs of one incarnation: takes calls from their slots to the Caller, and follows their
// lives. It adds itself to the loop as a task. The calling thread must be in the node's IPC namespace.
// The Caller must not deliver a result once the server is destroyed.
class Server {
 public:
  // Listens on programs.sock in `run_dir`. Throws std::system_error.
  Server(os::EventLoop& loop, sysv::Caller& caller, const Settings& settings,
         const std::filesystem::path& run_dir, PidRange pids, const Namespaces& namespaces);
  ~Server();

  // The process that connected a Unix socket, with the credentials that it had then, and still has. The
  // server follows it from now on, and first reports an exec that it has not yet noticed. An error's message
  // is one line for the program's user. `image` and `tid` are as in a Hello. Aborted if the credentials have
  // changed.
  absl::StatusOr<Identity> identify_peer(int socket, uint64_t image = 0, pid_t tid = 0);

  // The same for a thread that is known by its id in the agent's pid namespace, with its present credentials.
  absl::StatusOr<Identity> identify_thread(pid_t host_tid);

  // Whether the process has asked for a slot since its last exec. Only then does notice_deaths() see the
  // next.
  bool is_enrolled(ProcessId process) const;

  ProcessId process_with(int32_t pid);  // 0 if none is followed

  // The agent's id for a thread of the node, or 0. It never waits.
  pid_t host_thread(pid_t tid);
  bool has_thread(pid_t tid) const;

  // Every process of the node, followed or not, by the pid that it sees.
  std::vector<pid_t> node_pids() const;

  void add_observer(ProcessObserver& observer);
  void remove_observer(ProcessObserver& observer);

  // For a process that is held in its exit. Calls `let_go` once its pages are saved, and then its undo and
  // detaches are committed, unless the server is destroyed first.
  void hold_exit(int32_t pid, std::function<void()> let_go);

  bool holds_exits() const;

  // Holds no exit or exec from now on. The programs must have been killed.
  void let_exits_go();

  // For something that must be committed before the process is seen to end.
  ExitHold delay_exit(int32_t pid);

  // For a detach that may have been seen, but must wait for a save. The key space's recounts wait meanwhile.
  ExitHold delay_recounts(sysv::KeySpaceId space);

  // Lets a process's exit or exec go on, although its pages are still being saved. Its on_exit and its undo
  // still wait, and no on_departure comes. Its key space's recounts wait while the result lasts.
  ExitHold let_go_early(ProcessId process);

  // Lets the threads of a killed process die whose calls wait for a save. False if it has none.
  bool drop_saving_calls(ProcessId process);

  // Whether the process has begun to exit. If so its on_exit comes, perhaps at once.
  bool notice_exit(ProcessId process);

  // Reports every exec and unmapping that anyone could have seen. Nobody can see an exit before its report.
  void notice_deaths();

  // notice_deaths(), then whether every exit step is confirmed or overdue; see sysv::EndBarrier.
  bool settled();

  // notice_deaths(), then calls `done` once that is so, at once if it is.
  void when_settled(std::function<void()> done);

  // For a thread that has shown state S: whether it would on Linux. Not answered once the server is
  // destroyed.
  void check_sleep(int32_t tid, std::function<void(bool asleep)> done);

  // Tell it of each freeze and thaw: the freezer disturbs a sleeping call just as SIGSTOP does.
  void set_frozen(bool frozen);

  // Call it whenever a key space's limits have changed. Until then all have the cluster's.
  void set_limits(std::function<Limits(sysv::KeySpaceId)> limits_of);

  // Says whether the programs are frozen now. An agent that has stalled may hear of that after an offer.
  void set_freeze_probe(std::function<bool()> probe);

  // Without a router, pids of other nodes give ESRCH.
  void set_signal_router(SignalRouter router);

  void set_device_finder(DeviceFinder finder);
  void set_file_finder(FileFinder finder);
  void set_unlister(Unlister unlister);
  void set_size_check(SizeCheck check);
  void set_pager(PagerCall pager, BufferKeeper keeper, PlainCheck is_plain);
  void set_gate(CallGate gate);

  // For programs that have been killed, and whose calls can no longer be settled.
  void let_calls_go();

  // Sends a signal from another node to one of this node's processes. `done` gets 0 or an errno, unless the
  // server is destroyed first.
  void deliver(const Signal& signal, std::function<void(int error)> done);

  // For one who sends such a signal itself. See SignalRelay::lend.
  void lend_pid(int32_t pid, std::function<void(std::shared_ptr<void> loan)> borrow);

  // For a signal that someone else has sent. Calls `done` when deliver() would.
  void settle_signal(int32_t target, int32_t number, std::function<void()> done);

  // Asks the sets whether the process has SEM_UNDO adjustments. So it has, if another process could make
  // some.
  void find_adjustments(int32_t pid, std::function<void(bool has_some)> done);

  // While the result lasts, a process may have this pid of another node's.
  std::shared_ptr<void> allow_pid(int32_t pid);

  // While the result lasts, a forked child with this pid is on its way between two nodes.
  enum class Move : uint8_t { None, Leaving, Arriving };
  std::shared_ptr<void> note_move(int32_t pid, Move move);
  Move move_of(int32_t pid) const;

  // Null for none, as there must be when the server is destroyed.
  void observe_waits(WaitObserver* observer);

  // Every thread that has made a System V call.
  void visit_threads(WaitVisitor visit) const;

  // Of one user's calls, or of all.
  CallStats stats(std::optional<uint32_t> user = {}) const;
  SpaceTimes& space_times();
  size_t process_count() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace keyspan::programs
