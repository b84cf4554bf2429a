#include "programs/disturbance.h"

#include "os/proc.h"
#include "programs/proc.h"
#include "programs/stamp.h"

namespace keyspan::programs {
namespace {

// The tracer of static programs, or a process that hides a freeze.
bool is_keyspans(pid_t tracer) { return os::read_proc(tracer, "comm").starts_with("keyspan-"); }

}  // namespace

Disturbance find_disturbance(pid_t host_tid) {
  const proc::DueSignals due = proc::due_signals(host_tid);
  if (due.fatal != 0) return Disturbance::Death;
  if (due.handled != 0) return Disturbance::Handler;
  const JobControl control = job_control_of(host_tid);  // second, since another thread may take the signal
  if (due.stopping != 0 || control.stop) return Disturbance::Stop;
  if (control.freeze) return Disturbance::Freeze;
  if (control.trap && !is_keyspans(due.tracer)) return Disturbance::Trap;
  return due.tracer != 0 ? Disturbance::Ignored : Disturbance::Unknown;
}

bool is_about_to_pause(pid_t host_tid) {
  if (proc::due_signals(host_tid).stopping != 0) return true;
  const JobControl control = job_control_of(host_tid);
  return control.stop || control.freeze;
}

}  // namespace keyspan::programs
