#include "programs/dispatcher.h"

#include <sys/shm.h>

#include <csignal>
#include <cstring>

#include "abi/marshal.h"
#include "abi/relay_mark.h"
#include "base/slice.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "programs/disturbance.h"
#include "programs/request.h"
#include "programs/user_namespace.h"
#include "sysv/objects/permissions.h"
#include "sysv/overcommit.h"
#include "sysv/rules.h"

namespace keyspan::programs {
namespace {

constexpr Duration kLongestTimeout = 24h * 365 * 100;

constexpr Duration kHoldStep = 200us;  // nothing rings when an shmat ends
constexpr Duration kLongestReturning = 5ms;

bool exists(const Thread& thread) { return tgkill(thread.process.host_pid, thread.host_tid, 0) == 0; }

bool catches(const Process& neighbour, int32_t pid, int signal) {
  const pid_t host_pid = find_host_thread(neighbour.host_pid, pid);
  return host_pid != 0 && usually_halts(signal) &&
         (proc::due_signals(host_pid).caught >> (signal - 1) & 1) != 0;
}

bool may_announce(Op op) {
  return (op >= Op::Semctl && op <= Op::Msgsnd) || op == Op::Kill || op == Op::Sigqueue;
}

}  // namespace

Dispatcher::Dispatcher(os::EventLoop& loop, sysv::Caller& caller, Lives& lives, const Limits& limits,
                       int node_proc, std::function<bool()> greet_newcomers)
    : loop_(loop),
      clock_(loop.clock()),
      caller_(caller),
      lives_(lives),
      limits_of_([limits](sysv::KeySpaceId) { return limits; }),
      call_file_(loop, *this),
      node_proc_(node_proc),
      greet_newcomers_(std::move(greet_newcomers)),
      copier_(loop) {
  caller_.observe_saves([self = std::weak_ptr(self_)](sysv::CallId id) {
    if (const auto dispatcher = self.lock()) (*dispatcher)->on_save_end(id);
  });
}

Thread* Dispatcher::seat(Process& process, pid_t host_tid, int32_t tid, Rights rights, Intent intent) {
  dismiss({process.id, host_tid});
  for (int i = 0; i < 4; ++i) sweep_one();  // faster than threads can come and go
  Thread* thread =
      thread_table_.add(process, host_tid, tid, std::move(rights), call_limits(limits_of_(process.space)));
  if (thread == nullptr) return nullptr;
  admit(*thread);
  thread->slot->announce(intent);
  precedence_.note(*thread, clock_.now());
  return thread;
}

void Dispatcher::set_limits(std::function<Limits(sysv::KeySpaceId)> limits_of) {
  limits_of_ = std::move(limits_of);
  for (const auto& [key, thread] : thread_table_.threads()) {
    if (thread->limits != call_limits(limits_of_(thread->process.space))) thread->slot->outdated.store(1);
  }
}

void Dispatcher::dismiss(const Key& key) {
  Thread* thread = thread_table_.find(key);
  if (thread == nullptr) return;
  if (thread->call && thread->call->ioctl) call_file_.abort(*thread->call->ioctl);
  forget_call(*thread);
  held_calls_.dismiss(*thread->held);
  precedence_.end(*thread);
  key_display_.forget(*thread);
  thread_table_.remove(key);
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

void Dispatcher::return_call_files() {
  const Time limit = clock_.now() + kLongestReturning;
  for (const auto& [key, thread] : thread_table_.threads()) {
    const int32_t address = thread->slot->return_address.load();
    if (address <= 0) continue;
    if (call_file_.send_to(thread->payer, thread->process.pidfd.get(), address - 1))
      thread->slot->return_address.store(0);
    if (clock_.now() >= limit) return;
  }
}

void Dispatcher::sweep(size_t count) {
  call_file_.catch_up();
  return_call_files();
  give_up_sleep_checks();
  key_display_.sweep();
  held_calls_.review_parked();
  for (count = std::min(count, thread_table_.size()); count > 0; --count) {
    if (Thread* thread = sweep_one()) {
      held_calls_.sweep(*thread->held);
      review(*thread);
    }
  }
}

void Dispatcher::on_call(const Ioctl& ioctl) {
  arrivals_.push_back(ioctl);
  has_new_arrivals_ = true;
}

bool Dispatcher::has_arrival(const Thread& thread) {
  call_file_.catch_up();
  return std::ranges::any_of(arrivals_, [&](const Ioctl& ioctl) { return ioctl.thread == thread.host_tid; });
}

bool Dispatcher::poll() {
  copier_.poll();
  if (arrivals_.empty() && !has_woken()) return false;
  const Time now = clock_.now();
  const bool worked = has_new_arrivals_ || has_woken();
  take_arrivals(now);
  review_woken();
  return worked;
}

Time Dispatcher::prepare_to_sleep() {
  if (has_new_arrivals_ || has_woken()) return Time::min();
  return arrivals_.empty() ? kNever : loop_.turn_time() + kHoldStep;
}

// More may arrive meanwhile. They wait for the next turn.
void Dispatcher::take_arrivals(Time now) {
  const size_t count = arrivals_.size();
  // Whoever has seen a death, or a newcomer asleep, and has then called must come after it. So look for those
  // after the calls.
  if (std::exchange(has_new_arrivals_, false)) {
    lives_.notice_deaths();
    greet_newcomers_();
  }
  const Slice slice(clock_);
  for (size_t i = 0; i < count; ++i) {
    if (!take(Ioctl(arrivals_[i]), now)) continue;
    arrivals_[i] = {};
    if (!slice.is_over()) continue;
    has_new_arrivals_ = true;
    break;
  }
  std::erase_if(arrivals_, [](const Ioctl& ioctl) { return ioctl.request == 0; });
}

bool Dispatcher::take(const Ioctl& ioctl, Time now) {
  Thread* thread = thread_table_.find_by_host_tid(ioctl.thread);
  if (thread == nullptr || !(thread->stamp.holds() || renew_rights(*thread))) {
    call_file_.answer(ioctl, kNoSlot);
  } else if (thread->slot->ticket.load() != ioctl.ticket) {
    call_file_.answer(ioctl, kResubmit);
  } else if (!rejoin(*thread, ioctl)) {
    precedence_.note(*thread, now);
    if (thread->call || precedence_.holds(*thread, thread->slot->began.load(), now)) return false;
    const bool passes = passes_gate(*thread);
    const bool gives_up =
        thread->turn != 0 && (passes || ioctl.interrupted) && halts(find_disturbance(thread->host_tid));
    if (!passes && !gives_up) return false;
    thread->turn = 0;
    gives_up ? call_file_.answer(ioctl, kResubmit) : start(*thread, ioctl, now);
  }
  return true;
}

bool Dispatcher::passes_gate(Thread& thread) {
  if (!gate_ || !may_announce(thread.slot->frame.op)) return true;
  if (thread.cgroup.empty()) thread.cgroup = os::read_proc(thread.host_tid, "cgroup");
  return gate_(thread.cgroup, thread.turn);
}

// A held thread cannot change its credentials. False, once dismissed, if its id has gone to another.
bool Dispatcher::renew_rights(Thread& thread) {
  const std::optional<proc::Status> status = proc::status(thread.host_tid);
  if (!status || status->host_pid != thread.process.host_pid || status->tid != thread.subject.tid ||
      thread.process.memory.gone()) {
    dismiss({thread.process.id, thread.host_tid});
    return false;
  }
  Rights rights = rights_of(thread.host_tid, *status);
  rights.stamp = CredentialStamp(thread.host_tid);
  thread.set_rights(std::move(rights));
  return true;
}

void Dispatcher::start(Thread& thread, const Ioctl& ioctl, Time now) {
  Frame frame;
  std::memcpy(&frame, &thread.slot->frame, sizeof(frame));
  std::atomic_signal_fence(std::memory_order_seq_cst);  // from here on, only the copy is read
  // Only now is it sure to have a list.
  if (std::exchange(thread.is_new, false))
    thread.has_undo_list = proc::has_own_undo_list(thread.process.host_pid, thread.host_tid);
  thread.call = Thread::Call{.serial = ++last_serial_, .op = frame.op, .start = now, .ioctl = ioctl};
  if (ioctl.interrupted) note_interrupt(thread);
  if (names_object(frame.op)) {
    precedence_.end(thread);
    thread.slot->announce({});
  }
  switch (frame.op) {
    case Op::Announce:
      return finish(thread, 0);
    case Op::Pager:
      return ask_pager(thread);
    case Op::Signalled:
      if (frame.number != 0) return finish(thread, catches(thread.process, frame.id, frame.number) ? 1 : 0);
      return settle_signalled(frame.id, &thread, [done = finish_later(thread)] { done(0); });
    case Op::Kill:
    case Op::Sigqueue:
    case Op::Mirror:
    case Op::FindNode:
      return send_signal(thread, frame);
    case Op::Asleep:
      return check_sleep(frame.id, [done = finish_later(thread)](bool asleep) { done(asleep ? 0 : EAGAIN); });
    case Op::Exec:
      lives_.set_executing(thread.process, thread.host_tid, frame.number != 0);
      return finish(thread, 0);
    case Op::Device:
      return find_device(thread, frame);
    case Op::FindFile:
      return find_file(thread, frame);
    case Op::Unlist:
      return unlist(thread, frame);
    case Op::Clone:
      lives_.adopt_children(thread.process, thread.host_tid);
      return finish(thread, 0);
    case Op::Unshare:
      thread.call->inert = false;
      return lives_.leave_undo_list(thread.process, [done = finish_later(thread)] { done(0); });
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

void Dispatcher::find_file(Thread& thread, const Frame& frame) {
  if (!find_file_ || frame.length >= PATH_MAX) return finish(thread, -EINVAL);
  const std::string path(reinterpret_cast<const char*>(thread.slot->data()), frame.length);
  find_file_(sysv::for_files(thread.subject.credentials), frame.id, path, finish_later(thread));
}

void Dispatcher::unlist(Thread& thread, const Frame& frame) {
  if (!unlist_ || frame.length > NAME_MAX) return finish(thread, -EINVAL);
  const std::string name(reinterpret_cast<const char*>(thread.slot->data()), frame.length);
  unlist_(thread.subject.credentials.uid, frame.id, name, finish_later(thread));
}

void Dispatcher::ask_pager(Thread& thread) {
  if (!ask_pager_) return finish(thread, -ENOSYS);
  pager::Request request;
  static_assert(sizeof(request) <= kLargestStatus);
  std::memcpy(&request, thread.slot->data(), sizeof(request));
  thread.call->inert = false;
  ask_pager_(thread.subject.credentials.uid, request, finish_later(thread));
}

void Dispatcher::forward(Thread& thread, const Frame& frame) {
  std::optional<sysv::Request> request =
      to_request(frame, {thread.slot->data(), thread.limits.capacity}, thread.limits);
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
  if (auto* get = std::get_if<sysv::Get>(&*request); get != nullptr && frame.op == Op::Shmget) {
    get->flags &= ~sysv::kExceedsMemory;
    if (exceeds_memory_ && exceeds_memory_(get->size)) get->flags |= sysv::kExceedsMemory;
  }
  std::optional<sysv::Subject> spaceless;
  if (auto* memo = std::get_if<sysv::Memo>(&*request); memo != nullptr && frame.flags != 0) {
    spaceless = thread.subject;
    spaceless->credentials.space = UINT64_MAX - thread.subject.credentials.uid;  // no key space has that id
    memo->expendable = 1;  // no removal of a space would ever free it
  }
  Thread::Call& call = *thread.call;
  if (auto* control = std::get_if<sysv::Control>(&*request);
      control != nullptr && thread.has_user_namespace) {
    if (control->command == IPC_SET) control->input = with_machine_ids(thread.host_tid, control->input);
    call.maps_ids = control->command == IPC_STAT || sysv::stat_by_slot(*control) != sysv::StatBySlot::No;
  }
  if (auto* operate = std::get_if<sysv::Operate>(&*request); operate != nullptr && frame.timeout >= 0)
    operate->timeout = std::min(Duration(frame.timeout), kLongestTimeout);
  call.target = sysv::target_of(*request);
  thread.uses_objects = true;
  call.inert = false;
  const uint64_t hits = caller_.keys().hits();
  const sysv::CallId id =
      held_calls_.start(*thread.held, spaceless ? *spaceless : thread.subject, std::move(*request),
                        {frame.handled != 0, call.woken_at != kNever}, thread.stamp.alarm(call.start));
  if (id != 0) call.id = id;  // or else the call is over
  if (caller_.keys().hits() != hits) key_display_.on_hit(thread);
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
          .finds_node = frame.op == Op::FindNode,
          .nice = frame.op == Op::Kill && static_cast<uint32_t>(frame.value) == kSetsPriority
                      ? std::optional<int32_t>(frame.value >> 32)
                      : std::nullopt,
          .cap_nice = thread.cap_nice};
}

void Dispatcher::send_signal(Thread& thread, const Frame& frame) {
  if (!route_signal_) return finish(thread, -ESRCH);
  const Signal signal = signal_of(thread, frame);
  thread.call->inert = signal.number == 0;
  const auto done = [self = std::weak_ptr(self_), host_tid = thread.host_tid, serial = thread.call->serial,
                     answer = finish_later(thread)](int error) {
    if (error != kSignalMissed) return answer(error);
    const auto dispatcher = self.lock();
    Thread* sender = dispatcher ? (*dispatcher)->thread_table_.find_by_host_tid(host_tid) : nullptr;
    if (sender == nullptr || !sender->call || sender->call->serial != serial) return;
    sender->call->inert = true;
    (*dispatcher)->woken_.push_back(host_tid);
  };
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

void Dispatcher::forget_call(Thread& thread) {
  if (!thread.call) return;
  if (waits_ != nullptr && thread.uses_objects) waits_->on_wait_end(wait_of(thread, false));
  thread.slot->parked.store(thread.held->has_unclaimed_result() ? 1 : 0, std::memory_order_relaxed);
  thread.call.reset();
}

void Dispatcher::finish(Thread& thread, sysv::Result result) {
  const Ioctl ioctl = *thread.call->ioctl;
  const bool is_outcome = gives_outcome(thread.call->op) && result.value >= 0;
  if (thread.call->delivery.transit || (!is_outcome && result.data.size() > ioctl.room))
    return write_output(thread, std::move(result));
  const Time undisturbed_until = std::min(thread.call->woken_at, clock_.now());
  thread.slot->head_start = (undisturbed_until - thread.call->start).count();
  thread.slot->ticket.store(0, std::memory_order_relaxed);
  forget_call(thread);
  if (is_outcome) return call_file_.answer(ioctl, Outcome{result.value, result.created});
  call_file_.answer(ioctl, result.value, std::move(result.data));
}

}  // namespace keyspan::programs
