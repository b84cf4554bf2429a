#include "pages/heat.h"

#include <algorithm>

namespace keyspan::pages {
namespace {

constexpr size_t kMaxEntries = 16;
constexpr size_t kMaxNodes = 32;
constexpr uint32_t kHotRate = 50;      // conflicts a second
constexpr uint32_t kReportedRate = 4;  // a page that was handed on once or twice is not news

int64_t second_of(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
}

}  // namespace

uint32_t Heat::Entry::rate(int64_t now) const {
  if (now == second) return std::max(current, previous);
  return now == second + 1 ? current : 0;
}

void Heat::count_conflict(SegmentId segment, PageIndex page, NodeId node, WallTime now) {
  const int64_t second = second_of(now);
  auto entry =
      std::ranges::find_if(entries_, [&](const Entry& e) { return e.segment == segment && e.page == page; });
  if (entry == entries_.end()) {
    if (entries_.size() == kMaxEntries) {
      entries_.erase(std::ranges::min_element(entries_, {}, [&](const Entry& e) { return e.rate(second); }));
    }
    entry = entries_.insert(entries_.end(), {segment, page, second});
  }
  if (entry->second != second) {
    entry->previous = entry->rate(second);
    if (entry->previous == 0) entry->nodes.clear();
    entry->current = 0;
    entry->second = second;
  }
  ++entry->current;
  std::erase(entry->nodes, node);
  if (entry->nodes.size() == kMaxNodes) entry->nodes.erase(entry->nodes.begin());
  entry->nodes.push_back(node);
}

void Heat::forget(SegmentId segment) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.segment == segment; });
}

PageSet Heat::hot_pages(const ExtentId& extent, WallTime now) const {
  PageSet pages;
  for (const Entry& entry : entries_) {
    if (ExtentId::of(entry.segment, entry.page) == extent && entry.rate(second_of(now)) >= kHotRate) {
      pages |= PageSet::of(place_of(entry.page));
    }
  }
  return pages;
}

void Heat::add_to(Report& report, WallTime now) const {
  for (const Entry& entry : entries_) {
    const uint32_t rate = entry.rate(second_of(now));
    if (rate >= kReportedRate) report.hot.push_back({entry.segment, entry.page, rate, entry.nodes});
  }
}

}  // namespace keyspan::pages
