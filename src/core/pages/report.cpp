#include "pages/report.h"

#include <algorithm>
#include <tuple>

namespace keyspan::pages {
namespace {

constexpr size_t kMaxLostRanges = 1000;
constexpr size_t kMaxHotPages = 20;

void merge_lost(std::vector<LostPages>& whole, std::vector<LostPages> all) {
  all.insert(all.end(), whole.begin(), whole.end());
  std::ranges::sort(all, {}, [](const LostPages& lost) { return std::pair(lost.segment, lost.range.first); });
  whole.clear();
  for (const LostPages& next : all) {
    LostPages* last = whole.empty() ? nullptr : &whole.back();
    if (last != nullptr && last->segment == next.segment && last->writer == next.writer &&
        last->range.end() == next.range.first) {
      last->range.count += next.range.count;
    } else if (whole.size() < kMaxLostRanges) {
      whole.push_back(next);
    }
  }
}

}  // namespace

void merge(Report& whole, const Report& part) {
  whole.saved_pages += part.saved_pages;
  whole.resident_pages += part.resident_pages;
  whole.lost_pages += part.lost_pages;
  whole.lost_shards += part.lost_shards;
  whole.cleared_shards += part.cleared_shards;
  whole.silent_shards += part.silent_shards;
  if (!part.lost.empty()) merge_lost(whole.lost, part.lost);
  whole.hot.insert(whole.hot.end(), part.hot.begin(), part.hot.end());
  std::ranges::sort(whole.hot, {}, [](const HotPage& hot) {
    return std::tuple(-int64_t{hot.conflicts_per_second}, hot.segment, hot.page);
  });
  if (whole.hot.size() > kMaxHotPages) whole.hot.resize(kMaxHotPages);
}

}  // namespace keyspan::pages
