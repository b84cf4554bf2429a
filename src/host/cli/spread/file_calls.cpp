#include "cli/spread/file_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <csignal>

namespace keyspan::spread {
namespace {

// In this order, since the signal is pending until the thread has left its call.
bool is_killed(const HeldCall& call) {
  return (ThreadState(call.thread()).pending() & shim::signal_bit(SIGKILL)) != 0 || !call.is_alive();
}

}  // namespace

void signal_if_too_large(pid_t thread, int64_t result) {
  if (result == -EFBIG && size_limit_of(thread) != RLIM_INFINITY) syscall(SYS_tkill, thread, SIGXFSZ);
}

void FileCalls::serve(Transfer transfer) {
  transfers_.push_back(std::move(transfer));
  if (transfers_.size() == 1) carry_on();
}

void FileCalls::carry_on() {
  const auto& [call, descriptor, offset, flags, done, is_split, kept] = transfers_.front();
  const int64_t size = std::min(Channel::kLargestPiece, call.size() - done);
  if (call.is_read()) {
    if (!call.is_alive()) return end(-EINTR);  // so a reader that was killed in the queue takes nothing
    if (!offset && size < call.size() && !is_split && !kept) return read_whole();
    return read({.verb = kept ? FileCall::Verb::TakePiece : FileCall::Verb::Read,
                 .descriptor = descriptor,
                 .offset = offset ? *offset + done : -1},
                size);
  }
  copier_.fetch(call, done, size, [=, this](int64_t, std::string& bytes) {
    const Transfer& first = transfers_.front();
    write({.descriptor = first.descriptor,
           .offset = first.offset.value_or(-1),
           .flags = first.flags,
           .bytes = std::move(bytes)},
          size);
  });
}

void FileCalls::read_whole() {
  Transfer& first = transfers_.front();
  origin_.ask(first.call.thread(),
              {.verb = FileCall::Verb::ReadWhole,
               .descriptor = first.descriptor,
               .size = static_cast<uint64_t>(first.call.size())},
              [this, &first](const FileAnswer& got) {
                first.is_split = got.result == -ENOMEM;
                if (got.result >= 0) first.kept = got.result;
                first.is_split || first.kept ? carry_on() : end(got.result);
              });
}

void FileCalls::read(FileCall made, int64_t size) {
  Transfer& first = transfers_.front();
  const auto count = [=, this, &first](int64_t result) {
    first.done += std::clamp<int64_t>(result, 0, size);
    result < size || first.done == first.call.size() ? end(first.done != 0 ? first.done : result)
                                                     : carry_on();
  };
  made.size = size;
  origin_.ask(first.call.thread(), std::move(made), [=, this, &first](const FileAnswer& got) {
    if (got.result <= 0) return count(got.result);
    copier_.store(first.call, first.done, got.bytes,
                  [count, &first, taken = got.result](int64_t stored, const std::string&) {
                    if (stored < taken && !first.offset && !first.kept) first.kept = first.done + taken;
                    count(stored);
                  });
  });
}

void FileCalls::write(FileCall made, int64_t size) {
  Transfer& first = transfers_.front();
  const bool is_last = std::ssize(made.bytes) != size || first.done + size == first.call.size();
  const bool collects = !is_last && !first.is_split;
  made.verb = collects ? FileCall::Verb::Collect : FileCall::Verb::Write;
  made.size = first.is_split ? 0 : first.done;
  if (collects) made.offset = first.call.size();
  if (first.is_split && first.offset) made.offset += first.done;
  origin_.ask(first.call.thread(), std::move(made), [=, this, &first](const FileAnswer& got) {
    if (collects && got.result == -ENOMEM && first.done == 0) {
      first.is_split = true;
      return carry_on();
    }
    if (is_last || got.result < (collects ? 0 : size)) {
      if (first.is_split && first.done != 0) return end(first.done + std::max<int64_t>(got.result, 0));
      return end(got.result == 0 && size != 0 ? -EFAULT : got.result);
    }
    first.done += size;
    carry_on();
  });
}

void FileCalls::end(int64_t result) {
  // What did not fit the caller's memory is left for the next read. A killed caller's read stands, since the
  // seek would go back over what others have read meanwhile.
  if (Transfer& first = transfers_.front(); first.kept > first.done && !is_killed(first.call)) {
    const int64_t back = first.done - std::exchange(first.kept, std::nullopt).value_or(0);
    return void(origin_.ask(
        0, {.verb = FileCall::Verb::Seek, .descriptor = first.descriptor, .offset = back, .flags = SEEK_CUR},
        [=, this](const FileAnswer&) { end(result); }));
  }
  const HeldCall call = std::move(transfers_.front().call);
  transfers_.pop_front();
  if (!transfers_.empty()) carry_on();
  if (call.is_alive()) signal_if_too_large(call.thread(), result);
  call.answer(result);  // which may start another
}

}  // namespace keyspan::spread
