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
  open_.push_back(
      {{asker, now, directory_, stacks_}, now + std::min(length, kLongestWindow), std::move(done)});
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

void Profiler::on_wait_end(const programs::Wait& wait) {
  const Time now = loop_.clock().now();
  for (Open& open : open_) open.recording.add(wait, now);
}

bool Profiler::poll() {
  const Time now = loop_.clock().now();
  const auto due = std::ranges::find_if(open_, [&](const Open& open) { return open.end <= now; });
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
  Time next = kNever;
  for (const Open& open : open_) next = std::min(next, open.end);
  return next;
}

}  // namespace keyspan::profile
