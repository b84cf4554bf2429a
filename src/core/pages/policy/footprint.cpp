#include "pages/policy/footprint.h"

namespace keyspan::pages {
namespace {

constexpr size_t kFewestRows = 16;
constexpr int64_t kSlack = 2;  // pages, by which rounding can vary a stride

}  // namespace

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

Footprint Footprint::rows() const {
  std::vector<SegmentRange> runs;
  for (const auto& [extent, part] : parts_) {
    part.used.for_each_run([&](unsigned first, unsigned end) {
      const PageRange range = extent.range(first, end);
      if (!runs.empty() && runs.back().segment == extent.segment && runs.back().range.end() == range.first) {
        runs.back().range.count += range.count;
      } else {
        runs.push_back({extent.segment, range});
      }
    });
  }
  const auto stride = [&](size_t run) {
    return static_cast<int64_t>(runs[run].range.first - runs[run - 1].range.first);
  };
  Footprint rows;
  for (size_t first = 0; first + kFewestRows <= runs.size();) {
    size_t end = first + 1;
    while (end < runs.size() && runs[end].segment == runs[first].segment &&
           std::abs(stride(end) - stride(first + 1)) <= kSlack)
      ++end;
    for (size_t run = first; end - first >= kFewestRows && run < end; ++run)
      rows.add(runs[run].segment, runs[run].range, Access::Write);
    first = std::max(first + 1, end - 1);
  }
  return rows;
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
