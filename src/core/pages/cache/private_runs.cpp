#include "pages/cache/private_runs.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

// Bounds the probes' cost, and allows for a sweep at 200 MB a second.
constexpr Duration kPeriodPerExtent = 5ms;
constexpr Duration kStrictPeriodPerExtent = 1250us;
constexpr unsigned kProbeStride = 97;

}  // namespace

// How many open pages of another extent lie in the run of rewritten ones that holds `place`.
unsigned PrivateRuns::open_around(const ExtentId& extent, unsigned place, unsigned times) const {
  const Holding* holding = holdings_.find(extent);
  if (holding == nullptr) return 0;
  const PageSet rewritten = sharing_.rewritten(extent, PageSet::all(), times);
  return rewritten.has(place) ? (rewritten.run_around(place) & holding->open).count() : 0;
}

// Only a run's unsaved pages count towards its length. So a slab may be swept in bands or rows, with a
// release after each, but records that lie side by side and are released one at a time make no run.
PageSet PrivateRuns::keep(Holding& holding, const PageSet& pages, unsigned times, const PageSet& rows,
                          Time now) {
  const auto [segment, index] = holding.id;
  PageSet kept = sharing_.rewritten(holding.id, pages & rows, times);
  sharing_.rewritten(holding.id, PageSet::all(), times).for_each_run([&](unsigned first, unsigned end) {
    const PageSet run = PageSet::span(first, end);
    if ((run & pages).none()) return;
    unsigned length = (run & (pages | holding.kept)).count();
    if (length < kShortest && first == 0)
      length += open_around({segment, index - 1}, kExtentPages - 1, times);
    if (length < kShortest && end == kExtentPages) length += open_around({segment, index + 1}, 0, times);
    if (length >= kShortest) kept |= run & pages;
  });
  if (kept.none()) return kept;
  KS_PROBE("pages: a private run is kept");
  holding.kept |= kept;
  const auto [watched, added] = watched_.try_emplace(holding.id, Watched{.due = now + options_.quiet});
  if (added) schedule_.emplace(watched->second.due, holding.id);
  // A second write may be a result that follows the clearing of its place, long before.
  if (added && !options_.strict_saves && sharing_.rewritten(holding.id, kept, Sharing::kPrivateAfter).any())
    watched->second.patience = sharing_.patience(holding.id);
  return kept;
}

bool PrivateRuns::is_probe(const Holding& holding, unsigned place) const {
  return watched_.at(holding.id).probe == place;
}

void PrivateRuns::on_write(const Holding& holding, Time now) {
  Watched& watched = watched_.at(holding.id);
  if (!watched.probed_at) return;
  watched.slowest = std::max(watched.slowest, now - *std::exchange(watched.probed_at, {}));
  watched.patience = std::min(watched.patience, std::max(4 * watched.slowest, watched.patience / 4 * 3));
  sharing_.on_rewritten(holding.id, holding.kept);
}

void PrivateRuns::gave_up(const Holding& holding) {
  const auto found = watched_.find(holding.id);
  if (found == watched_.end()) return;
  if (!holding.kept.has(found->second.probe)) found->second.probed_at.reset();
  if (holding.kept.any()) return;
  schedule_.erase({found->second.due, holding.id});
  watched_.erase(found);
}

Duration PrivateRuns::period(const Watched& watched) const {
  const Duration each = options_.strict_saves ? kStrictPeriodPerExtent : kPeriodPerExtent;
  return std::max({options_.quiet, watched.patience, each * static_cast<int64_t>(watched_.size())});
}

bool PrivateRuns::check(const Holding& holding, Time now) {
  Watched& watched = watched_.at(holding.id);
  schedule_.erase({watched.due, holding.id});
  if (!watched.probed_at) {
    const unsigned next = holding.kept.next((watched.probe + kProbeStride) % kExtentPages);
    watched.probe = next < kExtentPages ? next : holding.kept.next(0);
    if (holdings_.protect(holding, watched.probe)) watched.probed_at = now;
  }
  // The period may have grown since the probe was set.
  const Time end = watched.probed_at.value_or(now) + period(watched);
  const bool stopped = end <= now;
  if (stopped) {
    KS_PROBE("pages: a private run is no longer rewritten");
    sharing_.on_patience_ended(holding.id, period(watched), now);
  }
  watched.due = stopped ? now + options_.quiet : end;
  schedule_.emplace(watched.due, holding.id);
  return stopped;
}

}  // namespace keyspan::pages
