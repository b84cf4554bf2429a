#include "profile/profiler.h"

namespace keyspan::profile {

Profiler::Profiler(os::EventLoop& loop, programs::Server& server, pager::Pager& pager,
                   std::function<std::string(sysv::KeySpaceId)> space_name)
    : loop_(loop),
      server_(server),
      pager_(pager),
      directory_{std::bind_front(&programs::Server::host_thread, &server), std::move(space_name)},
      stacks_(loop.clock()) {}

bool Profiler::record(uint32_t asker, Duration length, Done done) {
  const auto asker_of = [](const Open& open) { return open.recording.asker(); };
  if (std::ranges::count(open_, asker, asker_of) >= kMostPerUser) return false;
  const Time now = loop_.clock().now();
  look_at_locks(now);
  length = std::min(length, kLongestWindow);
  open_.push_back({{asker, now, length, directory_, stacks_}, now + length, std::move(done)});
  add_threads(open_.back().recording, now);
  observe(true);
  return true;
}

void Profiler::observe(bool on) {
  if (std::exchange(observing_, on) == on) return;
  programs::WaitObserver* const observer = on ? this : nullptr;
  server_.observe_waits(observer);
  pager_.observe_waits(observer);
  on ? loop_.add(*this) : loop_.remove(*this);
}

void Profiler::add_threads(Recording& recording, Time now) {
  const auto add = [&](const programs::Wait& wait) { recording.add(wait, now); };
  server_.visit_threads(add);
  pager_.visit_threads(add);
}

// The agent is not told when a futex wait begins or ends. Only the time between two looks that find a thread
// in the same sleep counts, so it overlaps no other wait.
void Profiler::look_at_locks(Time now) {
  constexpr Duration kShortestRest = 20ms;
  constexpr int kRestForWork = 20;
  const auto before = std::exchange(sleeps_, {});
  pager_.visit_sleepers([&](programs::Wait wait, uint64_t number) {
    const std::pair thread(wait.host_pid, wait.tid);
    const auto last = before.find(thread);
    const bool is_same = last != before.end() && last->second.number == number;
    sleeps_[thread] = {number, !is_same && observing_};
    if (!is_same) return;
    wait.since = last_look_;
    wait.continues = !last->second.is_new;
    for (Open& open : open_) open.recording.add(wait, now);
  });
  last_look_ = now;
  next_look_ =
      now + std::clamp<Duration>((loop_.clock().now() - now) * kRestForWork, kShortestRest, kLongestWindow);
}

void Profiler::on_wait_end(const programs::Wait& wait) {
  const Time now = loop_.clock().now();
  if (wait.cause == Cause::Take || wait.cause == Cause::Post || wait.cause == Cause::Send ||
      wait.cause == Cause::Receive)
    call_cost_.learn(now - wait.since);
  for (Open& open : open_) open.recording.add(wait, now, call_cost_.of(now - wait.since));
}

bool Profiler::poll() {
  const Time now = loop_.clock().now();
  const auto due = std::ranges::find_if(open_, [&](const Open& open) { return open.end <= now; });
  if (due != open_.end() || now >= next_look_) look_at_locks(now);
  if (due == open_.end()) return false;
  Open ended = std::move(*due);
  open_.erase(due);
  observe(!open_.empty());
  add_threads(ended.recording, now);
  stacks_.tidy();
  ended.done(std::move(ended.recording).finish());
  return true;
}

Time Profiler::prepare_to_sleep() {
  Time next = next_look_;
  for (const Open& open : open_) next = std::min(next, open.end);
  return next;
}

}  // namespace keyspan::profile
