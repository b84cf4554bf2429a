#include "pager/range_set.h"

namespace keyspan::pager {

using pages::PageIndex;
using pages::PageRange;

void RangeSet::insert(PageRange range) {
  if (range.count == 0) return;
  PageIndex first = range.first;
  PageIndex end = range.end();
  for (auto run = runs_.lower_bound(first); run != runs_.end() && run->second <= end;
       run = runs_.erase(run)) {
    first = std::min(first, run->second);
    end = std::max(end, run->first);
  }
  runs_[end] = first;
}

PageRange RangeSet::erase(PageRange range) {
  auto run = runs_.upper_bound(range.first);
  if (range.count == 0 || run == runs_.end() || run->second >= range.end()) return {};
  const PageIndex first = run->second;
  PageIndex end = first;
  for (; run != runs_.end() && run->second < range.end(); run = runs_.erase(run)) end = run->first;
  if (first < range.first) runs_[range.first] = first;
  if (end > range.end()) runs_[end] = range.end();
  return overlap(range, {first, end - first});
}

PageRange RangeSet::hull(PageRange range) const {
  auto run = runs_.upper_bound(range.first);
  if (run == runs_.end()) return {};
  const PageIndex first = run->second;
  PageIndex end = first;
  for (; run != runs_.end() && run->second < range.end(); ++run) end = run->first;
  return overlap(range, {first, end - first});
}

std::optional<PageIndex> RangeSet::next(PageIndex page) const {
  const auto run = runs_.upper_bound(page);
  if (run == runs_.end()) return std::nullopt;
  return std::max(page, run->second);
}

}  // namespace keyspan::pager
