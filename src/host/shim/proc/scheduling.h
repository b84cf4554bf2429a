#pragma once

// How a process of another node is scheduled and limited, from the copy of its /proc/PID. Its own node
// changes its priority. Other changes, and calls about a group there, are refused.

#include <sys/resource.h>

#include "abi/marshal.h"

namespace keyspan::shim {

constexpr bool is_about_scheduling(long number) {
  return number == SYS_getpriority || number == SYS_setpriority || number == SYS_sched_getscheduler ||
         number == SYS_sched_getparam || number == SYS_sched_getaffinity || number == SYS_sched_setaffinity ||
         number == SYS_prlimit64;
}

constexpr bool names_group(const programs::SystemCall& call) {
  return (call.number == SYS_getpriority || call.number == SYS_setpriority) &&
         static_cast<int>(call.arguments[0]) == PRIO_PGRP;
}

// The pid or group that such a call names, or 0.
constexpr pid_t scheduled_process(const programs::SystemCall& call) {
  if (call.number != SYS_getpriority && call.number != SYS_setpriority)
    return static_cast<pid_t>(call.arguments[0]);
  return static_cast<int>(call.arguments[0]) != PRIO_USER ? static_cast<pid_t>(call.arguments[1]) : 0;
}

// For such a call that has given `result`. Returns its true result, or -errno.
long review_scheduling(const programs::SystemCall& call, long result);

}  // namespace keyspan::shim
