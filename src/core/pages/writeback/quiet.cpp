#include "pages/writeback/quiet.h"

namespace keyspan::pages {
namespace {

// Stores a checksum of each page, by its place in the extent. Returns those whose sums have changed.
PageSet update_sums(Memory& memory, const ExtentId& extent, const PageSet& pages,
                    std::vector<uint64_t>& sums) {
  sums.resize(kExtentPages);
  PageSet changed;
  pages.for_each_run([&](unsigned first, unsigned end) {
    const char* contents = memory.peek(extent.segment, extent.range(first, end)).data();
    for (unsigned page = first; page < end; ++page, contents += kPageSize) {
      const uint64_t sum = hash_of({contents, kPageSize});
      if (std::exchange(sums[page], sum) != sum) changed |= PageSet::of(page);
    }
  });
  return changed;
}

}  // namespace

void QuietWatch::watch(const ExtentId& extent, Time now) {
  if (watched_.try_emplace(extent, Watched{now + period_}).second) schedule_.emplace(now + period_, extent);
}

void QuietWatch::gave_up(const Holding& holding) {
  auto found = watched_.find(holding.id);
  if (found == watched_.end()) return;
  found->second.summed &= holding.open;
  found->second.spared &= holding.writable;
  if (holding.writable != holding.kept()) return;
  schedule_.erase({found->second.due, holding.id});
  watched_.erase(found);
}

QuietWatch::Verdict QuietWatch::check(const Holding& holding, const PageSet& exempt, Time now) {
  Watched& watched = watched_.at(holding.id);
  schedule_.erase({watched.due, holding.id});
  watched.due = now + period_;
  schedule_.emplace(watched.due, holding.id);

  const PageSet unused = holding.writable - holding.open;
  watched.spared = (unused & holding.foreseen) - watched.spared;
  Verdict verdict{unused - watched.spared};
  const PageSet pages = holding.open - holding.kept() - exempt;
  const PageSet changed = update_sums(memory_, holding.id, pages, watched.sums) & watched.summed;
  verdict.quiet |= (pages & watched.summed) - changed;
  watched.summed = pages | (watched.summed & exempt);
  // One change may be the first write to a page that was mapped ahead.
  verdict.rewritten = changed & std::exchange(watched.changed, changed);
  return verdict;
}

}  // namespace keyspan::pages
