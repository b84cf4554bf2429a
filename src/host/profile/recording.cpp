#include "profile/recording.h"

#include <absl/hash/hash.h>

#include "os/proc.h"
#include "pages/memory.h"

namespace keyspan::profile {
namespace {

constexpr int64_t kPageSize = pages::kPageSize;

// What is held while recording, and what is sent.
constexpr size_t kMostHeld = 32768;
constexpr size_t kUsualTallies = 512;
constexpr size_t kMostTallies = 2048;
constexpr size_t kMostRewrites = 512;
constexpr size_t kMostTouches = 512;
constexpr size_t kMostSamples = 96;

// Such a page's samples are kept apart from the rest of its segment's.
constexpr uint64_t kFaultsOfHotPage = 8;

// Between the sampling times of a thread, for each thread on the node.
constexpr Duration kSamplePeriod = 4ms;

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

bool can_sleep(Cause cause) {
  return cause == Cause::Take || cause == Cause::Zero || cause == Cause::Lock || cause == Cause::Receive ||
         cause == Cause::Send;
}

std::optional<Duration> processor_time_of(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) return std::nullopt;
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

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

void fold_tallies(Window& window, size_t aim) {
  const auto group_of = [](const Tally& tally) {
    return std::tuple(tally.cause, tally.object, tally.reason);
  };
  size_t all = 0;
  size_t groups = 0;
  for (Process& process : window) {
    std::vector<Tally>& tallies = process.tallies;
    std::ranges::sort(tallies, {},
                      [&](const Tally& tally) { return std::pair(group_of(tally), -tally.seconds); });
    all += tallies.size();
    for (size_t i = 0; i < tallies.size(); ++i)
      groups += i == 0 || group_of(tallies[i]) != group_of(tallies[i - 1]) ? 1 : 0;
  }
  if (all <= aim) return;
  const size_t most_in_group = std::max<size_t>(1, aim / groups);
  for (Process& process : window) {
    std::vector<Tally> kept;
    size_t in_group = 0;
    for (Tally& tally : process.tallies) {
      in_group = !kept.empty() && group_of(kept.back()) == group_of(tally) ? in_group + 1 : 1;
      if (in_group <= most_in_group) {
        kept.push_back(std::move(tally));
        continue;
      }
      Tally& sum = kept.back();
      sum.count += tally.count;
      sum.seconds += tally.seconds;
      sum.asleep += tally.asleep;
      sum.stalled.resize(std::max(sum.stalled.size(), tally.stalled.size()));
      std::ranges::transform(tally.stalled, sum.stalled, sum.stalled.begin(), std::plus());
    }
    process.tallies = std::move(kept);
  }
}

std::string command_of(pid_t host_pid) {
  std::string name = os::read_proc(host_pid, "comm");
  if (name.ends_with('\n')) name.pop_back();
  return name;
}

void Recording::add(const programs::Wait& wait, Time now, Duration cost) {
  const bool is_visible = asker_ == 0 || wait.uid == asker_;
  if (wait.cause == Cause::Save) last_releasers_[wait.space] = is_visible ? wait.pid : Rewrite::kUnknown;
  if (!is_visible) return;
  const Time since = wait.cause == Cause::None ? now : std::max(wait.since, start_);
  Watched& watched = watch(wait, since, now);
  if (since == now) return;
  const double seconds = in_seconds(now - since);
  watched.process.waiting.at(static_cast<size_t>(wait.cause)) += seconds;
  const Time woken = can_sleep(wait.cause) ? std::max(since, now - cost) : since;
  spread(watched.waited, since, now);
  spread(watched.process.stalled, woken, now);

  const bool is_fault = wait.cause == Cause::Page;
  const std::tuple key(wait.cause, wait.object, is_fault ? static_cast<int64_t>(wait.code) : wait.which,
                       wait.need, wait.obstacle);
  if (tallies_ == kMostHeld && !watched.tallies.contains(key)) return;
  const auto [entry, is_new] =
      watched.tallies.try_emplace(key, Tally{wait.cause, wait.object, wait.which, wait.which});
  tallies_ += is_new ? 1 : 0;
  Tally& tally = entry->second;
  tally.least = std::min(tally.least, wait.which);
  tally.most = std::max(tally.most, wait.which);
  tally.count += wait.since >= start_ && !wait.continues ? 1 : 0;
  tally.seconds += seconds;
  tally.asleep += in_seconds(woken - since);
  spread(tally.stalled, woken, now);
  tally.reason = {wait.need, wait.obstacle};
  if (is_fault) tally.code = wait.code;
  if (wait.saved_by != programs::SavedBy::Nothing) count_rewrite(watched, wait, seconds);

  const int64_t page = is_fault && count_fault(wait, seconds) ? wait.which / kPageSize : -1;
  // A handler can cost much more than its own waits, so it is named even if no sampling time falls in those.
  const double sampled = sampled_seconds(wait.tid, since, now);
  if (sampled > 0 || (is_new && wait.cause == Cause::Handler))
    sample(watched, wait, page, sampled > 0 ? sampled : seconds);
}

// The last slice also has whatever comes after the window's planned end.
void Recording::spread(Timeline& line, Time since, Time now) const {
  while (since < now) {
    const int64_t slice = std::min<int64_t>((since - start_) / slice_, kSlices - 1);
    const Time end = slice == kSlices - 1 ? now : std::min(now, start_ + slice_ * (slice + 1));
    line.resize(kSlices);
    line[slice] += (end - start_) / 1us - (since - start_) / 1us;
    since = end;
  }
}

void Recording::time_threads(Watched& watched) const {
  Process& process = watched.process;
  process.first = std::numeric_limits<double>::max();
  for (const auto& [tid, seen] : watched.threads) {
    process.seconds += in_seconds(seen.second - seen.first);
    process.first = std::min(process.first, in_seconds(seen.first - start_));
    process.last = std::max(process.last, in_seconds(seen.second - start_));
    spread(process.own, seen.first, seen.second);
  }
  for (size_t i = 0; i < std::min(process.own.size(), watched.waited.size()); ++i)
    process.own[i] -= std::min(process.own[i], watched.waited[i]);
  if (std::ranges::count(process.own, 0) == kSlices) process.own.clear();
  if (const std::optional<Duration> used = processor_time_of(watched.host_pid); used && watched.processor)
    process.processor = in_seconds(*used - *watched.processor);
}

Recording::Watched& Recording::watch(const programs::Wait& wait, Time since, Time now) {
  const auto [entry, is_new] = processes_.try_emplace(wait.pid);
  Watched& watched = entry->second;
  if (is_new) {
    watched.process = {wait.pid, wait.uid, command_of(wait.host_pid), directory_.space_name(wait.space)};
    watched.host_pid = wait.host_pid;
    watched.processor = processor_time_of(wait.host_pid);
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
    watched.samples[{wait.cause, wait.object, page, Reason{wait.need, wait.obstacle}, std::move(*stack)}] +=
        seconds;
}

Window Recording::finish() && {
  for (const auto& [key, page] : pages_) {
    for (const auto& [place, touch] : page.touches)
      processes_.at(place.first).process.touches.push_back(touch);
  }
  Window window;
  for (auto& [pid, watched] : processes_) {
    time_threads(watched);
    Process& process = window.emplace_back(std::move(watched.process));
    for (auto& [key, tally] : watched.tallies) process.tallies.push_back(std::move(tally));
    for (const auto& [key, seconds] : watched.samples) {
      const auto& [cause, object, page, reason, stack] = key;
      process.samples.push_back({cause, object, page, stack, seconds, reason});
    }
    for (const auto& [key, seconds] : watched.rewrites)
      process.rewrites.push_back({key.first, key.second, seconds});
    process.modules = std::move(watched.code.modules);
  }
  fold_tallies(window, kUsualTallies);
  keep_longest(window, &Process::tallies, kMostTallies);
  keep_longest(window, &Process::rewrites, kMostRewrites);
  keep_longest(window, &Process::touches, kMostTouches);
  keep_longest(window, &Process::samples, kMostSamples);
  for (Process& process : window) {
    if (!process.samples.empty()) continue;
    // Only a sample shows that the asker may know where the process has its code.
    process.modules.clear();
    for (Tally& tally : process.tallies) tally.code = 0;
  }
  return window;
}

}  // namespace keyspan::profile
