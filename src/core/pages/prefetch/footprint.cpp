#include "pages/prefetch/footprint.h"

namespace keyspan::pages {

uint64_t Footprint::count() const {
  uint64_t total = 0;
  for (const auto& [extent, part] : parts_) total += part.used.count();
  return total;
}

Footprint::Part Footprint::in(const ExtentId& extent) const {
  const auto found = parts_.find(extent);
  return found == parts_.end() ? Part() : found->second;
}

Footprint Footprint::written() const {
  Footprint writes;
  for (const auto& [extent, part] : parts_) writes.add(extent, part.written, Access::Write);
  return writes;
}

Footprint Footprint::in_lazy_segments() const {
  Footprint lazy;
  for (const auto& entry : parts_) {
    if (is_lazy(entry.first.segment)) lazy.parts_.insert(lazy.parts_.end(), entry);
  }
  return lazy;
}

uint64_t Footprint::run_length(SegmentId segment, PageIndex first, Access access) const {
  for (PageIndex page = first;;) {
    const unsigned end = in(ExtentId::of(segment, page)).with(access).run_end(place_of(page));
    page += end - place_of(page);
    if (end < kExtentPages) return page - first;
  }
}

void Footprint::add(const ExtentId& extent, const PageSet& pages, Access access) {
  if (pages.none()) return;
  Part& part = parts_[extent];
  part.used |= pages;
  if (access == Access::Write) part.written |= pages;
}

void Footprint::add(SegmentId segment, PageRange range, Access access) {
  for (PageIndex page = range.first; page < range.end(); page += kExtentPages - place_of(page)) {
    const ExtentId extent = ExtentId::of(segment, page);
    add(extent, extent.clip(range), access);
  }
}

Footprint& Footprint::operator|=(const Footprint& other) {
  for (const auto& [extent, part] : other.parts_) {
    add(extent, part.used, Access::Read);
    add(extent, part.written, Access::Write);
  }
  return *this;
}

Footprint Footprint::operator&(const Footprint& other) const {
  Footprint common;
  for (const auto& [extent, part] : parts_) {
    const Part theirs = other.in(extent);
    common.add(extent, part.used & theirs.used, Access::Read);
    common.add(extent, part.written & theirs.written, Access::Write);
  }
  return common;
}

Footprint Footprint::operator-(const Footprint& other) const {
  Footprint rest;
  for (const auto& [extent, part] : parts_) {
    const PageSet theirs = other.in(extent).used;
    rest.add(extent, part.used - theirs, Access::Read);
    rest.add(extent, part.written - theirs, Access::Write);
  }
  return rest;
}

}  // namespace keyspan::pages
