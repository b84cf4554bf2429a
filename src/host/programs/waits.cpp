#include "programs/waits.h"

#include <algorithm>
#include <cstring>

#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

// Every slot has room for this many.
constexpr size_t kOpsExamined = 16;

// The first operation that can sleep, or else the first.
sysv::SemOp leading_op(Slot& slot) {
  std::array<sysv::SemOp, kOpsExamined> all;
  const std::span ops(all.data(), std::clamp<size_t>(slot.frame.length / sizeof(all[0]), 1, all.size()));
  std::memcpy(static_cast<void*>(ops.data()), slot.data(), ops.size_bytes());
  const auto sleeper = std::ranges::find_if(ops, [](const sysv::SemOp& op) { return op.change <= 0; });
  return sleeper != ops.end() ? *sleeper : ops.front();
}

}  // namespace

// The details come from the slot, so a program can falsify only its own profile.
Wait wait_of(const Thread& thread, bool saving) {
  Wait wait{thread.subject.credentials.uid, thread.process.pid, thread.subject.tid, thread.process.host_pid,
            thread.subject.credentials.space};
  if (!thread.call || thread.call->id == 0) return wait;
  const Thread::Call& call = *thread.call;
  wait.since = std::max(call.start, call.saved);
  wait.site = thread.slot->site;
  wait.cause = Cause::OtherCall;
  if (call.op == Op::Semop) {
    const sysv::SemOp op = leading_op(*thread.slot);
    wait.cause = op.change < 0 ? Cause::Take : op.change == 0 ? Cause::Zero : Cause::Post;
    wait.which = op.number;
  } else if (call.op == Op::Msgsnd || call.op == Op::Msgrcv) {
    wait.cause = call.op == Op::Msgsnd ? Cause::Send : Cause::Receive;
    wait.which = thread.slot->frame.value;
  }
  if (wait.cause != Cause::OtherCall) wait.object = call.target.id;
  if (saving) wait.cause = Cause::Save;
  return wait;
}

void Dispatcher::on_save_end(sysv::CallId id) {
  Thread* thread = find_caller(id);
  if (thread == nullptr) return;
  if (waits_ != nullptr) waits_->on_wait_end(wait_of(*thread, true));
  Thread::Call& call = *thread->call;
  const Time since = std::max(call.start, call.saved);
  call.saved = clock_.now();
  space_times_.add(thread->subject.credentials.space, SpaceTimes::Saves, since, call.saved);
}

void Dispatcher::visit_threads(WaitVisitor visit) const {
  const absl::flat_hash_set<sysv::CallId> saving = caller_.calls_awaiting_saves();
  for (const auto& [key, thread] : thread_table_.threads()) {
    if (thread->uses_objects) visit(wait_of(*thread, thread->call && saving.contains(thread->call->id)));
  }
}

}  // namespace keyspan::programs
