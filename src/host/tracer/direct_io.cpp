#include "tracer/direct_io.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <algorithm>

#include "os/proc.h"
#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

// That the call gives an open file.
uint64_t flags_of(pid_t thread, const programs::SystemCall& call) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  uint64_t flags = 0;
  if (call.number == SYS_open) flags = b;
  if (call.number == SYS_openat || (call.number == SYS_fcntl && static_cast<int>(b) == F_SETFL)) flags = c;
  if (call.number == SYS_openat2) peek(thread, c, &flags, sizeof(flags));
  return flags;
}

}  // namespace

bool begins_direct_io(pid_t thread, const programs::SystemCall& call, const Space& space) {
  if (!space.is_resident()) return false;
  if (call.number != SYS_shmat) return (flags_of(thread, call) & O_DIRECT) != 0 && space.uses_system_v();
  std::vector<int> descriptors = os::ids_in(AT_FDCWD, fmt::format("/proc/{}/fd", thread).c_str());
  descriptors.push_back(0);  // which is no id
  return std::ranges::any_of(descriptors, [&](int descriptor) { return os::is_direct(thread, descriptor); });
}

bool is_direct_transfer(pid_t thread, const programs::SystemCall& call, const Space& space) {
  switch (call.number) {
    case SYS_write:
    case SYS_pwrite64:
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return space.is_resident() && space.may_have_segments(thread) &&
             os::is_direct(thread, static_cast<int>(call.arguments[0]));
    case SYS_io_submit:
      return space.is_resident() && space.may_have_segments(thread);
    default:
      return false;
  }
}

}  // namespace keyspan::tracer
