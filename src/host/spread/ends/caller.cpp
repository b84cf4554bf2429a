#include "spread/ends/caller.h"

#include <algorithm>
#include <climits>
#include <sstream>
#include <thread>

#include "abi/entry_protocol.h"
#include "abi/forwarded_files.h"
#include "os/proc.h"
#include "tracer/process.h"

namespace keyspan::spread {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kLargestTransfer = 0x7fff'f000;  // Linux's

bool is_among(long number, std::initializer_list<long> numbers) {
  return std::ranges::count(numbers, number) != 0;
}

}  // namespace

// The thread has made a request, so it is asleep or about to be.
Caller::Caller(pid_t thread) : SystemCall{.number = -1}, thread_(thread) {
  std::string line;
  while ((line = os::read_proc(thread, "syscall")).starts_with("running")) std::this_thread::sleep_for(1us);
  if (line.empty()) return;
  char* rest = line.data();
  number = strtol(rest, &rest, 10);
  for (long& argument : arguments) argument = static_cast<long>(strtoull(rest, &rest, 16));
  strtoull(rest, &rest, 16);  // the stack
  address_ = strtoull(rest, &rest, 16);
}

bool Caller::is_marked() const { return static_cast<uint64_t>(arguments[5]) == warden::mark_of(address_); }
bool Caller::may_read() const { return is_among(number, {SYS_read, SYS_readv, SYS_preadv2}); }

bool Caller::may_write() const {
  return is_among(number, {SYS_write, SYS_writev, SYS_pwritev2}) || is_splice();
}
bool Caller::is_splice() const { return is_among(number, {SYS_splice, SYS_sendfile}); }

bool Caller::is_at_offset() const {
  return is_among(number, {SYS_readv, SYS_writev}) && is_marked() &&
         (arguments[4] & ~0xffff'ffffUL) == kAtOffset;
}

std::optional<int64_t> Caller::offset() const {
  return is_at_offset() ? std::optional(arguments[3]) : std::nullopt;
}

int Caller::write_flags() const {
  const long flags = is_at_offset() ? arguments[4] : number == SYS_pwritev2 ? arguments[5] : 0;
  return ((flags & RWF_APPEND) != 0 ? O_APPEND : 0) | ((flags & (RWF_DSYNC | RWF_SYNC)) != 0 ? O_SYNC : 0);
}

std::vector<iovec> Caller::buffers() const {
  if (is_among(number, {SYS_read, SYS_write}))
    return {{reinterpret_cast<void*>(arguments[1]), static_cast<size_t>(arguments[2])}};
  if (is_splice()) return {};
  std::vector<iovec> list(std::min<uint32_t>(arguments[2], IOV_MAX));
  if (!tracer::peek(thread_, arguments[1], list.data(), list.size() * sizeof(iovec))) list.clear();
  return list;
}

int64_t Caller::size() const {
  uint64_t size = 0;
  for (const iovec& buffer : buffers())
    size = std::min(size + std::min(buffer.iov_len, kLargestTransfer), kLargestTransfer);
  return static_cast<int64_t>(size);
}

int64_t Caller::room(bool is_written) const {
  const std::vector<tracer::Mapping> mappings = tracer::mappings_of(thread_);
  uint64_t room = 0;
  for (const iovec& buffer : buffers()) {
    const auto start = reinterpret_cast<uint64_t>(buffer.iov_base);
    uint64_t end = start;
    for (const tracer::Mapping& part : mappings) {
      if (part.holds(end) && (is_written ? part.writable : part.readable)) end = part.end;
    }
    room = std::min(room + std::min(end - start, buffer.iov_len), kLargestTransfer);
    if (end - start < buffer.iov_len) break;
  }
  return static_cast<int64_t>(room);
}

bool Caller::touches_segment() const {
  std::vector<tracer::Mapping> segments = tracer::mappings_of(thread_);
  std::erase_if(segments, [](const tracer::Mapping& part) { return !part.is_segment(); });
  return std::ranges::any_of(buffers(), [&](const iovec& buffer) {
    const auto start = reinterpret_cast<uint64_t>(buffer.iov_base);
    return std::ranges::any_of(segments, [&](const tracer::Mapping& part) {
      return part.end > start && part.start < start + buffer.iov_len;
    });
  });
}

// An exit closes files after the program's code has gone. So does an exec in older kernels, under the lock
// that reading its call needs, so the code is looked for first. Newer ones flush the files before both.
bool runs_program(pid_t thread) {
  uint64_t pages = 0;
  uint64_t code = 0;
  std::istringstream(os::read_proc(thread, "statm")) >> pages >> pages >> pages >> code;
  return code != 0 && !is_among(Caller(thread).number, {SYS_execve, SYS_execveat});
}

}  // namespace keyspan::spread
