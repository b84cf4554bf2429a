#include "programs/dispatcher.h"

#include <sys/shm.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>

#include "base/check.h"
#include "os/pidfd.h"
#include "programs/request.h"
#include "programs/user_namespace.h"
#include "sysv/rules.h"

namespace keyspan::programs {
namespace {

constexpr Duration kLongestTimeout = 24h * 365 * 100;

constexpr Duration kHoldStep = 200us;  // nothing rings when an shmat ends
constexpr Duration kLongestTraceStop = 100ms;
constexpr size_t kMostPasses = 4;

bool exists(const Thread& thread) { return tgkill(thread.process.host_pid, thread.host_tid, 0) == 0; }

// False if the thread is gone, or has too many signals pending.
bool send_wake_signal(const Thread& thread) {
  siginfo_t info{.si_signo = kWakeSignal, .si_code = SI_QUEUE};
  info.si_value.sival_int = kWakeValue;
  return syscall(SYS_rt_tgsigqueueinfo, thread.process.host_pid, thread.host_tid, kWakeSignal, &info) == 0;
}

}  // namespace

Dispatcher::Dispatcher(os::EventLoop& loop, sysv::Caller& caller, Lives& lives, const Limits& limits,
                       const std::filesystem::path& doorbell, int node_proc,
                       std::function<bool()> greet_newcomers)
    : loop_(loop),
      clock_(loop.clock()),
      caller_(caller),
      lives_(lives),
      limits_(call_limits(limits)),
      switchboard_(loop, doorbell),
      node_proc_(node_proc),
      greet_newcomers_(std::move(greet_newcomers)),
      lookout_(clock_, lives, std::bind_front(&Dispatcher::examine_sleeper, this)),
      truces_(clock_, caller) {
  caller_.set_lookout(&lookout_);
}

Thread* Dispatcher::seat(Process& process, pid_t host_tid, int32_t tid, Rights rights, Intent intent) {
  dismiss({process.id, host_tid});
  for (int i = 0; i < 4; ++i) sweep_one();  // faster than threads can come and go
  Thread* thread = thread_table_.add(process, host_tid, tid, std::move(rights), limits_.capacity);
  if (thread == nullptr) return nullptr;
  thread->slot->announce(intent);
  precedence_.note(*thread, clock_.now());
  return thread;
}

void Dispatcher::dismiss(const Key& key) {
  Thread* thread = thread_table_.find(key);
  if (thread == nullptr) return;
  const sysv::CallId call = thread->call ? thread->call->id : 0;
  forget_call(*thread);
  for (auto& entry : batch_) {
    if (entry.thread == thread) entry.thread = nullptr;
  }
  precedence_.end(*thread);
  truces_.end(thread->truce);
  thread_table_.remove(key);
  if (call != 0) caller_.withdraw(call);
}

void Dispatcher::dismiss_all(ProcessId process) {
  for (const Key& key : thread_table_.threads_of(process)) dismiss(key);
}

Thread* Dispatcher::sweep_one() {
  Thread* thread = thread_table_.next();
  if (thread == nullptr || exists(*thread)) return thread;
  dismiss({thread->process.id, thread->host_tid});
  return nullptr;
}

void Dispatcher::sweep(size_t count) {
  give_up_sleep_checks();
  for (count = std::min(count, thread_table_.size()); count > 0; --count) {
    if (Thread* thread = sweep_one()) look_for_stop(*thread);
  }
}

// Sleepers keep their places through the node's own freeze, which may begin or end during the look.
proc::Condition Dispatcher::condition_of(Thread& thread) const {
  const bool was_frozen = is_node_frozen();
  const proc::Condition condition = thread.probe.read();
  const bool by_node = condition == proc::Condition::Frozen && (was_frozen || is_node_frozen());
  return by_node ? proc::Condition::Asleep : condition;
}

// Either fails a semop on Linux. A thread that a fault has frozen must not see that, however the news comes.
bool Dispatcher::is_stop(proc::Condition condition) const {
  return condition == proc::Condition::Stopped ||
         (condition == proc::Condition::Frozen && clock_.now() >= frozen_until_);
}

// The kernel tells only a process's parent that it has stopped.
void Dispatcher::look_for_stop(Thread& thread) {
  if (!thread.call || thread.call->id == 0 || thread.call->interrupted) return;
  const proc::Condition condition = condition_of(thread);
  // A traced thread's stop looks like one of the many that last only a moment.
  const bool traced = condition == proc::Condition::Traced;
  const bool still_traced = std::exchange(thread.call->seen_traced, traced) && traced;
  if (is_stop(condition) || (still_traced && !is_node_frozen())) withdraw(thread);
}

bool Dispatcher::poll() {
  if (loop_.polling()) {
    switchboard_.set_polling(true);
    rouse_claimants();
  }
  collect();
  if (batch_.empty() && deadlines_.empty() && lookout_.idle() && truces_.empty()) return false;

  // Whoever has seen a death, or a newcomer asleep, and has then called must come after it. So look for those
  // after the calls.
  if (!marked_.empty()) {
    lives_.notice_deaths();
    greet_newcomers_();
  }
  const Time now = clock_.now();
  take_batch(now);

  bool worked = !marked_.empty() || now >= lookout_.next_look() || now >= truces_.next_deadline();
  if (now >= lookout_.next_look()) lookout_.take_looks(now);
  if (!truces_.empty()) follow_truces();
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    caller_.interrupt(deadlines_.extract(deadlines_.begin()).value().second, EAGAIN);
    worked = true;
  }
  return worked;
}

// A pass can find a call and miss an earlier one, whose place it had passed. The next finds that.
void Dispatcher::collect() {
  marked_.clear();
  for (size_t pass = 0, before = SIZE_MAX; pass < kMostPasses && marked_.size() != before; ++pass) {
    before = marked_.size();
    switchboard_.collect(marked_);
  }
  for (Thread* thread : marked_) {
    const uint32_t submitted = thread->slot->submitted.load();
    batch_.push_back(
        {thread, submitted, thread->slot->began.load(std::memory_order_relaxed), loop_.turn_time()});
  }
}

// Starts calls in the order in which they began.
void Dispatcher::take_batch(Time now) {
  std::ranges::sort(batch_, {}, &Submission::began);
  for (const Submission& entry : batch_) {
    if (entry.thread != nullptr) precedence_.note(*entry.thread, now);
  }
  for (Submission& entry : batch_) {
    Thread* thread = entry.thread;
    if (thread != nullptr && !thread->call && thread->taken != entry.submitted &&
        thread->slot->submitted.load() == entry.submitted) {
      if (precedence_.holds(*thread, entry.began, now) || awaits_tracer(entry, now)) continue;
      thread->taken = entry.submitted;
      start(*thread, now);
    }
    if (entry.thread != nullptr) attend(*entry.thread, now);
    entry.thread = nullptr;
  }
  std::erase_if(batch_, [](const Submission& entry) { return entry.thread == nullptr; });
  if (batch_.size() < 2) return;
  // A thread that is marked again while it is held keeps one place.
  std::ranges::sort(batch_, std::greater(),
                    [](const Submission& entry) { return std::pair(entry.thread, entry.submitted); });
  batch_.erase(std::ranges::unique(batch_, {}, &Submission::thread).begin(), batch_.end());
}

// Their results are a round trip away, which is about as long as it takes a thread to wake.
void Dispatcher::rouse_claimants() {
  for (const sysv::CallId call : claimed_) {
    const auto found = calls_.find(call);
    if (found == calls_.end() || !may_signal(*found->second)) continue;
    const Thread& thread = *found->second;
    Progress sleeping = Progress::Sleeping;
    if (thread.slot->progress.compare_exchange_strong(sleeping, Progress::Polling) &&
        !send_wake_signal(thread)) {
      thread.slot->progress.store(Progress::Sleeping);
    }
  }
  claimed_.clear();
}

Time Dispatcher::prepare_to_sleep() {
  claimed_.clear();
  const Time now = loop_.turn_time();
  return std::min({switchboard_.prepare_to_sleep(now), batch_.empty() ? kNever : now + kHoldStep,
                   deadlines_.empty() ? kNever : deadlines_.begin()->first, lookout_.next_look(),
                   truces_.next_deadline()});
}

void Dispatcher::start(Thread& thread, Time now) {
  Frame frame;
  std::memcpy(&frame, &thread.slot->frame, sizeof(frame));
  std::atomic_signal_fence(std::memory_order_seq_cst);  // from here on, only the copy is read
  // Only now has it armed the exit bell, before which it may have no list at all.
  if (std::exchange(thread.is_new, false))
    thread.has_undo_list = proc::has_own_undo_list(thread.process.host_pid, thread.host_tid);
  thread.call = Thread::Call{.serial = ++last_serial_, .op = frame.op, .start = now};
  if (names_object(frame.op)) {
    precedence_.end(thread);
    thread.slot->announce({});
  }
  if (!thread.stamp.holds()) return finish(thread, kRenewSlot);
  switch (frame.op) {
    case Op::Signalling:
      return call_truce_for(thread, frame.id);
    case Op::Signalled:
      truces_.end(thread.truce);
      return finish(thread, 0);
    case Op::Kill:
    case Op::Sigqueue:
    case Op::Mirror:
    case Op::FindNode:
      return send_signal(thread, frame);
    case Op::Asleep:
      return check_sleep(frame.id, [done = finish_later(thread)](bool asleep) { done(asleep ? 0 : EAGAIN); });
    case Op::Stopped:
      return notice_stop(frame.id, [done = finish_later(thread)] { done(0); });
    case Op::Exec:
      lives_.set_executing(thread.process, thread.host_tid, frame.number != 0);
      if (frame.number != 0) return call_truce_for(thread, thread.process.pid);  // it ends the other threads
      truces_.end(thread.truce);
      return finish(thread, 0);
    case Op::Device:
      return find_device(thread, frame);
    case Op::Clone:
      lives_.adopt_children(thread.process, thread.host_tid);
      return finish(thread, 0);
    case Op::Unshare:
      lives_.leave_undo_list(thread.process);
      [[fallthrough]];
    case Op::Reaped:
      return caller_.when_reaped(frame.id, [done = finish_later(thread)] { done(0); });
    default:
      return forward(thread, frame);
  }
}

void Dispatcher::find_device(Thread& thread, const Frame& frame) {
  if (!find_device_) return finish(thread, -ENOSYS);
  const uint32_t user = thread.subject.credentials.uid;
  find_device_(thread.host_tid,
               {static_cast<uint64_t>(frame.value), static_cast<uint32_t>(frame.flags), user}, frame.size,
               finish_later(thread, user));
}

// A home takes each call that follows a claim for one whose thread ran after the offer.
bool Dispatcher::is_stale(Thread& thread) const {
  if (thread.slot->began.load(std::memory_order_relaxed) > last_claim_) return false;
  const proc::Condition condition = condition_of(thread);
  thread.was_held |= condition == proc::Condition::Traced;
  return !proc::is_live(condition);
}

// Under strace a thread stops each time that it rings, so it would be stale for ever.
bool Dispatcher::awaits_tracer(const Submission& entry, Time now) const {
  return entry.thread->was_held && entry.began <= last_claim_ && now < entry.found + kLongestTraceStop &&
         condition_of(*entry.thread) == proc::Condition::Traced;
}

void Dispatcher::forward(Thread& thread, const Frame& frame) {
  if (truces_.bars(thread.process.id, thread.host_tid)) {
    thread.call->barred = true;
    barred_.emplace_back(thread.process.id, thread.host_tid);
    return;
  }
  if (names_object(frame.op) && is_stale(thread)) return finish(thread, kResubmit);
  std::optional<sysv::Request> request = to_request(frame, {thread.slot->data(), limits_.capacity}, limits_);
  if (!request) return finish(thread, -EINVAL);
  if (thread.has_undo_list && sysv::uses_undo(*request)) {
    os::tell_briefly(thread.process.pidfd.get(),
                     "SEM_UNDO is refused in a thread that was made without CLONE_SYSVSEM: undo lists are "
                     "kept by process");
    return finish(thread, -EINVAL);
  }
  thread.subject.undo = thread.process.undo;
  if (frame.op == Op::Shmctl && frame.flags == SHM_LOCK) {
    thread.subject.credentials.may_lock_memory = proc::may_lock_memory(thread.process.host_pid);
  }
  Thread::Call& call = *thread.call;
  if (auto* control = std::get_if<sysv::Control>(&*request);
      control != nullptr && thread.has_user_namespace) {
    if (control->command == IPC_SET) control->input = with_machine_ids(thread.host_tid, control->input);
    call.maps_ids = control->command == IPC_STAT || sysv::stat_by_slot(*control) != sysv::StatBySlot::No;
  }
  call.target = sysv::target_of(*request);
  thread.uses_objects = true;
  call.id = caller_.call(thread.subject, std::move(*request), *this);
  calls_[call.id] = &thread;
  if (frame.timeout >= 0) {
    call.deadline = call.start + std::min(Duration(frame.timeout), kLongestTimeout);
    deadlines_.emplace(call.deadline, call.id);
  }
}

Signal Dispatcher::signal_of(const Thread& thread, const Frame& frame) {
  return {.target = frame.id,
          .number = frame.number,
          .queued = frame.op == Op::Sigqueue,
          .value = static_cast<uint64_t>(frame.value),
          .sender = thread.process.pid,
          .real_uid = thread.real_uid,
          .effective_uid = thread.subject.credentials.uid,
          .cap_kill = thread.cap_kill,
          .mirror = frame.op == Op::Mirror,
          .finds_node = frame.op == Op::FindNode};
}

void Dispatcher::send_signal(Thread& thread, const Frame& frame) {
  if (!route_signal_) return finish(thread, -ESRCH);
  const Signal signal = signal_of(thread, frame);
  std::function<void(int)> done = finish_later(thread);
  if (signal.number != 0) {  // nobody is to see the sender's end first
    caller_.begin_work(thread.process.undo);
    done = [self = std::weak_ptr(self_), list = thread.process.undo, done](int error) {
      done(error);
      if (const auto dispatcher = self.lock()) (*dispatcher)->caller_.end_work(list);
    };
  }
  // A signal can carry news of a death, like any call.
  caller_.when_settled([route = route_signal_, signal, done] { route(signal, done); });
}

std::function<void(int)> Dispatcher::finish_later(const Thread& thread, int64_t success) {
  return [self = std::weak_ptr(self_), key = Key{thread.process.id, thread.host_tid},
          serial = thread.call->serial, success](int error) {
    const auto dispatcher = self.lock();
    Thread* waiting = dispatcher ? (*dispatcher)->thread_table_.find(key) : nullptr;
    if (waiting != nullptr && waiting->call && waiting->call->serial == serial)
      (*dispatcher)->finish(*waiting, error != 0 ? -error : success);
  };
}

void Dispatcher::attend(Thread& thread, Time now) {
  if (!thread.call || thread.slot->attention.load() == 0) return;
  const uint32_t attention = thread.slot->attention.exchange(0);
  thread.call->disturbed |=
      (attention & kDisturbed) != 0 && now >= frozen_until_ && caller_.has_left(thread.call->id);
  thread.call->handler_due |= (attention & kHandlerDue) != 0;
  if ((attention & kSignalled) != 0 || thread.call->disturbed) interrupt(thread);
}

bool Dispatcher::examine_sleeper(sysv::CallId call, Time now, bool last_try) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return true;
  Thread& thread = *found->second;
  const proc::Condition condition = condition_of(thread);
  attend(thread, now);
  const bool held = condition == proc::Condition::Traced && last_try && !is_node_frozen();
  if (is_stop(condition) || held || thread.call->disturbed) {
    withdraw(thread);
  } else if (condition == proc::Condition::Dying || condition == proc::Condition::Frozen ||
             is_replaced(thread)) {
    caller_.withdraw(thread.call->id);
  } else {
    return condition == proc::Condition::Asleep || last_try;
  }
  return true;
}

// For a thread that has stopped. A call that never sleeps goes on.
void Dispatcher::withdraw(Thread& thread) {
  const Op op = thread.call->op;
  thread.call->interrupted = true;
  if (op == Op::Semop || op == Op::Msgsnd || op == Op::Msgrcv) caller_.withdraw(thread.call->id);
}

// After an exec by another thread, the first thread's id names the new program.
bool Dispatcher::is_replaced(Thread& thread) {
  return thread.call->replaced = thread.host_tid == thread.process.host_pid && thread.process.memory.gone();
}

void Dispatcher::interrupt(Thread& thread) {
  if (thread.call && thread.call->id != 0 && !std::exchange(thread.call->interrupted, true)) {
    caller_.interrupt(thread.call->id, EINTR);
  }
}

void Dispatcher::notice_stop(int32_t pid, std::function<void()> done) {
  const std::shared_ptr<void> stop(nullptr, [self = std::weak_ptr(self_), done = std::move(done)](void*) {
    if (!self.expired()) done();
  });
  const Process* process = lives_.find_by_pid(pid);
  const auto status = process != nullptr ? proc::status(process->host_pid) : std::nullopt;
  if (!status) return;
  const bool pending = (status->pending_signals >> (SIGSTOP - 1) & 1) != 0;
  for (const Key& key : thread_table_.threads_of(process->id)) {
    Thread& thread = *thread_table_.find(key);
    if (!thread.call || thread.call->id == 0 || thread.call->stop) continue;
    // A traced thread's stop shows as a stop for its tracer.
    if (!pending && !status->stopped && condition_of(thread) <= proc::Condition::Hidden) continue;
    thread.call->stop = stop;
    withdraw(thread);
  }
}

bool Dispatcher::is_running(sysv::CallId call) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return false;
  Thread& thread = *found->second;
  const proc::Condition condition = condition_of(thread);
  if (is_stop(condition)) thread.call->interrupted = true;
  return !is_replaced(thread) && proc::is_live(condition);
}

bool Dispatcher::can_claim(sysv::CallId call) {
  if (!is_running(call)) return false;
  Thread& thread = *calls_.at(call);
  // The offer may be younger than the signal, and the handler may jump past the result.
  if (thread.call->handler_due || (thread.slot->attention.load() & kHandlerDue) != 0) {
    thread.call->yields_to_handler = true;
    return false;
  }
  claimed_.push_back(call);
  last_claim_ = Intent::now(0).began;
  return true;
}

void Dispatcher::on_result(sysv::CallId call, sysv::Result result) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return;
  Thread& thread = *found->second;
  const Time now = clock_.now();
  stats_[thread.subject.credentials.uid][static_cast<size_t>(thread.call->op)].add(now - thread.call->start);
  if (thread.call->maps_ids) result.data = with_own_ids(thread.host_tid, result.data);
  if (result.created) thread.slot->frame.number = 1;
  if (result.value == -EINTR && thread.call->yields_to_handler) {
    result.value = kHandleFirst;
  } else if (result.value == -EINTR && (!thread.call->interrupted || result.restarts)) {
    // A debugger held the thread for a moment. Or it was stopped when its call was not asleep, which is as if
    // it had been stopped just before the call.
    result.value = kResubmit;
    if (thread.call->deadline != kNever) {
      thread.slot->frame.timeout = std::max(thread.call->deadline - now, 0ns).count();
    }
  }
  finish(thread, result.value, result.data);
}

void Dispatcher::forget_call(Thread& thread) {
  if (!thread.call) return;
  if (waits_ != nullptr && thread.uses_objects) waits_->on_wait_end(wait_of(thread, false));
  calls_.erase(thread.call->id);
  if (thread.call->deadline != kNever) deadlines_.erase({thread.call->deadline, thread.call->id});
  const std::shared_ptr<void> stop = std::move(thread.call->stop);  // may finish another thread's call
  thread.call.reset();
}

// The wake signal would kill a new program that has taken over the thread's id.
bool Dispatcher::may_signal(const Thread& thread) const {
  return !thread.call->replaced &&
         (thread.host_tid != thread.process.host_pid || !lives_.is_later_thread_executing(thread.process));
}

void Dispatcher::finish(Thread& thread, int64_t value, const Bytes& data) {
  const bool may_be_replaced = !may_signal(thread);
  forget_call(thread);
  Slot& slot = *thread.slot;
  slot.frame.result = value;
  if (value >= 0) {  // a failed call's data stays, for a restart
    KS_CHECK(data.size() <= limits_.capacity);
    slot.frame.length = data.size();
    copy_out(data, slot.data());
  }
  if (slot.progress.exchange(Progress::Done) != Progress::Sleeping) return;
  if (may_be_replaced || !send_wake_signal(thread)) slot.progress.store(Progress::DoneWithoutSignal);
}

}  // namespace keyspan::programs
