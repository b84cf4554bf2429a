#include "cli/spread/held_calls.h"

#include <sys/ioctl.h>
#include <sys/syscall.h>

#include "cli/spread/arguments.h"
#include "cli/spread/remote_files.h"
#include "os/packet.h"
#include "os/proc.h"
#include "spread/plan.h"
#include "tracer/filter.h"

namespace keyspan::spread {
namespace {

constexpr size_t kMostDescriptors = 128;  // since a filter has 4,096 instructions

// A larger one does not fit in a pipe, so on one machine too it waits for its reader.
constexpr uint64_t kLargestWrite = 64 << 10;

constexpr uint64_t kLargestPiece = Channel::kLargestMessage / 2;

// Up to kLargestPiece bytes of the buffers, after the first `skipped`.
std::vector<iovec> piece_of(const std::vector<iovec>& buffers, uint64_t skipped) {
  std::vector<iovec> piece;
  for (uint64_t room = std::min(kLargestPiece, size_of(buffers) - skipped); const iovec& buffer : buffers) {
    const uint64_t start = std::min(skipped, buffer.iov_len);
    const uint64_t size = std::min(room, buffer.iov_len - start);
    if (size != 0) piece.push_back({static_cast<char*>(buffer.iov_base) + start, size});
    skipped -= start;
    room -= size;
  }
  return piece;
}

}  // namespace

// No program can tell that a terminal's output is late, and nothing can preview its input.
void HeldCalls::watch(tracer::Guest& guest, uint32_t stream, tracer::Guest::File identity) {
  const OpenFile& file = launch_.files[stream];
  const bool is_pipe_output = !file.is_regular && !file.is_input();
  if (file.is_terminal || file.way == OpenFile::Way::Input ||
      (is_pipe_output && Plan::parse(launch_.plan).value_or(Plan{}).fast_pipes))
    return;
  guest.streams[identity] = stream;
  if (!file.is_regular) {
    (is_pipe_output ? guest.holds_writes : guest.holds_reads) = true;
    return;
  }
  guest.regular_files.insert({STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO});
  for (const int number : file.descriptors) {
    if (guest.regular_files.size() < kMostDescriptors) guest.regular_files.insert(number);
  }
}

bool HeldCalls::serve(int tracer) {
  tracer::Guest::HeldCall held{};
  os::Fd listener;
  const long size = os::receive_packet(tracer, &held, sizeof held, {&listener, 1});
  if (size <= 0) return size == -EAGAIN;
  listener_ = std::move(listener);
  const auto& [notice, stream] = held;
  const OpenFile& file = launch_.files.at(stream);
  const programs::SystemCall call = tracer::call_in(notice);
  const auto thread = static_cast<pid_t>(notice.pid);
  if (file.is_regular) {
    serve_regular(notice, file.descriptors.at(0));
  } else if (offset_of(call)) {
    answer(notice);
  } else if (file.is_input()) {
    is_read(call) ? read(notice, stream, size_of(buffers_of(thread, call))) : answer(notice);
  } else {
    is_write(call) ? write(notice, stream, buffers_of(thread, call)) : answer(notice);
  }
  return true;
}

void HeldCalls::serve_regular(const seccomp_notif& notice, int descriptor) {
  const programs::SystemCall call = tracer::call_in(notice);
  const auto thread = static_cast<pid_t>(notice.pid);
  const std::optional<int64_t> offset = offset_of(call);
  if ((call.number != SYS_lseek && offset.value_or(-1) < 0) ||
      (os::flags_of(thread, static_cast<int>(call.arguments[0])) & RemoteFiles::kInheritedMark) == 0)
    return answer(notice);
  if (offset) return carry_on({notice, descriptor, *offset, buffers_of(thread, call)});
  origin_.ask(thread,
              {.verb = FileCall::Verb::Seek,
               .descriptor = descriptor,
               .offset = call.arguments[1],
               .flags = static_cast<int32_t>(call.arguments[2])},
              [=, this](const FileAnswer& got) { answer(notice, got.result); });
}

// Unlike peek and poke, process_vm_readv and process_vm_writev wait for a segment's pages.
void HeldCalls::carry_on(const Transfer& transfer) {
  const programs::SystemCall held = tracer::call_in(transfer.notice);
  const auto thread = static_cast<pid_t>(transfer.notice.pid);
  const std::vector<iovec> theirs = piece_of(transfer.buffers, transfer.done);
  const auto copy = [=, this](auto call, std::string_view bytes) -> int64_t {
    const iovec ours{const_cast<char*>(bytes.data()), bytes.size()};
    if (ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_ID_VALID, &transfer.notice.id) != 0) return -ESRCH;
    const ssize_t size = call(thread, &ours, 1, theirs.data(), theirs.size(), 0);
    return size < 0 ? -errno : size;
  };
  const auto advance = [=, this](int64_t result) {
    if (result <= 0) return answer(transfer.notice, transfer.done == 0 ? result : transfer.done);
    Transfer rest = transfer;
    rest.done += result;
    const bool goes_on =
        std::cmp_equal(result, size_of(theirs)) && std::cmp_less(rest.done, size_of(rest.buffers));
    goes_on ? carry_on(rest) : answer(rest.notice, rest.done);
  };
  FileCall call{.verb = FileCall::Verb::Read,
                .descriptor = transfer.descriptor,
                .offset = transfer.offset + transfer.done,
                .size = size_of(theirs)};
  if (is_read(held)) {
    return void(origin_.ask(thread, std::move(call), [=](const FileAnswer& got) {
      advance(got.result <= 0 ? got.result : copy(process_vm_writev, got.bytes));
    }));
  }
  call.verb = FileCall::Verb::Write;
  if (held.number == SYS_pwritev2 && (held.arguments[5] & RWF_APPEND) != 0) call.flags = O_APPEND;
  call.bytes.resize(call.size);
  const int64_t size = copy(process_vm_readv, call.bytes);
  if (size < 0) return advance(size);
  call.bytes.resize(call.size = size);
  origin_.ask(thread, std::move(call), [=](const FileAnswer& got) { advance(got.result); });
}

// One that must wait for its reader does so in the local pipe, where signals can end the wait.
void HeldCalls::write(const seccomp_notif& notice, uint32_t stream, const std::vector<iovec>& buffers) {
  const auto thread = static_cast<pid_t>(notice.pid);
  const uint64_t size = size_of(buffers);
  if (size == 0 || size > kLargestWrite) return answer(notice);
  std::string bytes(size, '\0');
  for (char* next = bytes.data(); const iovec& buffer : buffers) {
    if (!tracer::peek(thread, reinterpret_cast<uintptr_t>(buffer.iov_base), next, buffer.iov_len))
      return answer(notice);
    next += buffer.iov_len;
  }
  if (!streams_.send_output(stream, bytes)) return answer(notice);
  origin_.ask(thread, {}, [=, this](const FileAnswer&) { answer(notice, size); });
}

void HeldCalls::read(const seccomp_notif& notice, uint32_t stream, uint64_t size) {
  if (!demand_.begin_fetch(stream, size)) return answer(notice);
  origin_.ask(static_cast<pid_t>(notice.pid), {}, [=, this](const FileAnswer&) {
    demand_.end_fetch(stream);
    answer(notice);
  });
}

void HeldCalls::answer(const seccomp_notif& notice, std::optional<long> result) const {
  tracer::answer(listener_.get(), notice, result);
}

}  // namespace keyspan::spread
