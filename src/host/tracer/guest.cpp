#include "tracer/guest.h"

#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <functional>
#include <new>

#include "abi/forwarded_files.h"
#include "os/proc.h"
#include "warden/transfer.h"

namespace keyspan::tracer {
namespace {

using programs::SystemCall;

constexpr Route kHeld[] = {{SYS_prctl, {{0, ~0U, PR_SET_PDEATHSIG}}},
                           {SYS_prctl, {{0, ~0U, PR_GET_PDEATHSIG}}},
                           {SYS_setsid},
                           {SYS_setpgid}};

// They may undo a change of ids, which has cleared the worker's death signal.
constexpr Route kOnIds[] = {{SYS_setuid},   {SYS_setgid},    {SYS_setreuid},
                            {SYS_setregid}, {SYS_setresuid}, {SYS_setresgid}};

constexpr Route kOnAnyFile[] = {{SYS_ioctl, {{1, ~0U, FIONREAD}}},     {SYS_ioctl, {{1, ~0U, FIONBIO}}},
                                {SYS_fcntl, {{1, ~0U, F_GETFL}}},      {SYS_fcntl, {{1, ~0U, F_SETFL}}},
                                {SYS_fcntl, {{1, ~0U, F_GETPIPE_SZ}}}, {SYS_fcntl, {{1, ~0U, F_SETPIPE_SZ}}},
                                {SYS_mmap, {{3, MAP_ANONYMOUS, 0}}}};

constexpr Route kCloses[] = {{SYS_close}, {SYS_close_range}};  // every program's dup2 has a route

constexpr Route kOnRegularFile[] = {{SYS_lseek},  {SYS_pread64}, {SYS_pwrite64},
                                    {SYS_preadv}, {SYS_pwritev}, {SYS_syncfs}};

Guest* the_guest = nullptr;

bool is_among(std::span<const Route> routes, const SystemCall& call) {
  return std::ranges::any_of(routes, [&](const Route& route) {
    const auto& [index, mask, value] = route.tests[0];
    return route.call == call.number && (call.arguments[index] & mask) == value;
  });
}

// See shim::await_closes.
bool may_close_pipe(pid_t thread, const SystemCall& call) {
  const bool replaces = call.number == SYS_dup2 || call.number == SYS_dup3;
  if (!replaces && call.number != SYS_close) return call.number == SYS_close_range;
  const auto descriptor = static_cast<int>(call.arguments[replaces ? 1 : 0]);
  return spread::may_be_forwarded_pipe(identity_of(thread, descriptor).second);
}

}  // namespace

bool may_be_forwarded(pid_t thread, int descriptor) {
  return spread::may_be_forwarded(identity_of(thread, descriptor).second);
}

std::span<const Route> Guest::held_routes() { return kHeld; }
bool Guest::is_about_process(const SystemCall& call) {
  return is_among(kHeld, call) || is_among(kOnIds, call);
}

std::vector<Route> Guest::routes_from_executables() const {
  std::vector<Route> routes;
  if (is_roots) std::ranges::copy(kOnIds, std::back_inserter(routes));
  if (has_forwarded_files) std::ranges::copy(kOnAnyFile, std::back_inserter(routes));
  if (has_regular_files) std::ranges::copy(kOnRegularFile, std::back_inserter(routes));
  if (has_forwarded_files) std::ranges::copy(kCloses, std::back_inserter(routes));
  return routes;
}

bool Guest::is_routed(const SystemCall& call, uint64_t address) const {
  return is_among(kHeld, call) || (is_in_executable(address) && is_among(routes_from_executables(), call));
}

bool Guest::needs_shim(pid_t thread, const SystemCall& call) const {
  if (!has_forwarded_files) return false;
  if (may_close_pipe(thread, call)) return !warden::has_own_filter(thread);
  return (is_among(kOnAnyFile, call) || is_among(kOnRegularFile, call)) &&
         may_be_forwarded(thread, static_cast<int>(call.arguments[call.number == SYS_mmap ? 4 : 0]));
}

bool Guest::is_transfer(const SystemCall& call) {
  return call.number == SYS_read || call.number == SYS_readv || call.number == SYS_write ||
         call.number == SYS_writev;
}

bool Guest::is_at_offset(const SystemCall& call) { return is_among(kOnRegularFile, call); }

bool Guest::is_regular(pid_t thread, long descriptor) const {
  if (!has_regular_files) return false;
  const uint64_t inode = identity_of(thread, static_cast<int>(descriptor)).second;
  return spread::may_be_forwarded(inode) && !spread::may_be_forwarded_pipe(inode);
}

bool has_forwarded_file(pid_t thread) {
  return may_be_forwarded(thread, 0) || std::ranges::any_of(os::ids_in(os::open_proc(thread, "").get(), "fd"),
                                                            std::bind_front(may_be_forwarded, thread));
}

Guest& make_guest() {
  void* memory = mmap(nullptr, sizeof(Guest), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  the_guest = new (memory) Guest();
  return *the_guest;
}

const Guest* own_guest() { return the_guest; }

}  // namespace keyspan::tracer
