// Tells a queue's home when a message has reached its receiver's segment; see sysv::Transits. The kernel
// copies it after the agent's answer, so the shim then makes one more call.

#include <fmt/format.h>

#include "os/proc_stat.h"
#include "programs/dispatcher.h"

namespace keyspan::programs {
namespace {

// A thread reaches either state only after the kernel's copy. But a tracer also stops it, for a moment,
// between the calls that fetch an overflow.
bool is_traced_or_dead(const Thread& thread) {
  const pid_t tid = thread.host_tid;
  const char state = os::ProcStat(os::read_proc(tid, fmt::format("task/{}/stat", tid))).state();
  return state == 'Z' || (state == 't' && thread.overflows.empty());
}

}  // namespace

void Dispatcher::begin_transit(sysv::CallId receive, const sysv::Result& result) {
  const auto queue = into_segments_.extract(receive);
  if (!queue || result.value < 0) return;
  const auto found = calls_.find(receive);
  if (found == calls_.end()) return caller_.confirm_stored(queue.mapped(), receive);
  transits_[{found->second->process.id, found->second->host_tid}] = {queue.mapped(), receive};
}

void Dispatcher::end_transit(const Key& key) {
  if (const auto transit = transits_.extract(key))
    caller_.confirm_stored(transit.mapped().first, transit.mapped().second);
}

// A stop, a debugger, or a handler that never returns can keep that call from coming.
void Dispatcher::review_transits() {
  for (const auto& [key, transit] : decltype(transits_)(transits_)) {
    const Thread& thread = *thread_table_.find(key);
    if (thread.call || thread.unclaimed) continue;
    if (job_control_of(thread.host_tid).is_stopped || is_traced_or_dead(thread) ||
        proc::sleeps_by_itself(node_proc_, thread.subject.tid))
      end_transit(key);
  }
}

}  // namespace keyspan::programs
