#include "profile/recording.h"

#include <absl/hash/hash.h>

#include "os/proc.h"
#include "pages/memory.h"

namespace keyspan::profile {
namespace {

constexpr int64_t kPageSize = pages::kPageSize;

// What is held while recording, and what is sent.
constexpr size_t kMostHeld = 32768;
constexpr size_t kMostTallies = 512;
constexpr size_t kMostTouches = 512;
constexpr size_t kMostSamples = 96;

// Such a page's samples are kept apart from the rest of its segment's.
constexpr uint64_t kFaultsOfHotPage = 8;

// Between the sampling times of a thread, for each thread on the node.
constexpr Duration kSamplePeriod = 4ms;

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

template <class Entry>
void keep_longest(Window& window, std::vector<Entry> Process::* list, size_t most) {
  std::vector<double> times;
  for (const Process& process : window) {
    for (const Entry& entry : process.*list) times.push_back(entry.seconds);
  }
  if (times.size() <= most) return;
  std::ranges::nth_element(times, times.begin() + static_cast<long>(most) - 1, std::greater());
  size_t ties = std::count(times.begin(), times.begin() + static_cast<long>(most), times[most - 1]);
  for (Process& process : window) {
    std::erase_if(process.*list, [&, least = times[most - 1]](const Entry& entry) {
      if (entry.seconds != least || ties == 0) return entry.seconds <= least;
      --ties;
      return false;
    });
  }
}

}  // namespace

std::string command_of(pid_t host_pid) {
  std::string name = os::read_proc(host_pid, "comm");
  if (name.ends_with('\n')) name.pop_back();
  return name;
}

void Recording::add(const programs::Wait& wait, Time now) {
  const bool is_visible = asker_ == 0 || wait.uid == asker_;
  if (wait.cause == Cause::Save) last_releasers_[wait.space] = is_visible ? wait.pid : Rewrite::kUnknown;
  if (!is_visible) return;
  const Time since = wait.cause == Cause::None ? now : std::max(wait.since, start_);
  Watched& watched = watch(wait, since, now);
  if (since == now) return;
  const double seconds = in_seconds(now - since);
  watched.process.waiting.at(static_cast<size_t>(wait.cause)) += seconds;

  const bool is_fault = wait.cause == Cause::Page;
  const std::tuple key(wait.cause, wait.object, is_fault ? 0 : wait.which);
  if (tallies_ == kMostHeld && !watched.tallies.contains(key)) return;
  const auto [entry, is_new] =
      watched.tallies.try_emplace(key, Tally{wait.cause, wait.object, wait.which, wait.which});
  tallies_ += is_new ? 1 : 0;
  Tally& tally = entry->second;
  tally.least = std::min(tally.least, wait.which);
  tally.most = std::max(tally.most, wait.which);
  tally.count += wait.since >= start_ && !wait.continues ? 1 : 0;
  tally.seconds += seconds;
  if (wait.saved_by != programs::SavedBy::Nothing) count_rewrite(watched, wait, seconds);

  const int64_t page = is_fault && count_fault(wait, seconds) ? wait.which / kPageSize : -1;
  if (const double sampled = sampled_seconds(wait.tid, since, now); sampled > 0)
    sample(watched, wait, page, sampled);
}

Recording::Watched& Recording::watch(const programs::Wait& wait, Time since, Time now) {
  const auto [entry, is_new] = processes_.try_emplace(wait.pid);
  Watched& watched = entry->second;
  if (is_new) {
    watched.process = {wait.pid, wait.uid, command_of(wait.host_pid), directory_.space_name(wait.space)};
  }
  const auto [thread, is_new_thread] = watched.threads.try_emplace(wait.tid, since, now);
  threads_ += is_new_thread ? 1 : 0;
  thread->second.second = now;
  return watched;
}

void Recording::count_rewrite(Watched& watched, const programs::Wait& wait, double seconds) {
  const int32_t releaser = last_releasers_.try_emplace(wait.space, Rewrite::kUnknown).first->second;
  const std::pair key(wait.object,
                      wait.saved_by == programs::SavedBy::Release ? releaser : Rewrite::kNoRelease);
  if (watched.rewrites.contains(key) || ++rewrites_ <= kMostHeld) watched.rewrites[key] += seconds;
}

// Returns whether the page is hot. Its first fault leaves no touch, so a scan costs one counter for each
// page.
bool Recording::count_fault(const programs::Wait& wait, double seconds) {
  const std::pair key(wait.object, wait.which / kPageSize);
  if (pages_.size() == kMostHeld && !pages_.contains(key)) {
    absl::erase_if(pages_, [&](const auto& entry) {
      if (entry.second.faults >= kFaultsOfHotPage) return false;
      touches_ -= entry.second.touches.size();
      return true;
    });
    if (pages_.size() > kMostHeld / 2) {
      pages_.clear();
      touches_ = 0;
    }
  }
  Page& page = pages_[key];
  if (++page.faults == 1) return false;
  const std::pair place(wait.pid, wait.which);
  if (touches_ < kMostHeld || page.touches.contains(place)) {
    const auto [entry, is_new] = page.touches.try_emplace(place, Touch{wait.object, wait.which});
    touches_ += is_new ? 1 : 0;
    ++entry->second.count;
    entry->second.writes += wait.may_write ? 1 : 0;
    entry->second.seconds += seconds;
  }
  return page.faults >= kFaultsOfHotPage;
}

// Each thread has sampling times of its own, evenly spaced. A wait stands for all those that it spans.
double Recording::sampled_seconds(int32_t tid, Time since, Time now) const {
  const Duration period = std::min(kSamplePeriod * static_cast<int64_t>(threads_), kLongestWindow);
  const Duration phase(absl::HashOf(tid, start_.time_since_epoch().count()) % period.count());
  return in_seconds(((now - start_ + phase) / period - (since - start_ + phase) / period) * period);
}

void Recording::sample(Watched& watched, const programs::Wait& wait, int64_t page, double seconds) {
  const pid_t thread = directory_.host_thread(wait.tid);
  if (std::optional<Stack> stack = stacks_.read(wait, thread, asker_, watched.code))
    watched.samples[{wait.cause, wait.object, page, std::move(*stack)}] += seconds;
}

Window Recording::finish() && {
  for (const auto& [key, page] : pages_) {
    for (const auto& [place, touch] : page.touches)
      processes_.at(place.first).process.touches.push_back(touch);
  }
  Window window;
  for (auto& [pid, watched] : processes_) {
    Process& process = window.emplace_back(std::move(watched.process));
    for (const auto& [tid, seen] : watched.threads) process.seconds += in_seconds(seen.second - seen.first);
    for (const auto& [key, tally] : watched.tallies) process.tallies.push_back(tally);
    for (const auto& [key, seconds] : watched.samples) {
      const auto& [cause, object, page, stack] = key;
      process.samples.push_back({cause, object, page, stack, seconds});
    }
    for (const auto& [key, seconds] : watched.rewrites)
      process.rewrites.push_back({key.first, key.second, seconds});
    process.modules = std::move(watched.code.modules);
  }
  keep_longest(window, &Process::tallies, kMostTallies);
  keep_longest(window, &Process::rewrites, kMostTallies);
  keep_longest(window, &Process::touches, kMostTouches);
  keep_longest(window, &Process::samples, kMostSamples);
  for (Process& process : window) {
    if (process.samples.empty()) process.modules.clear();
  }
  return window;
}

}  // namespace keyspan::profile
