#include "warden/transfer.h"

#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <utility>

#include "os/event_loop.h"
#include "os/pidfd.h"
#include "os/ptrace.h"
#include "warden/lines.h"

namespace keyspan::warden {
namespace {

constexpr uint64_t kSyscallLength = 2;
constexpr uint64_t kRedZone = 128;
constexpr unsigned kMemoryDevices = 1;  // the major number of /dev/zero and /dev/urandom

template <class Value>
std::optional<Value> peek(pid_t thread, uint64_t address) {
  Value value{};
  const iovec ours{&value, sizeof value};
  const iovec theirs{reinterpret_cast<void*>(address), sizeof value};
  if (process_vm_readv(thread, &ours, 1, &theirs, 1, 0) != sizeof value) return std::nullopt;
  return value;
}

template <class Value>
bool poke(pid_t thread, uint64_t address, Value value) {
  const iovec ours{&value, sizeof value};
  const iovec theirs{reinterpret_cast<void*>(address), sizeof value};
  return process_vm_writev(thread, &ours, 1, &theirs, 1, 0) == sizeof value;
}

void add_to(pid_t thread, uint64_t address, unsigned more) {
  poke(thread, address, peek<unsigned>(thread, address).value_or(0) + more);
}

template <class Value>
Value option_of(const os::Fd& socket, int name) {
  Value value{};
  socklen_t size = sizeof value;
  getsockopt(socket.get(), SOL_SOCKET, name, &value, &size);
  return value;
}

// The rest of the piece in which byte `offset` lies.
std::optional<iovec> piece_at(pid_t thread, uint64_t pieces, uint64_t count, uint64_t offset) {
  for (uint64_t index = 0; index < count; ++index) {
    const std::optional<iovec> piece = peek<iovec>(thread, pieces + index * sizeof(iovec));
    if (!piece) break;
    if (offset < piece->iov_len)
      return iovec{static_cast<char*>(piece->iov_base) + offset, piece->iov_len - offset};
    offset -= piece->iov_len;
  }
  return std::nullopt;
}

}  // namespace

bool is_ignored(pid_t thread, int signal) {
  const auto has_it = [&](std::string_view set) {
    return (status_field(thread, set, 16) >> (signal - 1) & 1) != 0;
  };
  const bool by_default = signal == SIGCHLD || signal == SIGURG || signal == SIGWINCH || signal == SIGCONT;
  return has_it("SigIgn:") || (by_default && !has_it("SigCgt:"));
}

bool has_own_filter(pid_t thread) {
  return status_field(thread, "Seccomp_filters:", 10) > status_field(getpid(), "Seccomp_filters:", 10) + 1;
}

std::optional<Transfer> Transfer::cut_short(pid_t thread) {
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread, 0, &registers) != 0 || static_cast<int64_t>(registers.rax) <= 0)
    return std::nullopt;
  Transfer transfer(thread, registers);
  return transfer.next_call() && transfer.waits_for_all() ? std::optional(transfer) : std::nullopt;
}

std::optional<user_regs_struct> Transfer::next_call() const {
  user_regs_struct next = first_;
  const auto advance = [&](unsigned long long& length) {
    return done_ < std::exchange(length, length - done_) ? std::optional(next) : std::nullopt;
  };
  const auto take_piece = [&](long call, uint64_t pieces, uint64_t count,
                              uint64_t offset) -> std::optional<user_regs_struct> {
    const std::optional<iovec> piece = piece_at(thread_, pieces, count, offset);
    if (!piece) return std::nullopt;
    next.orig_rax = call;
    next.rsi = reinterpret_cast<uint64_t>(piece->iov_base);
    next.rdx = piece->iov_len;
    next.r10 = socket_flags();
    next.r8 = next.r9 = 0;
    return next;
  };
  switch (first_.orig_rax) {
    case SYS_getrandom:
      next.rdi += done_;
      return advance(next.rsi);
    case SYS_io_getevents:
      if (first_.r8 != 0) return std::nullopt;  // its time-out would start again
      next.rdx -= done_;
      next.r10 += done_ * sizeof(io_event);
      return advance(next.rsi);
    case SYS_sendfile:
      return advance(next.r10);
    case SYS_sendto:
    case SYS_recvfrom:
      next.r8 = next.r9 = 0;
      [[fallthrough]];
    case SYS_read:
    case SYS_write:
      next.rsi += done_;
      return advance(next.rdx);
    case SYS_pwritev2:
      if (static_cast<int64_t>(first_.r10) != -1 || (first_.r9 & RWF_NOWAIT) != 0) return std::nullopt;
      [[fallthrough]];
    case SYS_writev:
      return take_piece(SYS_write, first_.rsi, first_.rdx, done_);
    case SYS_sendmmsg: {
      const std::optional<mmsghdr> last = peek<mmsghdr>(thread_, last_message());
      if (!last) return std::nullopt;
      if (take_piece(SYS_sendto, reinterpret_cast<uint64_t>(last->msg_hdr.msg_iov), last->msg_hdr.msg_iovlen,
                     last->msg_len))
        return next;
      next.rsi += done_ * sizeof(mmsghdr);
      next.rdx = std::min<uint32_t>(next.rdx, UIO_MAXIOV);
      return advance(next.rdx);
    }
    case SYS_sendmsg:
    case SYS_recvmsg: {
      const bool sends = first_.orig_rax == SYS_sendmsg;
      const std::optional<msghdr> message = peek<msghdr>(thread_, first_.rsi);
      // Ancillary data ends a receive, and a plain one would drop it.
      if (!message || (!sends && message->msg_control != nullptr)) return std::nullopt;
      return take_piece(sends ? SYS_sendto : SYS_recvfrom, reinterpret_cast<uint64_t>(message->msg_iov),
                        message->msg_iovlen, done_);
    }
    default:
      return std::nullopt;
  }
}

uint64_t Transfer::last_message() const { return first_.rsi + (done_ - 1) * sizeof(mmsghdr); }

uint64_t Transfer::socket_flags() const {
  const uint64_t call = first_.orig_rax;
  if (call == SYS_sendto || call == SYS_recvfrom || call == SYS_sendmmsg) return first_.r10;
  return call == SYS_sendmsg || call == SYS_recvmsg ? first_.rdx : 0;
}

bool Transfer::receives() const { return first_.orig_rax == SYS_recvfrom || first_.orig_rax == SYS_recvmsg; }

os::Fd Transfer::copy_file() const {
  const os::Fd process(os::open_pidfd(static_cast<pid_t>(status_field(thread_, "Tgid:", 10))));
  return os::Fd(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), first_.rdi, 0)));
}

// Other calls may return a part whenever they like, and their callers know it.
bool Transfer::waits_for_all() {
  const uint64_t call = first_.orig_rax;
  if (call == SYS_getrandom || call == SYS_io_getevents) return true;
  // From the cache, and with no copy to close, since the file's server may be waiting for the agent.
  const auto descriptor = static_cast<uint32_t>(first_.rdi);
  const ShortPath path("/proc/", thread_, "/fd/", descriptor);
  struct statx kind{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &kind) != 0 ||
      (proc_field("/proc/", thread_, ShortPath("/fdinfo/", descriptor).c_str(), "flags:", 8) & O_NONBLOCK) !=
          0)
    return false;
  if (call == SYS_read) return S_ISCHR(kind.stx_mode) && kind.stx_rdev_major == kMemoryDevices;
  if (!S_ISSOCK(kind.stx_mode)) return !S_ISREG(kind.stx_mode) || call == SYS_sendfile;

  const os::Fd file = copy_file();
  if (!file) return false;
  if (option_of<int>(file, SO_TYPE) == SOCK_STREAM) {
    is_sandboxed_ = has_own_filter(thread_);
    const auto timeout = option_of<timeval>(file, receives() ? SO_RCVTIMEO : SO_SNDTIMEO);
    stream_ = {option_of<int>(file, SO_DOMAIN) == AF_UNIX,
               std::chrono::seconds(std::min<time_t>(timeout.tv_sec, INT_MAX)) +
                   std::chrono::microseconds(timeout.tv_usec)};
  }
  const uint64_t flags = socket_flags();
  return (stream_ || call == SYS_sendmmsg) &&
         (flags & (MSG_DONTWAIT | MSG_PEEK | MSG_OOB | MSG_FASTOPEN | MSG_ZEROCOPY)) == 0 &&
         (!receives() || (flags & MSG_WAITALL) != 0);
}

bool Transfer::times_each_piece() const { return stream_ && stream_->is_local && !receives(); }

void Transfer::time_from(Time began) { began_ = times_each_piece() ? os::SystemClock().now() : began; }

std::optional<Duration> Transfer::time_left() const {
  if (!stream_ || stream_->timeout == 0ns) return std::nullopt;
  return began_ ? std::max(*began_ + stream_->timeout - os::SystemClock().now(), 0ns) : stream_->timeout;
}

// A receive first takes what has arrived. On a socket that is shut, a new call could raise SIGPIPE.
bool Transfer::has_error_for_program() const {
  if (!stream_) return false;
  const os::Fd socket = copy_file();
  if (stream_->is_local)
    return !receives() && send(socket.get(), "", 0, MSG_DONTWAIT | MSG_NOSIGNAL) < 0 && errno == EPIPE;
  pollfd state{socket.get()};
  int unread = 0;
  if (poll(&state, 1, 0) <= 0) return false;
  if (!receives()) return (state.revents & POLLHUP) != 0;  // sendfile may have dropped the error itself
  return state.revents == (POLLERR | POLLHUP) && (ioctl(socket.get(), FIONREAD, &unread) != 0 || unread == 0);
}

bool Transfer::start(std::optional<user_regs_struct> call) const {
  if (!call) return false;
  call->rax = std::exchange(call->orig_rax, -1);
  call->rip -= kSyscallLength;
  return ptrace(PTRACE_SETREGS, thread_, 0, &*call) == 0;
}

// Its argument lies where a signal's frame would.
std::optional<user_regs_struct> Transfer::next_wait() const {
  const std::optional<Duration> left = time_left();
  user_regs_struct next = first_;
  next.orig_rax = SYS_poll;
  next.rdi = first_.rsp - kRedZone - sizeof(pollfd);
  next.rsi = 1;
  next.rdx = left ? std::min<int64_t>(ceil<std::chrono::milliseconds>(*left).count(), INT_MAX) : -1;
  const pollfd wanted{static_cast<int>(first_.rdi), static_cast<short>(receives() ? POLLIN : POLLOUT)};
  return poke(thread_, next.rdi, wanted) ? std::optional(next) : std::nullopt;
}

bool Transfer::wait() {
  if (is_sandboxed_) return move_more();
  is_waiting_ = true;
  return next_call() && start(next_wait());
}

bool Transfer::move_more() {
  is_waiting_ = false;
  std::optional<user_regs_struct> next = next_call();
  if (!next || has_error_for_program()) return false;
  if (is_sandboxed_) return start(next);
  if (stream_ && next->orig_rax == SYS_write) {
    next->orig_rax = SYS_sendto;
    next->r10 = next->r8 = next->r9 = 0;
  }
  if (stream_ && next->orig_rax != SYS_sendfile) next->r10 |= MSG_DONTWAIT;
  if (next->orig_rax == SYS_sendto) next->r10 |= MSG_NOSIGNAL;  // only a send of nothing raises SIGPIPE
  return start(next);
}

bool Transfer::go_on() { return stream_ && receives() ? wait() : move_more(); }

bool Transfer::go_on_after(long result) {
  const bool interrupted = result == -EINTR || result == os::kRestartByBlock || os::is_restart(result);
  if (!began_ || (result > 0 && times_each_piece())) began_ = os::SystemClock().now();
  if (is_waiting_)
    return result > 0 ? move_more() : (interrupted || (result == 0 && time_left() != 0ns)) && wait();
  if (stream_ && (result == -EAGAIN || interrupted)) return time_left() != 0ns && wait();
  // A reset can still come just before a send. It matters more than the count, but Linux's sendfile drops it.
  was_reset_ = result == -ECONNRESET && stream_ && !stream_->is_local && !receives() &&
               first_.orig_rax != SYS_sendfile;
  was_shut_ = result == -EPIPE && stream_ && stream_->is_local;
  if (result > 0 && first_.orig_rax == SYS_sendmmsg && next_call().value_or(first_).orig_rax == SYS_sendto) {
    add_to(thread_, last_message() + offsetof(mmsghdr, msg_len), result);
  } else if (result > 0) {
    done_ += result;
  }
  return (result > 0 || interrupted) && go_on();
}

void Transfer::finish() const {
  user_regs_struct registers = first_;
  registers.rax = was_reset_ ? -ECONNRESET : done_;
  registers.orig_rax = -1;
  ptrace(PTRACE_SETREGS, thread_, 0, &registers);
}

// The peer can leave after has_error_for_program has looked, and not every call takes MSG_NOSIGNAL.
bool Transfer::has_false_sigpipe() const {
  return was_shut_ &&
         ((status_field(thread_, "SigPnd:", 16) & ~status_field(thread_, "SigBlk:", 16)) >> (SIGPIPE - 1) &
          1) != 0;
}

}  // namespace keyspan::warden
