#pragma once

// The system calls that the seccomp filter sends to the tracer. A filter is the same for every program, and
// sees only a call's number, arguments and address. So it tells an executable's own calls from those of the
// shared libc, which the shim covers, by where the kernel loads an executable.

#include <cstdint>
#include <span>

#include "abi/executable_addresses.h"
#include "abi/marshal.h"

namespace keyspan::tracer {

struct Route {
  // Holds if the argument's bits in `mask` are `value`.
  struct Test {
    unsigned argument = 0;
    uint32_t mask = 0;
    uint32_t value = 0;
  };

  int call = 0;
  Test tests[2] = {};
};

// No call that has its warden::mark_of is sent.
std::span<const Route> routes_from_anywhere();
std::span<const Route> routes_from_executables();

// Of a 32-bit program's calls, only these are sent.
inline constexpr int kSystemV32[] = {117, 393, 394, 395, 396, 397, 398, 399, 400, 401, 402, 420};
inline constexpr int kSignals32[] = {37, 178};  // kill and rt_sigqueueinfo

bool is_routed(const programs::SystemCall& call, uint64_t address);

}  // namespace keyspan::tracer
