#include "cli/spread/held_call.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <climits>

#include "os/proc.h"
#include "tracer/filter.h"
#include "tracer/guest.h"

namespace keyspan::spread {
namespace {

constexpr int kSendfile32 = 187;

bool is_among(long number, std::initializer_list<long> numbers) {
  return std::ranges::count(numbers, number) != 0;
}

template <class Word>
std::vector<iovec> read_buffers(pid_t thread, uint64_t address, uint64_t count) {
  std::vector<iovec> buffers;
  for (const auto& [start, size] : tracer::peek_array<std::array<Word, 2>>(thread, address, count))
    buffers.push_back({reinterpret_cast<void*>(uintptr_t{start}), size});
  return buffers;
}

}  // namespace

HeldCall::HeldCall(int listener, const seccomp_notif& notice)
    : SystemCall(tracer::Guest::native_call_in(notice)), listener_(listener), notice_(notice) {
  fills_pipe_ = number == SYS_vmsplice &&
                (os::flags_of(thread(), static_cast<int>(arguments[0])) & O_ACCMODE) != O_RDONLY;
  find_buffers(false);
}

HeldCall::HeldCall(pid_t thread, const SystemCall& call, Done done)
    : SystemCall(call),
      notice_{.pid = static_cast<uint32_t>(thread), .data = {.arch = AUDIT_ARCH_X86_64}},
      done_(std::move(done)) {
  find_buffers(false);
}

HeldCall HeldCall::step(const SystemCall& call, Done done) const {
  HeldCall step = *this;
  static_cast<SystemCall&>(step) = call;
  step.done_ = std::move(done);
  step.buffers_owner_ = getpid();
  step.find_buffers(true);
  return step;
}

void HeldCall::find_buffers(bool is_one) {
  if (is_one || is_among(number, {SYS_read, SYS_pread64, SYS_write, SYS_pwrite64})) {
    buffers_ = {{reinterpret_cast<void*>(arguments[1]), static_cast<size_t>(arguments[2])}};
  } else if ((is_read() || is_write()) && static_cast<uint64_t>(arguments[2]) <= IOV_MAX) {
    const auto read = is_32_bit() ? read_buffers<uint32_t> : read_buffers<uint64_t>;
    buffers_ = read(thread(), arguments[1], arguments[2]);
  }
  for (const iovec& buffer : buffers_)
    size_ = std::min(size_ + std::min(buffer.iov_len, kLargestTransfer), kLargestTransfer);
}

// No thread can leave a FUSE request that has been read.
bool HeldCall::is_alive() const {
  return listener_ < 0 || ioctl(listener_, SECCOMP_IOCTL_NOTIF_ID_VALID, &notice_.id) == 0;
}

bool HeldCall::is_32_bit() const { return notice_.data.arch != AUDIT_ARCH_X86_64; }

size_t HeldCall::size_of_offset() const {
  return is_32_bit() && notice_.data.nr == kSendfile32 ? sizeof(int32_t) : sizeof(int64_t);
}

// Before Linux 6.12, a signal that wakes the thread just ahead of the answer restarts the call, whose work is
// done. The offer of a descriptor wakes it first, and it then sleeps where only SIGKILL reaches. This offer
// fails in the thread, since no descriptor has that number.
void HeldCall::answer(std::optional<long> result) const {
  if (done_) return done_(result);
  seccomp_notif_addfd offer{.id = notice_.id,
                            .flags = SECCOMP_ADDFD_FLAG_SETFD,
                            .srcfd = static_cast<uint32_t>(listener_),
                            .newfd = INT_MAX};
  if (result >= 0) ioctl(listener_, SECCOMP_IOCTL_NOTIF_ADDFD, &offer);
  tracer::answer(listener_, notice_, result);
}

void HeldCall::answer_at(uint64_t address, long result) const {
  const auto value = static_cast<int>(result);
  if (result < 0) return answer(result);
  answer(is_alive() && tracer::poke(thread(), address, &value, sizeof value) ? 0 : -EFAULT);
}

void HeldCall::answer_seek(int64_t offset) const {
  if (offset < 0 || !is_32_bit() || notice_.data.nr != tracer::Guest::kLongSeek32) return answer(offset);
  answer(is_alive() && tracer::poke(thread(), arguments[3], &offset, sizeof offset) ? 0 : -EFAULT);
}

bool HeldCall::is_read() const {
  return !fills_pipe_ &&
         is_among(number, {SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2, SYS_vmsplice});
}

bool HeldCall::is_write() const {
  return fills_pipe_ || is_among(number, {SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2});
}

std::optional<int64_t> HeldCall::offset() const {
  const bool has_one = is_among(number, {SYS_pread64, SYS_preadv, SYS_pwrite64, SYS_pwritev}) ||
                       (is_among(number, {SYS_preadv2, SYS_pwritev2}) && arguments[3] != -1);
  return has_one ? std::optional(arguments[3]) : std::nullopt;
}

bool HeldCall::has_flag(int flag) const {
  if (number == SYS_vmsplice) return flag == RWF_NOWAIT && (arguments[3] & SPLICE_F_NONBLOCK) != 0;
  return is_among(number, {SYS_preadv2, SYS_pwritev2}) && (arguments[5] & flag) != 0;
}

int HeldCall::write_flags() const {
  return (has_flag(RWF_APPEND) ? O_APPEND : 0) | (has_flag(RWF_DSYNC | RWF_SYNC) ? O_SYNC : 0);
}

int64_t HeldCall::copy_from_caller(int64_t skipped, int64_t most, std::string& bytes) const {
  bytes.resize(most);
  const int64_t size = copy(process_vm_readv, skipped, bytes);
  bytes.resize(std::max<int64_t>(size, 0));
  return size;
}

int64_t HeldCall::copy_to_caller(int64_t skipped, std::string_view bytes) const {
  return copy(process_vm_writev, skipped, bytes);
}

int64_t HeldCall::copy(decltype(process_vm_readv) call, uint64_t skipped, std::string_view bytes) const {
  std::vector<iovec> theirs;
  for (uint64_t room = bytes.size(); const iovec& buffer : buffers_) {
    const uint64_t start = std::min(skipped, buffer.iov_len);
    const uint64_t size = std::min(room, buffer.iov_len - start);
    if (size != 0) theirs.push_back({static_cast<char*>(buffer.iov_base) + start, size});
    skipped -= start;
    room -= size;
  }
  if (!is_alive()) return -ESRCH;
  const iovec ours{const_cast<char*>(bytes.data()), bytes.size()};
  const ssize_t size = call(buffers_owner_, &ours, 1, theirs.data(), theirs.size(), 0);
  return size < 0 ? -errno : size;
}

}  // namespace keyspan::spread
