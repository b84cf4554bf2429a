#pragma once

// How a process of another node is scheduled and limited, from the copy of its /proc/PID. Its own node
// changes its priority. Whatever else is asked about it, or about a group there, is refused.

#include <sys/resource.h>

#include "abi/io_priority.h"
#include "abi/marshal.h"

namespace keyspan::shim {

// A call whose first argument is a pid, or else says what its second is.
struct SchedulingCall {
  long number;
  bool has_kinds = false;
  int process_kind = 0;
  int group_kind = 0;
};

inline constexpr SchedulingCall kSchedulingCalls[] = {
    {SYS_getpriority, true, PRIO_PROCESS, PRIO_PGRP},
    {SYS_setpriority, true, PRIO_PROCESS, PRIO_PGRP},
    {SYS_ioprio_get, true, abi::kIoPriorityOfProcess, abi::kIoPriorityOfGroup},
    {SYS_ioprio_set, true, abi::kIoPriorityOfProcess, abi::kIoPriorityOfGroup},
    {SYS_sched_getscheduler},
    {SYS_sched_setscheduler},
    {SYS_sched_getparam},
    {SYS_sched_setparam},
    {SYS_sched_getattr},
    {SYS_sched_setattr},
    {SYS_sched_getaffinity},
    {SYS_sched_setaffinity},
    {SYS_sched_rr_get_interval},
    {SYS_prlimit64},
    {SYS_migrate_pages},
    {SYS_move_pages},
};

constexpr SchedulingCall scheduling_call(long number) {
  for (const SchedulingCall& call : kSchedulingCalls) {
    if (call.number == number) return call;
  }
  return {-1};
}

constexpr bool is_about_scheduling(long number) { return scheduling_call(number).number >= 0; }

constexpr bool names_group(const programs::SystemCall& call) {
  const SchedulingCall form = scheduling_call(call.number);
  return form.has_kinds && static_cast<int>(call.arguments[0]) == form.group_kind;
}

// The pid or group that such a call names, or 0.
constexpr pid_t scheduled_process(const programs::SystemCall& call) {
  const SchedulingCall form = scheduling_call(call.number);
  const auto first = static_cast<int>(call.arguments[0]);
  if (!form.has_kinds) return first;
  return first == form.process_kind || first == form.group_kind ? static_cast<pid_t>(call.arguments[1]) : 0;
}

// For such a call that has given `result`. Returns its true result, or -errno.
long review_scheduling(const programs::SystemCall& call, long result);

}  // namespace keyspan::shim
