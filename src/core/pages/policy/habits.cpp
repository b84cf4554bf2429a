#include "pages/policy/habits.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/probe.h"

namespace keyspan::pages {
namespace {

// A longer run is dearer to fetch again than to recall.
constexpr uint64_t kLongestTile = 64;

// A run that had to be fetched may have come from another writer, or only from the node's own last spell.
// Keeping one in this many finds out: if nobody recalls it, it is never fetched again.
constexpr uint64_t kKeepOneIn = 16;

// A habit waits once for each run, so many short ones are better off with a strided scan.
constexpr uint64_t kMostShortRuns = 16;
constexpr uint64_t kShortRun = 48;

// A run is measured page by page for this long past its expected end, and then to within a sixteenth.
constexpr uint64_t kMeasuredExactly = 32;
constexpr uint64_t kPrecision = 16;

}  // namespace

// Runs of equal size differ by a page if they are not aligned.
bool Habits::Habit::steady() const {
  const auto [shorter, longer] = std::minmax(last, before);
  return !rough && shorter != 0 && longer - shorter <= 1 + shorter / kPrecision;
}

// A run that ended well before it was expected to has not been measured closely.
bool Habits::Run::is_rough() const { return mapped > length + 1 + length / kPrecision; }

// A thread may read a little ahead of its writing, or read a whole tile first.
bool Habits::Run::reaches(const Fault& fault) const {
  const uint64_t offset = fault.page - first;  // huge for an earlier page
  if (offset >= kLongest) return false;
  if (fault.access == Access::Write) return offset <= mapped;
  return offset < std::max(habit.most(), length == 0 ? kLongestTile : mapped + kShortest);
}

// A page asked for writing is lost if the node dies, so that takes a steady habit, or two pages in a row.
std::optional<Habits::Guess> Habits::Run::guess(const Fault& fault) const {
  const uint64_t expected = habit.most();
  if (expected == 0) return std::nullopt;
  const uint64_t offset = fault.page - first;
  const bool writes = fault.access == Access::Write;
  const bool sweeps = writes ? length >= 2 || habit.steady() : length >= kShortest && offset <= mapped;
  if (writes && !sweeps) return Guess{{fault.page, 1}, Access::Write};
  const Access access = sweeps ? Access::Write : Access::Read;
  if (offset < expected) return Guess{{fault.page, expected - offset}, access};
  if (!sweeps) return std::nullopt;
  const uint64_t more = std::max({kShortest, expected / 8, 2 * (offset - expected)});
  return Guess{{fault.page, std::min({more, offset, kLongest - offset})}, access};
}

// Of a steady habit only the end is in doubt. Otherwise each stop is twice as far in as the one before.
uint64_t Habits::Run::stop_after(uint64_t offset) const {
  const uint64_t next = offset + 1;
  const uint64_t near_end = habit.least() - std::min<uint64_t>(habit.least(), 2);
  if (next < near_end && habit.steady()) return near_end;
  if (next < near_end && offset > 0) return std::min(std::max(2 * next, kShortest) - 1, near_end);
  return next + (next - std::min(next, habit.most() + kMeasuredExactly)) / kPrecision;
}

std::optional<Habits::Guess> Habits::follow(const Fault& fault, bool held, Time now) {
  const auto [entry, added] = runs_.try_emplace({fault.thread, fault.segment});
  Run& run = entry->second;
  const bool new_spell = added || run.released || now - run.at >= pause_;
  if (new_spell || !run.reaches(fault)) {
    const uint64_t least = run.earlier + 1 < kMostShortRuns ? kShortest : kShortRun;
    if (new_spell || (run.lesson() >= least && run.mapped < kLongest)) {
      run = {.habit = {run.lesson(), run.habit.last, run.is_rough() || run.follows_rough},
             .first = fault.page,
             .earlier = new_spell ? 0 : run.earlier + 1,
             .fetched = !held,
             .follows_rough = run.is_rough()};
    } else {
      run.broken = true;
    }
  }
  run.at = now;
  if (run.broken) return std::nullopt;
  if (fault.access == Access::Write) run.length = std::max(run.length, fault.page - run.first + 1);
  return run.guess(fault);
}

PageIndex Habits::resume(const Fault& fault, Time now) {
  constexpr PageIndex kNoStop = std::numeric_limits<PageIndex>::max();
  auto found = runs_.find({fault.thread, fault.segment});
  if (found == runs_.end()) return kNoStop;
  Run& run = found->second;
  run.at = now;
  if (fault.access == Access::Read || run.broken || !run.reaches(fault)) return kNoStop;
  const uint64_t stop = run.stop_after(fault.page - run.first);
  run.mapped = std::max(run.mapped, stop);
  return run.first + stop;
}

std::vector<SegmentRange> Habits::release(uint32_t thread) {
  std::vector<SegmentRange> moving;
  for (auto entry = runs_.lower_bound({thread, 0}); entry != runs_.end() && entry->first.first == thread;
       ++entry) {
    Run& run = entry->second;
    if (std::exchange(run.released, true) || !run.fetched || run.earlier != 0) continue;
    if (run.lesson() == 0 || run.length > kLongestTile || ++fetched_tiles_ % kKeepOneIn == 0) continue;
    KS_PROBE("pages: a run is passed on with no copy kept");
    moving.push_back({entry->first.second, {run.first, run.length}});
  }
  return moving;
}

void Habits::forget_segment(SegmentId segment) {
  std::erase_if(runs_, [&](const auto& entry) { return entry.first.second == segment; });
}

void Habits::forget_thread(uint32_t thread) {
  runs_.erase(runs_.lower_bound({thread, 0}),
              runs_.upper_bound({thread, std::numeric_limits<SegmentId>::max()}));
}

}  // namespace keyspan::pages
