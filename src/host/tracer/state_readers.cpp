#include "tracer/state_readers.h"

#include <poll.h>

#include <algorithm>

#include "os/proc.h"
#include "os/thread_ids.h"
#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

using Clock = std::chrono::steady_clock;

// Reports come in order, so by then the earlier ones are in, even if more keep coming.
constexpr std::chrono::milliseconds kLongestHold{100};

// The state is near the start of either file.
constexpr size_t kHead = 256;

void show_running(pid_t reader, const StateRead& read) {
  std::string text(std::min(read.size, kHead), '\0');
  if (!peek(reader, read.buffer, text.data(), text.size())) return;
  const auto put = [&](size_t place, std::string_view state) {
    poke(reader, read.buffer + place, state.data(), state.size());
  };
  if (const size_t line = text.find("\nState:\tS (sleeping)"); line != text.npos)
    return put(line, "\nState:\tR (running) ");
  const size_t name_end = text.rfind(')');
  if (name_end != text.npos && text.compare(name_end, 4, ") S ") == 0) put(name_end, ") R ");
}

}  // namespace

void StateReaders::note_passage(pid_t thread) {
  if (const auto found = tracees_.find(thread); found != tracees_.end())
    found->second.set_last_passage(++passages_);
}

void StateReaders::hold(pid_t reader, StateRead read) {
  readers_.push_back({reader, read, Clock::now() + kLongestHold});
}

bool StateReaders::has_passed_since(const Reader& reader, uint64_t passage) const {
  if (passages_ == passage) return false;
  const auto subject =
      tracees_.find(os::ThreadIds(os::open_proc(reader.thread, "ns/pid")).find(reader.read.subject));
  return subject != tracees_.end() && subject->second.last_passage() > passage;
}

void StateReaders::release() {
  if (readers_.empty()) return;
  pollfd reports{listener_, POLLIN};
  const bool more = poll(&reports, 1, 0) > 0;
  std::erase_if(readers_, [&](const Reader& reader) {
    if (more && Clock::now() < reader.limit) return false;
    const auto found = tracees_.find(reader.thread);
    if (found == tracees_.end()) return true;
    if (has_passed_since(reader, found->second.last_passage())) show_running(reader.thread, reader.read);
    found->second.resume();
    return true;
  });
}

}  // namespace keyspan::tracer
