#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <set>

#include "os/descriptors.h"
#include "programs/proc.h"
#include "programs/server.h"

namespace keyspan::programs {

inline constexpr char kOutOfDescriptors[] =
    "the agent is short of descriptors; end some of this node's programs, or raise the agent's limit";

inline constexpr char kOutsideNamespace[] =
    "this process is not in the node's pid namespace, so its pid may not be unique in the cluster; start it "
    "with `keyspan run`, and not inside a pid namespace of its own";

struct Process {
  ProcessId id = 0;
  pid_t host_pid = 0;
  pid_t host_parent = 0;  // when it was first followed
  int32_t pid = 0;
  sysv::KeySpaceId space = sysv::kDefaultSpace;
  sysv::UndoList undo = 0;
  bool may_share_undo = false;   // with a child
  uint64_t image = 0;            // Hello::image, once one has come
  uint64_t execs = 0;            // count_execs(), as of `memory`
  uint64_t sleeps_broken = 0;    // of its threads, by signals and stops
  bool is_exiting = false;       // and its pages are being saved
  bool left_early = false;       // its exit no longer waits for that, but its report does
  std::weak_ptr<ExitHold> hold;  // what keeps its exit or exec waiting for the saves
  proc::AddressSpace memory;
  os::Fd pidfd;
  os::DescriptorCharge charge;  // for those two
  os::EventLoop::Watch watch;
};

// Follows the node's processes through exec and exit, and knows which of them share an undo list.
//
// An exit has two steps: the process's pages are saved, and then it is
// reported, which starts its undo and detaches. It is let go when those are committed.
class Lives {
 public:
  Lives(os::EventLoop& loop, sysv::Caller& caller, PidRange pids, const Namespaces& namespaces);

  // Starts to follow the thread's process if it is new, and notices an exec. With a `pidfd`, makes sure that
  // it is still that process.
  absl::StatusOr<Process*> follow(pid_t host_tid, const proc::Status& status, os::Fd pidfd = {});

  bool may_have_pid(int32_t pid) const { return pids_.contains(pid) || guests_.contains(pid); }
  std::shared_ptr<void> allow_pid(int32_t pid);

  Process* find(ProcessId id);
  Process* find_by_pid(int32_t pid);
  size_t size() const { return processes_.size(); }

  void add_observer(ProcessObserver& observer) { observers_.push_back(&observer); }
  void remove_observer(ProcessObserver& observer) { std::erase(observers_, &observer); }

  // These five are the Server's.
  void hold_exit(int32_t pid, std::function<void()> let_go);
  ExitHold delay_exit(int32_t pid) { return holds_.take(pid); }
  ExitHold delay_recounts(sysv::KeySpaceId space) { return early_leavers_.take(static_cast<int64_t>(space)); }
  ExitHold let_go_early(ProcessId id);
  bool notice_exit(ProcessId id);

  void after_early_leavers(sysv::KeySpaceId space, std::function<void()> done) {
    early_leavers_.when_free(static_cast<int64_t>(space), std::move(done));
  }

  // The same as hold_exit(), for an exit or exec whose last `threads` are held before they give up its
  // memory.
  void hold_departure(int32_t pid, proc::Departure departure, size_t threads, std::function<void()> let_go);
  bool may_have_adjustments(int32_t pid);
  void find_adjustments(int32_t pid, std::function<void(bool has_some)> done);
  bool holds_any() const { return !holds_.empty(); }

  // Exits come to hold_exit() one at a time. When one has waited a moment, this starts those behind it.
  void look_for_exits(Time now);
  Time next_look() const { return next_look_; }

  // Reports every announced exec that anyone could have seen.
  void notice_deaths();

  // Looks at the next few processes for an exec that was not announced.
  void sweep(size_t count);

  // Has all changes to mappings reported, by whatever route they were made. False if it must be tried again.
  bool recount();

  // What the shim announces. None of it can harm another process.
  void set_image(Process& process, uint64_t image);
  void set_executing(const Process& process, pid_t host_tid, bool executing);
  bool is_later_thread_executing(const Process& process) const;
  bool any_executing() const { return !executing_.empty(); }
  void adopt_children(Process& parent, pid_t host_tid);
  void leave_undo_list(Process& process, std::function<void()> undone);

 private:
  Process& add(pid_t host_tid, const proc::Status& status, sysv::KeySpaceId space, os::Fd pidfd);
  void examine(ProcessId id);
  void on_ended(ProcessId id);
  void forget_pid(const Process& process);
  std::shared_ptr<ExitHold> hold_for_saves(Process& process);
  void report_departure(ProcessId id, size_t threads);
  void report_exec(Process& process, pid_t host_tid);
  void begin_exit(Process& process, size_t held_threads = 0);
  ExitHold then(std::function<void()> done) const;
  void save_forebears(ProcessId leaver, pid_t host_pid, const ExitHold& saving);
  void after_saves(const Process& process, bool releases, std::function<void()> done);
  void report_exit(ProcessId id, std::function<void()> undone = nullptr);
  void forget_execs(ProcessId id);
  void release(sysv::UndoList list, int32_t pid, std::function<void()> undone = nullptr);

  os::EventLoop& loop_;
  sysv::Caller& caller_;
  const PidRange pids_;
  std::multiset<int32_t> guests_;
  const ino_t pid_namespace_;
  const pid_t first_process_;
  const SpaceFinder space_of_;
  ExitHolds holds_;
  ExitHolds early_leavers_;  // by key space

  absl::node_hash_map<ProcessId, Process> processes_;
  absl::node_hash_map<ProcessId, Process> reported_;  // their exits, which are not over yet
  absl::btree_map<int32_t, ProcessId> by_pid_;
  absl::btree_map<std::pair<ProcessId, pid_t>, Time> executing_;  // which threads, and since when
  absl::flat_hash_map<sysv::UndoList, uint32_t> undo_users_;
  std::vector<ProcessObserver*> observers_;
  uint64_t last_id_ = 0;  // of processes and of undo lists
  int32_t swept_ = 0;
  Time next_look_ = kNever;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // a save can outlast this
  bool noticing_ = false;
};

}  // namespace keyspan::programs
