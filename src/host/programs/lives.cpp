#include "programs/lives.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <cstring>

#include "os/pidfd.h"
#include "programs/stamp.h"

namespace keyspan::programs {
namespace {

// After this an announced exec is left to the sweep.
constexpr Duration kLongestExec = 5s;

constexpr Duration kQuickExit = 1ms;

absl::Status ended() { return absl::NotFoundError("the process has ended"); }

}  // namespace

Lives::Lives(os::EventLoop& loop, sysv::Caller& caller, PidRange pids, const Namespaces& namespaces)
    : loop_(loop),
      caller_(caller),
      pids_(pids),
      pid_namespace_(proc::namespace_of(namespaces.pid)),
      first_process_(namespaces.first_process),
      space_of_(namespaces.space_of) {}

absl::StatusOr<Process*> Lives::follow(pid_t host_tid, const proc::Status& status, os::Fd pidfd) {
  if (const ino_t own = proc::namespace_of(host_tid, "pid"); own != pid_namespace_)
    return own == 0 ? ended() : absl::FailedPreconditionError(kOutsideNamespace);
  if (!may_have_pid(status.pid)) {
    return absl::FailedPreconditionError(
        fmt::format("pid {} is outside this node's range of {} from {}, so it may not be unique in the "
                    "cluster; run fewer processes and threads here, or raise pids_per_node",
                    status.pid, pids_.count, pids_.first));
  }
  if (!pidfd) pidfd = os::Fd(os::open_pidfd(status.host_pid));
  if (!pidfd) return absl::UnavailableError(fmt::format("the agent cannot watch it: {}", strerror(errno)));
  if (os::has_ended(pidfd.get())) return ended();

  if (const Process* known = find_by_pid(status.pid); known != nullptr && os::has_ended(known->pidfd.get())) {
    on_ended(known->id);  // its pid has been used again
  }
  Process* process = find_by_pid(status.pid);
  if (process == nullptr) {
    if (!os::has_descriptors_for(os::DescriptorUse::Program, status.effective_uid))
      return absl::UnavailableError(kOutOfDescriptors);
    const absl::StatusOr<sysv::KeySpaceId> space = space_of_(host_tid);
    if (!space.ok()) return space.status();
    return &add(host_tid, status, *space, std::move(pidfd));
  }
  // The old memory can outlive an exec, so only the count is sure to tell before a new program is served.
  if (count_execs(host_tid) <= process->execs && !process->memory.gone()) return process;
  if (notice_exit(process->id)) return ended();
  report_exec(*process, host_tid);
  return process;
}

Process& Lives::add(pid_t host_tid, const proc::Status& status, sysv::KeySpaceId space, os::Fd pidfd) {
  const ProcessId id = ++last_id_;
  os::EventLoop::Watch watch = loop_.watch(pidfd.get(), EPOLLIN, [this, id](uint32_t) { on_ended(id); });
  const Process* sharer = nullptr;
  if (const auto parent = proc::status(status.host_parent)) sharer = find_by_pid(parent->pid);
  const bool shares = sharer != nullptr && sharer->may_share_undo && sharer->host_pid == status.host_parent &&
                      proc::share_undo_list(host_tid, sharer->host_pid);
  Process& process = processes_[id];
  process = Process{.id = id,
                    .host_pid = status.host_pid,
                    .host_parent = status.host_parent,
                    .pid = status.pid,
                    .space = space,
                    .undo = shares ? sharer->undo : id,
                    .execs = count_execs(host_tid),
                    .memory = proc::AddressSpace(host_tid),
                    .pidfd = std::move(pidfd),
                    .charge = {status.effective_uid, 2},
                    .watch = std::move(watch)};
  ++undo_users_[process.undo];
  by_pid_[process.pid] = id;
  return process;
}

std::shared_ptr<void> Lives::allow_pid(int32_t pid) {
  return {this, [this, entry = guests_.insert(pid)](void*) { guests_.erase(entry); }};
}

Process* Lives::find(ProcessId id) {
  const auto found = processes_.find(id);
  return found == processes_.end() ? nullptr : &found->second;
}

Process* Lives::find_by_pid(int32_t pid) {
  const auto found = by_pid_.find(pid);
  return found == by_pid_.end() ? nullptr : find(found->second);
}

bool Lives::recount() {
  sweep(size());
  return std::ranges::all_of(observers_, &ProcessObserver::on_recount);
}

void Lives::notice_deaths() {
  if (std::exchange(noticing_, true)) return;  // an observer asks
  for (ProcessObserver* observer : observers_) observer->on_notice();
  std::vector<ProcessId> suspects;
  for (const auto& [thread, since] : executing_) {
    if (find(thread.first)->memory.gone()) suspects.push_back(thread.first);
  }
  for (const ProcessId id : suspects) examine(id);
  for (ProcessObserver* observer : observers_) observer->on_noticed();
  noticing_ = false;
}

void Lives::hold_exit(int32_t pid, std::function<void()> let_go) {
  if (Process* process = find_by_pid(pid); process != nullptr && !process->is_exiting) {
    next_look_ = loop_.turn_time() + kQuickExit;
    begin_exit(*process);
    return holds_.when_free(pid, [this, look = next_look_, let_go = std::move(let_go)] {
      if (next_look_ == look) next_look_ = kNever;
      let_go();
    });
  }
  const ExitHold saving = then([this, pid, let_go = std::move(let_go)] {
    notice_deaths();
    holds_.when_free(holds_.holds(pid) ? pid : kUnknownProcess, let_go);
  });
  const auto has_pid = [&](const auto& entry) { return entry.second.pid == pid; };
  if (!by_pid_.contains(pid) && std::ranges::none_of(reported_, has_pid))
    save_forebears(0, find_host_thread(first_process_, pid), saving);
}

void Lives::hold_departure(int32_t pid, proc::Departure departure, size_t threads,
                           std::function<void()> let_go) {
  if (Process* process = find_by_pid(pid); process != nullptr && !process->is_exiting) {
    if (departure == proc::Departure::Exit) {
      begin_exit(*process, threads);
    } else {
      after_saves(*process, false, [this, id = process->id, threads, hold = hold_for_saves(*process)] {
        if (hold->use_count() != 0)
          report_departure(id, threads);  // or else it runs its next program already
      });
    }
  }
  holds_.when_free(pid, std::move(let_go));
}

void Lives::find_adjustments(int32_t pid, std::function<void(bool)> done) {
  const Process* process = find_by_pid(pid);
  if (process == nullptr || undo_users_[process->undo] > 1) return done(process != nullptr);
  caller_.find_adjustments(process->undo, std::move(done));
}

bool Lives::may_have_adjustments(int32_t pid) {
  const Process* process = find_by_pid(pid);
  return process != nullptr && caller_.may_have_adjustments(process->undo);
}

void Lives::report_departure(ProcessId id, size_t threads) {
  for (ProcessObserver* observer : observers_) observer->on_departure(id, threads);
}

bool Lives::notice_exit(ProcessId id) {
  Process* process = find(id);
  if (process == nullptr || process->is_exiting) return process != nullptr;
  if (!proc::has_ended(process->host_pid)) return false;
  begin_exit(*process);
  return true;
}

void Lives::look_for_exits(Time now) {
  if (now < next_look_) return;
  next_look_ = kNever;
  sweep(size());
}

void Lives::begin_exit(Process& process, size_t held_threads) {
  process.is_exiting = true;
  const bool undoes = undo_users_[process.undo] == 1 && caller_.may_have_adjustments(process.undo);
  after_saves(process, undoes, [this, id = process.id, held_threads, hold = hold_for_saves(process)] {
    if (find(id) != nullptr && find(id)->left_early) return report_exit(id);
    if (held_threads != 0) report_departure(id, held_threads);
    if (find(id) != nullptr) report_exit(id, [hold] {});
  });
}

std::shared_ptr<ExitHold> Lives::hold_for_saves(Process& process) {
  auto hold = std::make_shared<ExitHold>(holds_.take(process.pid));
  process.hold = hold;
  return hold;
}

ExitHold Lives::let_go_early(ProcessId id) {
  const Process& process = processes_.at(id);
  ExitHold recounts = early_leavers_.take(static_cast<int64_t>(process.space));
  const auto let_go = [this, id] {
    Process* leaver = find(id);
    if (leaver == nullptr) return;  // the save has ended meanwhile
    leaver->left_early = leaver->is_exiting;
    if (const std::shared_ptr<ExitHold> hold = leaver->hold.lock()) hold->reset();
  };
  const bool undoes = process.is_exiting && undo_users_[process.undo] == 1;
  undoes ? caller_.announce_end(process.undo, process.pid, let_go) : let_go();
  return recounts;
}

void Lives::on_ended(ProcessId id) {
  if (reported_.erase(id) != 0) return;
  Process& process = processes_.at(id);
  if (!process.left_early) return report_exit(id);
  forget_pid(process);
  forget_execs(id);
  process.watch = {};
}

// One that left early may have lost its pid to another.
void Lives::forget_pid(const Process& process) {
  if (const auto found = by_pid_.find(process.pid); found != by_pid_.end() && found->second == process.id)
    by_pid_.erase(found);
}

// Calls `done` when the last copy of the result has gone.
ExitHold Lives::then(std::function<void()> done) const {
  return {nullptr, [alive = std::weak_ptr(alive_), done = std::move(done)](void*) {
            if (!alive.expired()) done();
          }};
}

void Lives::after_saves(const Process& process, bool releases, std::function<void()> done) {
  const ExitHold saving = then(std::move(done));
  for (ProcessObserver* observer : observers_) {
    observer->on_leaving(process.id, process.space, releases, saving);
    observer->on_lodger_leaving(process.id, process.host_pid, saving);
  }
  if (process.is_exiting) save_forebears(process.id, process.host_pid, saving);
}

// A child of vfork or CLONE_VM can write without a fault, and at the gate nothing shows whose memory it had.
void Lives::save_forebears(ProcessId leaver, pid_t host_pid, const ExitHold& saving) {
  while ((host_pid = find_forker(host_pid)) != 0) {
    const std::optional<proc::Status> status = proc::status(host_pid);
    const Process* forebear = status ? find_by_pid(status->pid) : nullptr;
    if (forebear == nullptr || forebear->host_pid != host_pid) continue;
    for (ProcessObserver* observer : observers_) observer->on_sharer_leaving(leaver, forebear->id, saving);
  }
}

void Lives::sweep(size_t count) {
  absl::erase_if(executing_,
                 [&](const auto& entry) { return loop_.clock().now() - entry.second > kLongestExec; });
  for (count = std::min(count, size()); count > 0 && !by_pid_.empty(); --count) {
    const auto next = by_pid_.upper_bound(swept_);
    const auto [pid, id] = next == by_pid_.end() ? *by_pid_.begin() : *next;
    swept_ = pid;
    if (!find(id)->is_exiting && find(id)->memory.gone()) examine(id);
  }
}

void Lives::examine(ProcessId id) {
  Process* process = find(id);
  if (process == nullptr) return;
  const bool memory_gone = process->memory.gone();  // first: an exit may begin at any moment
  if (os::has_ended(process->pidfd.get())) return on_ended(id);
  if (!notice_exit(id) && memory_gone) report_exec(*process, process->host_pid);
}

void Lives::report_exec(Process& process, pid_t host_tid) {
  process.execs = std::max(process.execs, count_execs(host_tid));
  process.memory = proc::AddressSpace(host_tid);
  process.image = 0;
  forget_execs(process.id);
  for (ProcessObserver* observer : std::vector(observers_)) observer->on_exec(process.id);
}

// Without `undone`, the process has not been held, and its end may have been seen.
void Lives::report_exit(ProcessId id, std::function<void()> undone) {
  // Out of the tables first, in case an observer asks for deaths. The pidfd lasts until the end.
  auto node = processes_.extract(id);
  const Process& process = node.mapped();
  forget_pid(process);
  forget_execs(id);
  for (ProcessObserver* observer : std::vector(observers_)) observer->on_exit(id);
  const bool is_held = undone != nullptr;
  release(process.undo, process.pid, std::move(undone));
  if (is_held) reported_.insert(std::move(node));
}

void Lives::release(sysv::UndoList list, int32_t pid, std::function<void()> undone) {
  if (--undo_users_[list] > 0) return undone ? undone() : void();
  undo_users_.erase(list);
  caller_.end_undo_list(list, pid, std::move(undone));
}

void Lives::set_image(Process& process, uint64_t image) {
  if (process.image != 0 && process.image != image) report_exec(process, process.host_pid);
  process.image = image;
}

void Lives::set_executing(const Process& process, pid_t host_tid, bool executing) {
  if (executing) {
    executing_[{process.id, host_tid}] = loop_.clock().now();
  } else {
    executing_.erase({process.id, host_tid});
  }
}

bool Lives::is_later_thread_executing(const Process& process) const {
  for (auto it = executing_.lower_bound({process.id, 0});
       it != executing_.end() && it->first.first == process.id; ++it) {
    if (it->first.second != process.host_pid) return true;
  }
  return false;
}

void Lives::forget_execs(ProcessId id) {
  absl::erase_if(executing_, [&](const auto& entry) { return entry.first.first == id; });
}

void Lives::adopt_children(Process& parent, pid_t host_tid) {
  parent.may_share_undo = true;
  for (const pid_t child : proc::children(parent.host_pid, host_tid)) {
    if (!proc::share_undo_list(child, host_tid)) continue;
    if (const auto status = proc::status(child)) std::ignore = follow(child, *status);
  }
}

void Lives::leave_undo_list(Process& process, std::function<void()> undone) {
  const auto status = proc::status(process.host_pid);
  if (!status || status->threads > 1) return undone();  // the other threads keep the list
  const sysv::UndoList old = std::exchange(process.undo, ++last_id_);
  ++undo_users_[process.undo];
  release(old, process.pid, std::move(undone));
}

}  // namespace keyspan::programs
