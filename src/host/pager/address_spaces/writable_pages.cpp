#include "pager/address_spaces/writable_pages.h"

namespace keyspan::pager {
namespace {

using pages::kExtentPages;
using pages::PageRange;
using pages::SegmentId;

constexpr PageRange kAllPages{0, UINT64_MAX};

// Visits each extent in which `range` holds some of the pages.
void for_each_extent(const RangeSet& pages, PageRange range, absl::FunctionRef<void(uint64_t)> visit) {
  for (auto page = pages.next(range.first); page && *page < range.end();
       page = pages.next((*page / kExtentPages + 1) * kExtentPages))
    visit(*page / kExtentPages);
}

}  // namespace

absl::InlinedVector<Space*, 4> WriterIndex::near(SegmentId segment, pages::PageIndex page) const {
  const auto found = spaces_.find({segment, page / kExtentPages});
  if (found == spaces_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

WritablePages::~WritablePages() {
  erase_segments([](SegmentId) { return true; });
}

void WritablePages::insert(SegmentId segment, PageRange range) {
  RangeSet& pages = pages_[segment];
  pages.insert(range);
  for_each_extent(pages, range, [&](uint64_t extent) { index_.spaces_[{segment, extent}].insert(space_); });
}

void WritablePages::inherit(const WritablePages& parent) {
  pages_ = parent.pages_;
  for (const auto& entry : pages_) {
    for_each_extent(entry.second, kAllPages,
                    [&](uint64_t extent) { index_.spaces_[{entry.first, extent}].insert(space_); });
  }
}

PageRange WritablePages::erase(SegmentId segment, PageRange range) {
  const auto found = pages_.find(segment);
  if (found == pages_.end()) return {};
  RangeSet& pages = found->second;
  absl::InlinedVector<uint64_t, 2> extents;
  for_each_extent(pages, range, [&](uint64_t extent) { extents.push_back(extent); });
  range = pages.erase(range);
  for (const uint64_t extent : extents) {
    if (pages.next(extent * kExtentPages).value_or(UINT64_MAX) / kExtentPages == extent) continue;
    const auto writers = index_.spaces_.find({segment, extent});
    writers->second.erase(space_);
    if (writers->second.empty()) index_.spaces_.erase(writers);
  }
  return range;
}

PageRange WritablePages::hull(SegmentId segment, PageRange range) const {
  const auto found = pages_.find(segment);
  return found == pages_.end() ? PageRange() : found->second.hull(range);
}

void WritablePages::erase_segments(absl::FunctionRef<bool(SegmentId)> is_gone) {
  absl::erase_if(pages_, [&](const auto& entry) {
    if (!is_gone(entry.first)) return false;
    erase(entry.first, kAllPages);
    return true;
  });
}

}  // namespace keyspan::pager
