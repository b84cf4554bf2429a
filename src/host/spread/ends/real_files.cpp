// If this is a worker's worker, its real files are forwarded too. Calls that go through libc reach the shim,
// which knows what to do about that.

#include "spread/ends/real_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/ipc.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <utility>

#include "os/event_loop.h"
#include "spread/ends/guard.h"
#include "spread/ends/without_waiting.h"

namespace keyspan::spread {
namespace {

using shim::marked;
using Verb = FileCall::Verb;

int64_t from_libc(int64_t result) { return result == -1 ? -errno : result; }
Time deadline_of(const FileCall& call) { return Time(Duration(call.deadline)); }

// We have the worker's limits on memory, and need some for the messages too. Null if it does not fit.
std::unique_ptr<char[]> allocate(size_t size) try {
  std::string slack;
  slack.reserve(16 * Channel::kLargestPiece);
  return std::make_unique_for_overwrite<char[]>(size);
} catch (const std::bad_alloc&) {
  return nullptr;
}

int64_t transfer(const FileCall& call, std::span<const iovec> parts) {
  const bool writes = call.verb == Verb::Write;
  const int flags =
      ((call.flags & O_APPEND) != 0 ? RWF_APPEND : 0) | ((call.flags & O_SYNC) != 0 ? RWF_SYNC : 0);
  const long result = Guard(deadline_of(call))
                          .call(writes ? SYS_pwritev2 : SYS_preadv2, call.descriptor, parts.data(),
                                parts.size(), call.offset, 0, flags);
  if (result != -ESPIPE) return result == -EINTR ? kAskAgain : result;
  return from_libc(
      (writes ? pwritev2 : preadv2)(call.descriptor, parts.data(), parts.size(), call.offset, flags));
}

int64_t control(int file, Control control, int64_t value, int whence) {
  auto number = static_cast<int>(value);
  switch (control) {
    case Control::Seek:
      return from_libc(lseek(file, value, whence));
    case Control::GetFlags:
      return from_libc(fcntl(file, F_GETFL));
    case Control::SetFlags:
      return from_libc(fcntl(file, F_SETFL, number & (O_APPEND | O_NONBLOCK | O_NOATIME)));
    case Control::SetNonblocking:
      return from_libc(ioctl(file, FIONBIO, &number));
    case Control::CountUnread:  // beyond the end it is negative, yet no error
      return ioctl(file, FIONREAD, &number) != 0 ? -int64_t{errno} : static_cast<uint32_t>(number);
    case Control::GetPipeSize:
      return from_libc(fcntl(file, F_GETPIPE_SZ));
    case Control::SetPipeSize:
      return from_libc(fcntl(file, F_SETPIPE_SZ, number));
    case Control::SyncAll:
      return from_libc(syncfs(file));
    default:
      return -EINVAL;
  }
}

// Each request says itself whether it appends, or may wait.
int64_t open_again(int file, int flags) {
  constexpr int kLocal = O_APPEND | O_NONBLOCK | O_DIRECT | O_ASYNC;
  const long opened = marked(SYS_open, fmt::format("/proc/self/fd/{}", file).c_str(),
                             (flags & ~(O_DIRECT | O_ASYNC)) | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
  if (opened >= 0) marked(SYS_fcntl, opened, F_SETFL, flags & ~kLocal);
  return opened;
}

}  // namespace

FileAnswer RealFiles::serve(FileCall& call) {
  if (rlimit size{};
      call.may_grow() && getrlimit(RLIMIT_FSIZE, &size) == 0 && size.rlim_cur != call.size_limit) {
    size.rlim_cur = std::min(call.size_limit, size.rlim_max);
    setrlimit(RLIMIT_FSIZE, &size);
  }
  FileAnswer answer{call.number};
  answer.result = run(call, answer);
  return answer;
}

int64_t RealFiles::run(FileCall& call, FileAnswer& answer) {
  const int file = call.descriptor;
  std::string& bytes = answer.bytes;
  switch (call.verb) {
    case Verb::Read: {
      bytes.resize(call.size);
      const int64_t result = transfer(call, std::array{iovec{bytes.data(), bytes.size()}});
      bytes.resize(std::max<int64_t>(result, 0));
      return result;
    }
    case Verb::Write: {
      const Whole none;
      const Whole& earlier = call.size == 0 ? none : wholes_[call.thread];
      return transfer(call, std::array{iovec{earlier.bytes.get(), earlier.used},
                                       iovec{call.bytes.data(), call.bytes.size()}});
    }
    case Verb::ReadWhole:
    case Verb::TakePiece:
    case Verb::Collect:
      return run_piece(call, bytes);
    case Verb::Forget:
      return static_cast<int64_t>(wholes_.erase(call.flags));
    case Verb::Take:
    case Verb::Put:
      return move(call, answer);
    case Verb::Poll:
      return edges_.poll(file, call.flags);
    case Verb::Terminal:
      bytes = std::move(call.bytes);
      return control_terminal(file, call.flags,
                              bytes.empty() ? call.size : reinterpret_cast<uintptr_t>(bytes.data()),
                              call.may_stop);
    case Verb::Control:
      if (os::SystemClock().now() >= deadline_of(call)) return kAskAgain;
      return control(file, static_cast<Control>(call.flags), call.offset, static_cast<int>(call.size));
    case Verb::Say:
      if (pollfd room{file, POLLOUT}; poll(&room, 1, 0) <= 0) return -EAGAIN;
      return marked(SYS_write, file, call.bytes.data(), call.bytes.size());
    case Verb::Open:
      return open_again(file, call.flags);
    case Verb::Flush: {  // NFS reports a full disk at the close of any copy
      const long copy = marked(SYS_dup, file);
      return copy < 0 ? copy : from_libc(close(static_cast<int>(copy)));
    }
    case Verb::Status:
      bytes.resize(sizeof(struct stat));
      return marked(SYS_fstat, file, bytes.data());
    case Verb::Key: {
      const key_t key = ftok(fmt::format("/proc/self/fd/{}", file).c_str(), 0);
      return key < 0 ? -errno : key;
    }
    case Verb::Truncate:
      return Guard(deadline_of(call)).call(SYS_ftruncate, file, call.size);
    case Verb::Allocate:
      return Guard(deadline_of(call)).call(SYS_fallocate, file, call.flags, call.offset, call.size);
    case Verb::SetMode:
      return marked(SYS_fchmod, file, call.flags);
    case Verb::SetTimes:
      return marked(SYS_utimensat, file, nullptr, call.bytes.data(), 0);
    case Verb::Sync:
      return marked(SYS_fsync, file);
  }
  return -EINVAL;
}

int64_t RealFiles::run_piece(FileCall& call, std::string& bytes) {
  Whole& whole = wholes_[call.thread];
  if (!whole.bytes && call.verb != Verb::TakePiece) whole = {allocate(call.size), call.size};
  if (!whole.bytes) return -ENOMEM;
  if (call.verb == Verb::ReadWhole) {
    const int64_t result = transfer(call, std::array{iovec{whole.bytes.get(), whole.size}});
    if (result >= 0) whole.size = result;
    return result;
  }
  char* const next = whole.bytes.get() + whole.used;
  const size_t left = whole.size - whole.used;
  const size_t size = call.verb == Verb::Collect ? call.bytes.copy(next, left)
                                                 : bytes.assign(next, std::min(call.size, left)).size();
  whole.used += size;
  return static_cast<int64_t>(size);
}

int64_t RealFiles::move(FileCall& call, FileAnswer& answer) {
  const bool takes = call.verb == Verb::Take;
  const short direction = takes ? POLLIN : POLLOUT;
  if (takes) answer.bytes.resize(call.size);
  const int64_t result = move_without_waiting(call.descriptor, direction, takes ? answer.bytes : call.bytes,
                                              call.may_stop, deadline_of(call));
  if (takes) answer.bytes.resize(std::max<int64_t>(result, 0));
  if (result == -EAGAIN || (result >= 0 && result < std::ssize(call.bytes))) {
    answer.patience_ms = patience_ms(call.descriptor, direction);
    edges_.await(call.descriptor, direction);
  }
  return result;
}

}  // namespace keyspan::spread
