#include "tracer/state_readers.h"

#include <poll.h>

#include <utility>

namespace keyspan::tracer {
namespace {

using Clock = std::chrono::steady_clock;

// For a caller that is stopped on its way.
constexpr std::chrono::seconds kLongestHold{1};

}  // namespace

void StateReaders::hold(pid_t reader) { readers_.push_back({reader, Clock::now() + kLongestHold}); }

bool StateReaders::must_wait(Reader& reader) const {
  if (Clock::now() >= reader.limit) return false;
  if (!reader.awaited) {
    if (pollfd reports{listener_, POLLIN}; poll(&reports, 1, 0) > 0) return true;
    reader.awaited.emplace();
    for (const auto& [thread, tracee] : tracees_) reader.awaited->push_back(thread);
  }
  std::erase_if(*reader.awaited, [&](pid_t thread) {
    const auto found = tracees_.find(thread);
    return found == tracees_.end() || !found->second.is_starting_call();
  });
  return !reader.awaited->empty();
}

void StateReaders::release() {
  for (Reader& reader : std::exchange(readers_, {})) {
    if (must_wait(reader)) {
      readers_.push_back(std::move(reader));
    } else if (const auto found = tracees_.find(reader.thread); found != tracees_.end()) {
      found->second.resume();
    }
  }
}

}  // namespace keyspan::tracer
