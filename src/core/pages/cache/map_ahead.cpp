#include "pages/cache/map_ahead.h"

#include "base/probe.h"

namespace keyspan::pages {

// A late page is left for the grant that brings it in time. If it is here now, another node needs it first.
void MapAhead::on_fault(const Fault& fault, bool may_write) {
  const Trail& trail = working_sets_.trail(fault.thread);
  if (!trail.is_relied_on(fault)) return;
  const auto [begun, added] = begun_.try_emplace({fault.thread, fault.segment}, Begun{fault, may_write});
  if (!added) return;
  for (const auto& [extent, part] : trail.trusted().parts()) {
    Holding* holding = extent.segment == fault.segment ? holdings_.find(extent) : nullptr;
    if (holding != nullptr) map(begun->second, *holding, part.used - trail.late().in(extent).used);
  }
}

void MapAhead::on_grant(Holding& holding, const PageSet& pages) {
  for (const auto& [key, begun] : begun_) {
    if (key.second == holding.id.segment) map(begun, holding, pages);
  }
}

void MapAhead::leave(uint32_t process, SegmentId segment) {
  std::erase_if(begun_, [&](const auto& entry) {
    return entry.second.fault.process == process && entry.second.fault.segment == segment;
  });
}

void MapAhead::map(const Begun& begun, Holding& holding, const PageSet& among) {
  Trail& trail = working_sets_.trail(begun.fault.thread);
  const Footprint::Part trusted = trail.trusted().in(holding.id);
  const Footprint::Part used = trail.used().in(holding.id);
  const PageSet written =
      begun.may_write ? (trusted.written & holding.writable) - used.written - holding.kept : PageSet();
  const PageSet read = (trusted.used & holding.held) - trusted.written - used.used;
  for (const auto& [all, access] : {std::pair(written, Access::Write), {read, Access::Read}}) {
    const PageSet pages = all & among;
    if (pages.none()) continue;
    KS_PROBE("pages: a forecast is mapped ahead");
    use_(holding, begun.fault, pages, access);
    for (const PageRange range : holding.id.ranges(pages, 0)) memory_.map_ahead(begun.fault, range, access);
  }
}

}  // namespace keyspan::pages
