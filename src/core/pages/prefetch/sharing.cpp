#include "pages/prefetch/sharing.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr uint8_t kVersionsToPush = 2;
constexpr uint8_t kMostWrites = 4;
constexpr uint8_t kMostMistakes = 7;
constexpr unsigned kMostToDropOnAHunch = 128;  // more are dearer to fetch again than to recall
constexpr unsigned kMostToRideOnAGrant = 16;

}  // namespace

const Sharing::Extent& Sharing::in(const ExtentId& extent) const {
  static const Extent unknown;
  const auto found = extents_.find(extent);
  return found == extents_.end() ? unknown : found->second;
}

void Sharing::on_grant(const Grant& grant) {
  const bool writes = grant.access == Access::Write;
  if (!writes && !extents_.contains(grant.extent)) return;
  Extent& extent = extents_[grant.extent];
  const Provenance& past = grant.provenance;
  (grant.fresh - past.unchanged).for_each([&](unsigned place) {
    uint8_t& versions = extent.pages[place].versions;
    versions = past.next.has(place) ? std::min<uint8_t>(versions + 1, kVersionsToPush) : 0;
  });
  extent.pushed = grant.pushed ? extent.pushed | grant.pages : extent.pushed - grant.pages;
  extent.refetched -= grant.pages;
  if (!writes) extent.refetched |= past.unchanged & extent.let_go;
  extent.let_go -= grant.pages;
  if (!writes) return;

  extent.alone = (extent.alone | grant.pages) - past.shared;
  extent.foreign = (extent.foreign - grant.pages) | past.foreign;
  (past.foreign & extent.migratory).for_each([&](unsigned place) {
    Dropping& dropping = extent.pages[place].after(Access::Write);
    if (dropping.mistakes == 0) dropping.after = 0;
  });
}

void Sharing::on_use(const ExtentId& id, const PageSet& pages, Access access) {
  const auto found = extents_.find(id);
  if (found == extents_.end()) return;
  Extent& extent = found->second;
  extent.used |= pages;
  if (access == Access::Write) extent.migratory |= pages & extent.foreign;
  if (access == Access::Read) {
    (pages & extent.refetched).for_each([&](unsigned place) {
      KS_PROBE("pages: a page was dropped too soon");
      Dropping& dropping = extent.pages[place].after(extent.pages[place].last_use);
      dropping.after = kStays;
      dropping.doubt = (1U << dropping.mistakes) - 1;
      dropping.mistakes = std::min<uint8_t>(dropping.mistakes + 1, kMostMistakes);
    });
  }
  extent.refetched -= pages;
  pages.for_each([&](unsigned place) { extent.pages[place].last_use = access; });
}

// The recall shows how long after its use the page could have gone, unless it is being written: two nodes
// then use it at once.
void Sharing::on_recall(const ExtentId& id, const PageSet& dropped, const PageSet& writable,
                        const WorkingSets& working_sets) {
  if (dropped.none()) return;
  Extent& extent = extents_[id];
  extent.moving |= dropped;
  const PageSet idle = (dropped - writable) & extent.used;
  if (idle.none()) return;
  const bool few = dropped.count() <= kMostToDropOnAHunch;
  std::array<PageSet, WorkingSets::kAges> within;
  for (unsigned age = 0; age < within.size(); ++age) within[age] = working_sets.used_lately(id, age + 1);
  idle.for_each([&](unsigned place) {
    Page& page = extent.pages[place];
    Dropping& dropping = page.after(page.last_use);
    if (dropping.doubt > 0) return void(--dropping.doubt);
    const auto age = std::ranges::find_if(within, [&](const PageSet& pages) { return pages.has(place); });
    if (age != within.end()) {
      dropping.after = std::min<uint8_t>(dropping.after, age - within.begin());
    } else if (extent.migratory.has(place) || (page.versions > 0 && few)) {
      dropping.after = 0;
    }
  });
}

void Sharing::on_let_go(const ExtentId& id, const PageSet& pages) {
  Extent& extent = extents_[id];
  extent.moving |= pages;
  extent.let_go |= pages;
}

PageSet Sharing::on_return(const Return& returned, bool recalled) {
  const auto found = extents_.find(returned.extent);
  if (found == extents_.end()) return {};
  Extent& extent = found->second;
  on_rewritten(returned.extent, returned.changed & extent.alone);
  // A page that was long private, and has been looked at once, is soon private again.
  (returned.changed - extent.alone).for_each([&](unsigned place) {
    uint8_t& writes = extent.pages[place].writes;
    writes = writes == kMostWrites ? kPrivateAfter : 1;
  });
  if (!recalled) extent.migratory -= returned.rights - returned.changed;
  extent.foreign -= returned.rights;

  PageSet consumed;
  returned.dropped.for_each([&](unsigned place) {
    uint8_t& versions = extent.pages[place].versions;
    if (!extent.used.has(place)) versions = 0;
    if (versions == kVersionsToPush) consumed |= PageSet::of(place);
  });
  extent.used -= returned.dropped;
  return consumed;
}

void Sharing::on_rewritten(const ExtentId& id, const PageSet& pages) {
  if (pages.none()) return;
  Extent& extent = extents_[id];
  extent.alone |= pages;
  extent.moving -= pages;
  pages.for_each([&](unsigned place) {
    uint8_t& writes = extent.pages[place].writes;
    writes = std::min<uint8_t>(writes + 1, kMostWrites);
  });
}

PageSet Sharing::unshared(const ExtentId& id) const {
  const Extent& extent = in(id);
  return extent.alone - (extent.moving & extent.migratory);
}

PageSet Sharing::rewritten(const ExtentId& id, const PageSet& pages, unsigned times) const {
  const Extent& extent = in(id);
  return (pages & extent.alone).where([&](unsigned place) { return extent.pages[place].writes >= times; });
}

PageSet Sharing::due_to_go(const ExtentId& id, const PageSet& pages, unsigned age) const {
  const Extent& extent = in(id);
  const PageSet shared = pages - rewritten(id, pages, kPrivateAfter);
  return (shared & extent.used).where([&](unsigned place) { return extent.pages[place].now().after == age; });
}

// Under a lock, one handover is evidence enough. The next write needs a grant anyway, and a few pages ride on
// that for far less than a recall costs. So those go on the evidence of any page of their segment.
PageSet Sharing::on_unlock(const ExtentId& id, const Footprint::Part& used) {
  const Extent& extent = in(id);
  PageSet handed = used.written & extent.foreign;
  if (handed.any()) handed_under_locks_.insert(id.segment);
  if (handed_under_locks_.contains(id.segment) && used.written.count() <= kMostToRideOnAGrant)
    handed |= used.written - rewritten(id, used.written, kPrivateAfter);
  return due_to_go(id, used.used, 0) |
         handed.where([&](unsigned place) { return extent.pages[place].now().mistakes == 0; });
}

void Sharing::forget(SegmentId segment) {
  handed_under_locks_.erase(segment);
  extents_.erase(extents_.lower_bound({segment, 0}), extents_.upper_bound({segment, UINT64_MAX}));
}

}  // namespace keyspan::pages
