#include "pages/report.h"

#include <algorithm>
#include <tuple>

#include "pages/layout.h"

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
  whole.later_losses += part.later_losses;
  whole.recovered.insert(whole.recovered.end(), part.recovered.begin(), part.recovered.end());
  if (!part.saved_copy.empty()) whole.saved_copy = part.saved_copy;
  for (const auto& [segment, pages] : part.lost_of) whole.lost_of[segment] += pages;
  for (const auto& [segment, end] : part.found) whole.found[segment] = std::max(whole.found[segment], end);
  whole.answers.insert(part.answers.begin(), part.answers.end());
  whole.clocks.insert(part.clocks.begin(), part.clocks.end());
  whole.rebirths.insert(part.rebirths.begin(), part.rebirths.end());
  for (const auto& [writer, traces] : part.traces) {
    Traces& all = whole.traces[writer];
    all = {std::min(all.lost_from, traces.lost_from), std::max(all.effects_until, traces.effects_until),
           all.lost_elsewhere || traces.lost_elsewhere};
  }
  if (!part.lost.empty()) merge_lost(whole.lost, part.lost);
  whole.hot.insert(whole.hot.end(), part.hot.begin(), part.hot.end());
  std::ranges::sort(whole.hot, {}, [](const HotPage& hot) {
    return std::tuple(-int64_t{hot.conflicts_per_second}, hot.segment, hot.page);
  });
  if (whole.hot.size() > kMaxHotPages) whole.hot.resize(kMaxHotPages);
}

void add_pages_of_lost_shards(Report& report, const Settings& settings, const SegmentInfo& segment) {
  const auto refuses = [&](const auto& entry) {
    return segment.born < entry.second.lost_at && !entry.second.cleared.contains(segment.id);
  };
  const uint64_t shards = std::ranges::count_if(report.rebirths, refuses);
  if (shards == 0) return;
  const uint64_t pages = page_count(segment);
  const uint64_t lap = uint64_t{settings.page_shards} * kExtentPages;
  Report part;
  for (PageIndex page = 0; page < pages; page += kExtentPages) {
    const bool is_listed = report.lost.size() + part.lost.size() < kMaxLostRanges;
    // A whole lap has one extent at each shard, and a segment may have millions of laps.
    if (!is_listed && page % lap == 0) {
      const uint64_t laps = (pages - page) / lap;
      part.lost_pages += laps * shards * kExtentPages;
      page += laps * lap;
    }
    const auto shard = report.rebirths.find(shard_of(settings, ExtentId::of(segment.id, page)));
    if (shard == report.rebirths.end() || !refuses(*shard)) continue;
    const PageRange range{page, std::min<uint64_t>(kExtentPages, pages - page)};
    part.lost_pages += range.count;
    if (is_listed && range.count > 0) part.lost.push_back({segment.id, range});
  }
  if (part.lost_pages > 0) part.lost_of[segment.id] = part.lost_pages;
  merge(report, part);
}

}  // namespace keyspan::pages
