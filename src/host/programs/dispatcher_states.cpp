// Tells a thread that has blocked from one that only waits for Keyspan. The kernel shows state S for both.

#include <sys/sem.h>

#include <algorithm>

#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

constexpr Duration kLongestCheck = 100ms;  // and until the next sweep
constexpr int kMostLooks = 4;

// The slot is the thread's own, so it can mislead only about itself.
bool may_block(Slot& slot, Op op, const CallLimits& limits) {
  if (op == Op::Msgsnd || op == Op::Msgrcv) return (slot.frame.flags & IPC_NOWAIT) == 0;
  if (op != Op::Semop) return false;
  const std::span operations(reinterpret_cast<const sembuf*>(slot.data()),
                             std::min(slot.frame.length, limits.capacity) / sizeof(sembuf));
  return std::ranges::any_of(
      operations, [](const sembuf& one) { return one.sem_op <= 0 && (one.sem_flg & IPC_NOWAIT) == 0; });
}

}  // namespace

void Dispatcher::check_sleep(int32_t tid, std::function<void(bool)> done) {
  call_file_.await_answers();
  // A thread that waits for its slot looks like any other at a socket, until it has been answered.
  for (int looks = 1;; ++looks) {
    if (!proc::sleeps_by_itself(node_proc_, tid) || looks == kMostLooks) return done(false);
    if (!greet_newcomers_()) break;
  }
  Thread* thread = thread_table_.find(tid);
  if (thread == nullptr) return done(true);
  if (!thread->call) return done(!has_arrival(*thread) && thread->slot->intended_since.load() == 0);
  const sysv::CallId call = thread->call->id;
  if (call == 0 || !may_block(*thread->slot, thread->call->op, thread->limits)) return done(false);

  const uint64_t check = ++last_serial_;
  sleep_checks_[check] = {clock_.now() + kLongestCheck, std::move(done)};
  caller_.show_asleep(call, [self = std::weak_ptr(self_), call, check](bool asleep) {
    const auto dispatcher = self.lock();
    if (!dispatcher) return;
    if (auto open = (*dispatcher)->sleep_checks_.extract(check)) {
      const sysv::HeldThread* held = (*dispatcher)->held_calls_.find(call);
      open.mapped().done(asleep && held != nullptr && !held->call()->is_ending());
    }
  });
}

// Their homes are slow or out of reach.
void Dispatcher::give_up_sleep_checks() {
  while (!sleep_checks_.empty() && sleep_checks_.begin()->second.limit <= clock_.now())
    sleep_checks_.extract(sleep_checks_.begin()).mapped().done(false);
}

}  // namespace keyspan::programs
