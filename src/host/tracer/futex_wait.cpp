#include "tracer/futex_wait.h"

#include <algorithm>

#include "abi/own_area.h"
#include "os/ptrace.h"
#include "shim/locks/futexes.h"
#include "tracer/process.h"

namespace keyspan::tracer {

std::optional<FutexWait> FutexWait::of(pid_t thread, const programs::SystemCall& call) {
  const uint64_t word = call.arguments[0];
  const std::vector<Mapping> all = mappings_of(thread);
  const auto attachment = std::ranges::find_if(all, [&](const Mapping& part) { return part.holds(word); });
  if (attachment == all.end() || !attachment->is_segment()) return std::nullopt;
  const uint64_t offset = word - attachment->start + attachment->offset;
  const auto view = std::ranges::find_if(all, [&](const Mapping& part) {
    return part.file == attachment->file && is_in_own_area(part.start) && part.readable && !part.writable &&
           part.holds(part.start + offset - part.offset);
  });
  if (!attachment->writable || view == all.end()) return FutexWait(call, word, attachment->writable);
  return FutexWait(call, view->start + offset - view->offset, false);
}

programs::SystemCall FutexWait::next_call() const {
  programs::SystemCall next = call_;
  auto& [word, operation, expected, timeout, unused, bits] = next.arguments;
  word = static_cast<long>(word_);
  // As a deadline, a length of time that has gone by is in the past.
  if (timed_out_ && static_cast<int>(operation) == FUTEX_WAIT) {
    operation = FUTEX_WAIT_BITSET;
    bits = FUTEX_BITSET_MATCH_ANY;
  }
  return next;
}

std::optional<long> FutexWait::finish(pid_t thread, long result) {
  if (result == -EFAULT && ++tries_ < shim::kTriesOnView) {
    const std::optional<FutexWait> fresh = of(thread, call_);  // the view may have been another attachment's
    word_ = fresh ? fresh->word_ : call_.arguments[0];
    return std::nullopt;
  }
  if (timed_out_) {
    if (os::is_restart(result)) return std::nullopt;  // in the filter, before it compared the word
    return result == 0 || result == -EAGAIN ? 0 : -ETIMEDOUT;
  }
  if (result != -ETIMEDOUT) return result;
  // Another node's wake-up may still be on its way. If the page has left, an expired wait fetches it.
  timed_out_ = true;
  uint32_t value = 0;
  if (!peek(thread, word_, &value, sizeof(value))) return std::nullopt;
  return value == static_cast<uint32_t>(call_.arguments[2]) ? result : 0;
}

}  // namespace keyspan::tracer
