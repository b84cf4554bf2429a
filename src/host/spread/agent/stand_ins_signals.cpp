// A stand-in passes on the signals that it can block. The agent sees to the other two.

#include <csignal>
#include <ranges>

#include "abi/spread_marks.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "os/proc_stat.h"
#include "programs/proc.h"
#include "spread/agent/stand_ins.h"

namespace keyspan::agent {
namespace {

// Nothing tells the agent of a stop. It looks often while a sender waits, and otherwise at a few at a time.
constexpr Duration kStopLookInterval = 2ms;
constexpr Duration kSweepInterval = 100ms;
constexpr size_t kLooksAtATime = 64;

// A stand-in is its user's process, and must not be able to hold root's kill for ever.
constexpr Duration kKillFlushPatience = 30s;

// For a killed worker's stand-in to write its output and end.
constexpr Duration kLastWordsPatience = 10s;

bool may_send(const programs::Signal& signal, const programs::Identity& target) {
  const uid_t user = target.subject.credentials.uid;
  return user == signal.real_uid || user == signal.effective_uid || signal.cap_kill;
}

bool is_for_stand_ins_group(const programs::Signal& signal) {
  return !signal.queued && signal.value == spread::kStandInsGroup;
}

bool is_stopped(pid_t process) { return os::ProcStat(process).state() == 'T'; }

bool is_due(uint64_t signals, int signal) { return (signals >> (signal - 1) & 1) != 0; }

// Blocked or not.
bool has_pending(pid_t process, int signal) {
  constexpr std::string_view kLabel = "\nShdPnd:";
  const std::string status = os::read_proc(process, "status");
  const size_t at = status.find(kLabel);
  return at != std::string::npos && is_due(strtoull(&status[at + kLabel.size()], nullptr, 16), signal);
}

}  // namespace

// The latest with this pid, which its process group can outlast.
StandIns::Worker* StandIns::find_away(int32_t pid) const {
  for (Worker* worker : away_ | std::views::values | std::views::reverse) {
    if (worker->who.subject.pid == pid) return worker;
  }
  return nullptr;
}

// A listed stand-in has not been reaped, so no later process can have its pid.
int32_t StandIns::find_by_handle(int32_t holder, int descriptor) const {
  constexpr std::string_view kLabel = "\nPid:";
  const std::string info =
      os::read_proc(context_.server.host_thread(holder), ("fdinfo/" + std::to_string(descriptor)).c_str());
  const size_t at = info.find(kLabel);
  const pid_t process = at == std::string::npos ? 0 : atoi(&info[at + kLabel.size()]);
  const auto found =
      std::ranges::find(by_pid_, process, [](const auto& entry) { return entry.second->who.host_pid; });
  return found == by_pid_.end() ? 0 : found->first;
}

// A worker that has not started needs no flush: see spread::Started.
void StandIns::flush_signals(int32_t target, int32_t sender, std::function<void()> done) {
  const Pending pending = afterwards(alive_, std::move(done));
  const auto flush = [&](Worker& worker) {
    if (worker.launch || worker.flushes.size() + worker.deliveries.size() > kMostQueued / 2) return;
    if (!worker.has_stand_in()) return deliver(worker, {.pending = pending});
    if (worker.flushes.empty() || !worker.flushes.back()) {
      worker.flush_by = context_.loop.turn_time() + kKillFlushPatience;
      flushing_.push_back(worker.number);
    }
    worker.flushes.push_back(pending);
    worker.channel->send(spread::Flush{});
    next_look_ = std::min(next_look_, context_.loop.turn_time() + kStopLookInterval);
  };
  if (by_pid_.contains(target)) flush(*by_pid_[target]);
  if (target > 0 || away_.empty()) return;
  pid_t senders_group = 0;
  if (target == 0) {
    const pid_t process = context_.server.host_thread(sender);
    const Worker* ended = process == 0 ? find_away(sender) : nullptr;
    senders_group = ended != nullptr ? ended->host_group : getpgid(process);
  }
  for (const auto& [number, worker] : away_) {
    if (target == 0 ? worker->host_group == senders_group
                    : -worker->group == target || worker->witness_group == -int64_t{target})
      flush(*worker);
  }
}

bool StandIns::signal_worker(const programs::Signal& signal, std::function<void(int)> done) {
  const bool for_group = signal.target < 0;
  if (!for_group && (signal.number != SIGKILL || !contains(signal.target))) return false;
  Worker* const found = find_away(signal.leader());
  if (found == nullptr) return false;
  Worker& worker = *found;
  if ((worker.launch && !for_group) || !worker.has_stand_in() || !may_send(signal, worker.who)) return false;
  if (!for_group) doomed_.emplace(worker.who.process, context_.loop.turn_time() + kLastWordsPatience);
  const auto error = std::make_shared<int>(0);
  deliver(worker, {spread::Signal{.number = signal.number, .for_new_group = for_group},
                   afterwards(alive_, [error, done = std::move(done)] { done(*error); }),
                   for_group ? error : nullptr});
  return true;
}

void StandIns::send_outwards(const programs::Signal& signal, const programs::SignalRouter& route,
                             const std::function<void()>& send_here, const std::function<void(int)>& done) {
  const Worker* worker = is_for_stand_ins_group(signal) ? find_away(signal.target) : nullptr;
  if (worker == nullptr || worker->outer_worker <= 0) return send_here();
  programs::Signal outwards = signal;
  outwards.target = worker->outer_worker;
  route(outwards, [=, this, alive = std::weak_ptr(alive_)](int error) {
    if (error == programs::kSignalMissed || alive.expired()) return;
    if (error == ESRCH) return send_here();
    error != 0 || signal.number == 0 ? done(error) : flush_signals(0, signal.target, [done] { done(0); });
  });
}

bool StandIns::send_for_worker(const programs::Signal& signal,
                               const std::function<void(int, int32_t, int32_t)>& done) {
  const bool for_group = is_for_stand_ins_group(signal);
  const int32_t sender = for_group ? signal.target : signal.sender;
  const int32_t target = for_group ? 0 : signal.target;
  Worker* worker = for_group || contains(sender) ? find_away(sender) : nullptr;
  if (worker == nullptr && !for_group) return false;
  if (worker != nullptr && for_group && worker->deputy != 0) worker = &workers_.at(worker->deputy);
  if (worker == nullptr || !worker->has_stand_in() ||
      (sender != signal.sender && !may_send(signal, worker->who))) {
    done(ESRCH, target, sender);
  } else {
    worker->kills.emplace_back([=, this](int error) {
      context_.server.settle_signal(target, error == 0 ? signal.number : 0,
                                    [=] { done(error, target, sender); });
    });
    worker->channel->send(spread::Kill{target, signal.number, signal.queued, signal.value, signal.real_uid,
                                       signal.is_privileged() ? 0 : signal.effective_uid,
                                       signal.is_privileged(), signal.nice});
  }
  return true;
}

void StandIns::on_signal_request(Worker& worker, const spread::Message& message) {
  if (const auto* signal = std::get_if<spread::Signal>(&message)) {
    if (signal->number == SIGCONT) {
      worker.is_stopped = false;
      ++worker.continues;
    }
    // Each delivery takes a round trip, and answers wait behind them. A twin that has yet to go is as good as
    // pending, so the two merge as they do in the kernel.
    const auto& queue = worker.deliveries;
    const bool merges = signal->number < __SIGRTMIN && queue.size() > 1 && queue.back().signal &&
                        spread::to_bytes(*queue.back().signal) == spread::to_bytes(message);
    if (!merges) deliver(worker, {*signal});
  } else if (std::holds_alternative<spread::Flush>(message) && !worker.flushes.empty()) {
    const Pending pending = std::move(worker.flushes.front());
    worker.flushes.pop_front();
    worker.flush_by = context_.loop.turn_time() + kKillFlushPatience;
    deliver(worker, {.pending = pending});
  } else if (const auto* answer = std::get_if<spread::Done>(&message);
             answer != nullptr && !worker.kills.empty()) {
    const std::function<void(int)> done = std::move(worker.kills.front());
    worker.kills.pop_front();
    done(std::clamp(answer->error, 0, EHWPOISON));
  }
}

// Only SIGKILL ends a stand-in before its worker.
void StandIns::on_leaving(programs::ProcessId process, sysv::KeySpaceId, bool, const programs::ExitHold&) {
  const auto found = by_process_.find(process);
  if (found == by_process_.end()) return;
  Worker& worker = *found->second;
  if (worker.is_moving() && !os::ProcStat(worker.who.host_pid).is_dying()) return;  // it becomes the stand-in
  if (std::exchange(worker.is_leaving, true) || !worker.host || !worker.place) return;
  worker.exit = context_.server.delay_exit(worker.who.subject.pid);
  const bool for_group = is_due(programs::proc::due_signals(worker.witness).fatal, SIGKILL) ||
                         os::ProcStat(worker.witness).is_dying();
  deliver_unblockable(worker, SIGKILL, for_group);
}

// Or the end of one. Either outdates what the host reports meanwhile.
bool StandIns::has_stop_under_way(const Worker& worker) {
  return std::ranges::any_of(worker.deliveries, [](const Delivery& delivery) {
    return delivery.signal && !delivery.signal->for_old_group &&
           (delivery.signal->number == SIGSTOP || delivery.signal->number == SIGCONT);
  });
}

void StandIns::on_killed(Worker& worker) {
  worker.is_ending = true;
  look_for_stop(worker);
}

void StandIns::on_stopped(Worker& worker, int signal) {
  const bool is_stopped = signal != 0;
  if (!by_process_.contains(worker.who.process) || std::exchange(worker.is_stopped, is_stopped) == is_stopped)
    return;
  if (worker.channel && signal != SIGSTOP) worker.channel->send(spread::Stopped{signal, worker.continues});
  if (is_stopped && signal != SIGSTOP) return;  // which it blocks, and must take by itself
  siginfo_t info{.si_signo = is_stopped ? SIGSTOP : SIGCONT, .si_code = SI_QUEUE};
  info.si_value.sival_int = spread::kOwnContinue;
  syscall(SYS_pidfd_send_signal, worker.who.pidfd, info.si_signo, &info, 0);
}

void StandIns::pass_on(Worker& worker, spread::Message news) {
  if (worker.deliveries.empty()) return post(worker, news);
  const size_t size = spread::to_bytes(news).size();
  worker.untaken += size;
  deliver(worker, {.news = std::make_unique<spread::Message>(std::move(news)), .size = size});
}

void StandIns::on_detour(Worker& worker) {
  ++worker.detours;
  deliver_next(worker, 0);
}

void StandIns::end_detour(Worker& worker, std::optional<spread::Signal> unsent) {
  if (unsent) {
    unsent->sender = 0;
    deliver(worker, {unsent});
  }
  if (--worker.detours > 0) return;
  for (Pending& pending : std::exchange(worker.after_detours, {}))
    deliver(worker, {.pending = std::move(pending)});
}

void StandIns::deliver(Worker& worker, Delivery delivery) {
  if (!worker.host) return;
  if (worker.principal != 0) {
    if (delivery.signal) {
      delivery.signal->for_old_group = true;
      delivery.signal->is_last = false;
    }
    return deliver(workers_.at(worker.principal), std::move(delivery));
  }
  if (worker.deliveries.empty() && !delivery.signal) {
    if (worker.detours > 0) worker.after_detours.push_back(std::move(delivery.pending));
    return;
  }
  worker.deliveries.push_back(std::move(delivery));
  if (worker.deliveries.size() == 1) post(worker, *worker.deliveries.front().signal);
}

void StandIns::deliver_next(Worker& worker, int error) {
  if (worker.deliveries.empty()) return;
  if (worker.deliveries.front().error) *worker.deliveries.front().error = error;
  std::vector<Pending> finished;
  do {
    Delivery& first = worker.deliveries.front();
    worker.untaken -= first.size;
    if (first.news) post(worker, *first.news);
    (worker.detours > 0 ? worker.after_detours : finished).push_back(std::move(first.pending));
    worker.deliveries.pop_front();
  } while (!worker.deliveries.empty() && !worker.deliveries.front().signal);
  if (!worker.deliveries.empty()) post(worker, *worker.deliveries.front().signal);
}

// The stand-in answers nothing for now, so this delivery does it. That includes the kill by which a worker
// has ended its own group.
void StandIns::deliver_unblockable(Worker& worker, int signal, bool for_group) {
  deliver(worker, {spread::Signal{.number = signal, .for_group = for_group, .is_last = signal == SIGKILL}});
  skip_flushes(worker);
  if (signal != SIGKILL) return;
  for (auto& done : std::exchange(worker.kills, {}))
    deliver(worker, {.pending = afterwards(alive_, [done = std::move(done)] { done(0); })});
}

void StandIns::skip_flushes(Worker& worker) {
  for (Pending& flush : worker.flushes) {
    if (flush) deliver(worker, {.pending = std::move(flush)});
  }
}

void StandIns::look_for_stop(Worker& worker) {
  const pid_t process = worker.heir != 0 ? worker.heir : worker.who.host_pid;
  if (!worker.has_stand_in() || worker.launch || !is_stopped(process)) return;
  if (worker.is_ending && worker.place) {
    worker.is_stopped = true;
    return on_stopped(worker, 0);
  }
  // It cannot pass this on while it is stopped. It runs again once its worker has ended.
  if (worker.heir == 0 && !worker.has_lost_parent && has_pending(process, spread::kParentEndedFatally)) {
    worker.has_lost_parent = true;
    deliver(worker, {spread::Signal{.number = SIGKILL, .is_death_signal = true}});
  }
  if (std::exchange(worker.is_stopped, true)) return skip_flushes(worker);
  const bool for_group = worker.heir != 0 ||
                         is_due(programs::proc::due_signals(worker.witness).stopping, SIGSTOP) ||
                         is_stopped(worker.witness);
  deliver_unblockable(worker, SIGSTOP, for_group);
}

void StandIns::poll(Time now) {
  if (now < next_look()) return;
  for (size_t left = std::min(kLooksAtATime, flushing_.size()); left > 0; --left) {
    const auto found = away_.find(flushing_.front());
    flushing_.pop_front();
    if (found == away_.end() || found->second->flushes.empty() || !found->second->flushes.back()) continue;
    flushing_.push_back(found->first);
    Worker& worker = *found->second;
    look_for_stop(worker);
    if (context_.warden.frozen()) worker.flush_by = now + kKillFlushPatience;
    if (now >= worker.flush_by) skip_flushes(worker);
  }
  for (size_t left = now < next_sweep_ ? 0 : std::min(kLooksAtATime, away_.size()); left > 0; --left) {
    const auto next = away_.upper_bound(swept_);
    const auto [number, worker] = next == away_.end() ? *away_.begin() : *next;
    swept_ = number;
    look_for_stop(*worker);
  }
  std::erase_if(doomed_, [&](const auto& entry) {
    const auto found = by_process_.find(entry.first);
    if (found != by_process_.end() && now >= entry.second) os::send_signal(found->second->who.pidfd, SIGKILL);
    return found == by_process_.end() || now >= entry.second;
  });
  if (now >= next_sweep_) next_sweep_ = now + kSweepInterval;
  next_look_ = flushing_.empty() ? next_sweep_ : now + kStopLookInterval;
}

}  // namespace keyspan::agent
