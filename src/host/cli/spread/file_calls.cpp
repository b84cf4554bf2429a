#include "cli/spread/file_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <csignal>

namespace keyspan::spread {

void signal_if_too_large(pid_t thread, int64_t result) {
  if (result == -EFBIG && size_limit_of(thread) != RLIM_INFINITY) syscall(SYS_tkill, thread, SIGXFSZ);
}

void FileCalls::serve(Transfer transfer) {
  transfers_.push_back(std::move(transfer));
  if (transfers_.size() == 1) carry_on();
}

void FileCalls::carry_on() {
  const auto& [call, descriptor, offset, appends, done] = transfers_.front();
  const int64_t size = std::min(Channel::kLargestPiece, call.size() - done);
  FileCall made{.verb = FileCall::Verb::Read,
                .descriptor = descriptor,
                .offset = offset.value_or(-1) + (call.is_read() ? done : 0),
                .size = static_cast<uint64_t>(size)};
  if (call.is_write()) {
    const int64_t copied = call.copy_from_caller(done, size, made.bytes);
    made.verb = copied == size && done + size < call.size() ? FileCall::Verb::Collect : FileCall::Verb::Write;
    made.size = done;
    made.flags = appends ? O_APPEND : 0;
  }
  const bool is_last = made.verb == FileCall::Verb::Write;
  origin_.ask(call.thread(), std::move(made), [=, this](const FileAnswer& got) {
    Transfer& first = transfers_.front();
    if (first.call.is_read()) {
      const int64_t result = got.result > 0 ? first.call.copy_to_caller(first.done, got.bytes) : got.result;
      first.done += std::clamp<int64_t>(result, 0, size);
      if (result < size || first.done == first.call.size()) return end(first.done != 0 ? first.done : result);
    } else if (is_last || got.result < 0) {
      return end(got.result == 0 && size != 0 ? -EFAULT : got.result);
    } else {
      first.done += size;
    }
    carry_on();
  });
}

void FileCalls::end(int64_t result) {
  const HeldCall call = std::move(transfers_.front().call);
  transfers_.pop_front();
  if (!transfers_.empty()) carry_on();
  if (call.is_alive()) signal_if_too_large(call.thread(), result);
  call.answer(result);  // which may start another
}

}  // namespace keyspan::spread
