#pragma once

// Which of a traced thread's system calls the shim must hear of. See shim/runtime/visit.cpp for what it does
// then.

#include <sys/types.h>

#include "abi/marshal.h"
#include "tracer/space.h"

namespace keyspan::tracer {

constexpr bool is_system_v(long number) {
  return programs::is_marshalled(number) || number == SYS_shmat || number == SYS_shmdt;
}

constexpr bool is_stat(long number) { return number == SYS_stat || number == SYS_newfstatat; }

constexpr bool is_exec(long number) { return number == SYS_execve || number == SYS_execveat; }

// Whether its reader can see stores that are made after it.
bool lends_memory(const programs::SystemCall& call);

struct Concern {
  bool before = false;
  bool after = false;         // if has_news() says so
  bool futex_wait = false;    // the tracer makes it, after any visit; see FutexWait
  bool lodges_child = false;  // which is visited too, on another stack of this memory

  bool any() const { return before || after || futex_wait; }
};

// `space` is null for a process that is not traced, which has the preloaded shim or a debugger.
Concern concern_of(pid_t thread, const programs::SystemCall& call, const Space* space);

// For a call with a concern: whether segments could go wrong if the shim did not hear of it.
bool involves_segment(pid_t thread, const programs::SystemCall& call);

// Whether the call could have slept, so that a signal may rightly end it with EINTR.
bool may_sleep(pid_t thread, const programs::SystemCall& call);

// Whether the shim must hear of this result of a call whose concern is `after`.
bool has_news(pid_t thread, const programs::SystemCall& call, long result);

}  // namespace keyspan::tracer
