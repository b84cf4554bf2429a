#include "cli/spread/held_calls.h"

#include <sys/syscall.h>

#include "cli/spread/arguments.h"
#include "os/packet.h"
#include "spread/plan.h"
#include "tracer/filter.h"

namespace keyspan::spread {
namespace {

constexpr size_t kMostDescriptors = 256;  // for each kind of call, since a filter has 4,096 instructions

// A larger one does not fit in a pipe, so on one machine too it waits for its reader.
constexpr uint64_t kLargestWrite = 64 << 10;

}  // namespace

// No program can tell that a terminal's output is late, and nothing can preview its input.
void HeldCalls::watch(tracer::Guest& guest, uint32_t stream, tracer::Guest::File identity) {
  const OpenFile& file = launch_.files[stream];
  const bool is_pipe_output = !file.is_regular && !file.is_input();
  if (file.is_terminal || file.way == OpenFile::Way::Input ||
      (is_pipe_output && Plan::parse(launch_.plan).value_or(Plan{}).fast_pipes))
    return;
  guest.streams[identity] = stream;
  std::set<int>& numbers = file.is_regular ? guest.seeks : is_pipe_output ? guest.writes : guest.reads;
  numbers.insert({STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO});
  for (const int number : file.descriptors) {
    if (numbers.size() < kMostDescriptors) numbers.insert(number);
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
    call.number == SYS_lseek ? seek(notice, file) : answer(notice);
  } else if (file.is_input()) {
    is_read(call) ? read(notice, stream, size_of(buffers_of(thread, call))) : answer(notice);
  } else {
    is_write(call) ? write(notice, stream, buffers_of(thread, call)) : answer(notice);
  }
  return true;
}

void HeldCalls::seek(const seccomp_notif& notice, const OpenFile& file) {
  const auto thread = static_cast<pid_t>(notice.pid);
  const os::Fd theirs = tracer::copy_descriptor(thread, static_cast<int>(notice.data.args[0]));
  const bool is_inherited = pread(theirs.get(), nullptr, 0, 0) < 0 && errno == ESPIPE;
  if (!is_inherited) return answer(notice);
  origin_.ask(thread,
              {.verb = FileCall::Verb::Seek,
               .descriptor = file.descriptors.at(0),
               .offset = static_cast<int64_t>(notice.data.args[1]),
               .flags = static_cast<int32_t>(notice.data.args[2])},
              [=, this](const FileAnswer& got) { answer(notice, got.result); });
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
