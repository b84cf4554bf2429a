#include "pages/writeback/private_runs.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

// Bounds the probes' cost, and allows for a sweep at 200 MB a second.
constexpr Duration kPeriodPerExtent = 5ms;
constexpr unsigned kProbeStride = 97;  // odd, so that it comes to every place

}  // namespace

// The run may go on in a neighbouring extent.
bool PrivateRuns::is_long(const Holding& holding, unsigned first, unsigned end) const {
  const auto is_open = [&](uint64_t index, unsigned from) {
    const Holding* beside = holdings_.find({holding.id.segment, index});
    return beside != nullptr && beside->open.covers(PageSet::span(from, from + kShortest));
  };
  return end - first >= kShortest ||
         (first == 0 && is_open(holding.id.index - 1, kExtentPages - kShortest)) ||
         (end == kExtentPages && is_open(holding.id.index + 1, 0));
}

PageSet PrivateRuns::keep(Holding& holding, const PageSet& pages, unsigned times, Time now) {
  if (!is_lazy(holding.id.segment)) return {};
  // A page that is still written takes the finished ones back with it. The quiet watch then sorts them out.
  if (now < sharing_.patience_ended_at(holding.id) + 3 * options_.quiet) return {};
  const PageSet rewritten = sharing_.rewritten(holding.id, pages, times);
  PageSet kept = rewritten & holding.kept;
  (rewritten | holding.kept).for_each_run([&](unsigned first, unsigned end) {
    if (is_long(holding, first, end)) kept |= PageSet::span(first, end) & rewritten;
  });
  // A slab may be swept in bands, with a release after each. A record by itself is too small for a band.
  if (const PageSet band = rewritten - kept; band.count() >= kShortest) {
    sharing_.rewritten(holding.id, PageSet::all(), times).for_each_run([&](unsigned first, unsigned end) {
      if (end - first >= kShortest) kept |= PageSet::span(first, end) & band;
    });
  }
  if (kept.none()) return kept;
  KS_PROBE("pages: a private run is kept");
  holding.kept |= kept;
  const auto [watched, added] = watched_.try_emplace(holding.id, Watched{.due = now + options_.quiet});
  if (added) schedule_.emplace(watched->second.due, holding.id);
  // A second write may be a result that follows the clearing of its place, long before.
  if (added && sharing_.rewritten(holding.id, kept, Sharing::kPrivateAfter).any())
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
  return std::max(
      {options_.quiet, watched.patience, kPeriodPerExtent * static_cast<int64_t>(watched_.size())});
}

unsigned PrivateRuns::choose_probe(const Holding& holding, Watched& watched) {
  PageSet unchanged;
  for (unsigned place = 0; place < kExtentPages; place += kShortest) {
    if (!holding.kept.has(place)) continue;
    const uint64_t sum = hash_of(memory_.peek(holding.id.segment, holding.id.range(place, place + 1)));
    if (std::exchange(watched.sums[place / kShortest], sum) == sum) unchanged |= PageSet::of(place);
  }
  watched.acquitted &= unchanged;
  if (const unsigned suspect = (unchanged - watched.acquitted).next(0); suspect < kExtentPages) {
    watched.acquitted |= PageSet::of(suspect);
    return suspect;
  }
  do {
    watched.walk = (watched.walk + kProbeStride) % kExtentPages;
  } while (!holding.kept.has(watched.walk));
  return watched.walk;
}

bool PrivateRuns::check(const Holding& holding, Time now) {
  Watched& watched = watched_.at(holding.id);
  schedule_.erase({watched.due, holding.id});
  if (!watched.probed_at) {
    watched.probe = choose_probe(holding, watched);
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
