#include "cli/spread/arguments.h"

#include <sys/syscall.h>

#include <sstream>

#include "os/proc.h"

namespace keyspan::spread {
namespace {

constexpr uint64_t kLargestTransfer = 0x7fff'f000;  // Linux's

bool is_among(const programs::SystemCall& call, std::initializer_list<long> numbers) {
  return std::ranges::count(numbers, call.number) != 0;
}

}  // namespace

std::optional<programs::SystemCall> call_of(pid_t thread) {
  std::istringstream words(os::read_proc(thread, "syscall"));
  if (words.view().starts_with("running")) return std::nullopt;
  programs::SystemCall call{.number = -1};
  words >> call.number >> std::hex;
  for (long& argument : call.arguments) {
    if (uint64_t value = 0; words >> value) argument = static_cast<long>(value);
  }
  return call;
}

bool is_read(const programs::SystemCall& call) {
  return is_among(call, {SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2});
}

bool is_write(const programs::SystemCall& call) {
  return is_among(call, {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2});
}

std::optional<int64_t> offset_of(const programs::SystemCall& call) {
  const bool has_one = is_among(call, {SYS_pread64, SYS_preadv, SYS_pwrite64, SYS_pwritev}) ||
                       (is_among(call, {SYS_preadv2, SYS_pwritev2}) && call.arguments[3] != -1);
  return has_one ? std::optional(call.arguments[3]) : std::nullopt;
}

std::vector<iovec> buffers_of(pid_t thread, const programs::SystemCall& call) {
  if (!is_among(call, {SYS_read, SYS_pread64, SYS_write, SYS_pwrite64}))
    return read_array<iovec>(thread, call.arguments[1], call.arguments[2]);
  return {{reinterpret_cast<void*>(call.arguments[1]), static_cast<size_t>(call.arguments[2])}};
}

uint64_t size_of(const std::vector<iovec>& buffers) {
  uint64_t size = 0;
  for (const iovec& buffer : buffers) size += std::min(buffer.iov_len, kLargestTransfer);
  return std::min(size, kLargestTransfer);
}

}  // namespace keyspan::spread
