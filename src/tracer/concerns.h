#pragma once

// Which of a traced thread's system calls the shim must hear of. See shim/visit.cpp for what it does then.

#include <sys/types.h>

#include "programs/marshal.h"

namespace keyspan::tracer {

constexpr bool is_system_v(long number) {
  return programs::is_marshalled(number) || number == SYS_shmat || number == SYS_shmdt;
}

// Whether the call makes a descriptor for O_DIRECT reads. The filter reports these too.
bool opens_directly(const programs::SystemCall& call);

struct Concern {
  bool before = false;
  bool after = false;  // if has_news() says so
};

Concern concern_of(pid_t thread, const programs::SystemCall& call, bool may_have_segments);

// Whether the shim must hear of this result of a call whose concern is `after`.
bool has_news(pid_t thread, const programs::SystemCall& call, long result);

}  // namespace keyspan::tracer
