#include "pages/hot/heat.h"

#include <algorithm>

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMaxEntries = 64;
constexpr size_t kMaxNodes = 32;
constexpr uint32_t kHotRate = 50;      // conflicts a second
constexpr uint32_t kReportedRate = 4;  // a page that was handed on once or twice is not news

// Credit is counted in remote executions.
constexpr int64_t kCopy = 2;
constexpr int64_t kMiss = 4;
constexpr int64_t kMove = 8;
constexpr int64_t kToPin = 32;
constexpr int64_t kMostCredit = 256;

// Time costs one remote execution this often. So pinning takes over 60 conflicts a second, and lasts down
// to 30.
constexpr Duration kTickUnpinned = 4ms;
constexpr Duration kTickPinned = 10ms;

constexpr Duration kShortestRest = 250ms;
constexpr Duration kRestAfterFetches = 2s;  // from the second failure on
constexpr Duration kLongestRest = 16s;
constexpr Duration kSuccess = 1s;  // a pin that lasted this long was no mistake

int64_t second_of(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
}

}  // namespace

uint32_t Heat::Entry::rate(int64_t now) const {
  if (now == second) return std::max(current, previous);
  return now == second + 1 ? current : 0;
}

void Heat::Entry::count(NodeId node, WallTime now) {
  if (second != second_of(now)) {
    previous = rate(second_of(now));
    if (previous == 0) nodes.clear();
    current = 0;
    second = second_of(now);
  }
  ++current;
  std::erase(nodes, node);
  if (nodes.size() == kMaxNodes) nodes.erase(nodes.begin());
  nodes.push_back(node);
}

bool Heat::Entry::would_miss(const Origin& from, bool stores) {
  const bool absent = holders.insert(from.incarnation).second;
  if (!stores || holders.size() == 1) return absent;
  holders = {from.incarnation};
  return true;
}

void Heat::Entry::pin(WallTime now) {
  pinned = true;
  since = charged_at = now;
  credit = kToPin;
  served = 0;
}

void Heat::Entry::charge_fetch(int64_t amount, WallTime now) {
  --served;
  charge(amount, now);
}

void Heat::Entry::charge(int64_t amount, WallTime now) {
  // The clock may have jumped back, or be another head's.
  since = std::min(since, now);
  charged_at = std::min(charged_at, now);
  const Duration tick = pinned ? kTickPinned : kTickUnpinned;
  const int64_t ticks = (now - charged_at) / tick;
  const bool ran_out = ticks >= credit;
  const WallTime ended = ran_out ? charged_at + credit * tick : now;
  charged_at += ticks * tick;
  credit = std::clamp(std::max<int64_t>(credit - ticks, 0) - amount, int64_t{0}, kMostCredit);
  if (!pinned || (credit > 0 && !ran_out)) return;

  KS_PROBE("pages: a page is unpinned");
  const Duration least = served < 0 && rest > Duration::zero() ? kRestAfterFetches : kShortestRest;
  rest = ended - since >= kSuccess ? Duration::zero() : std::clamp(2 * rest, least, kLongestRest);
  pinned = false;
  since = ended;
  credit = 0;
  holders.clear();
}

Heat::Entry* Heat::find(SegmentId segment, PageIndex page) {
  auto entry =
      std::ranges::find_if(entries_, [&](const Entry& e) { return e.segment == segment && e.page == page; });
  return entry == entries_.end() ? nullptr : &*entry;
}

Heat::Entry& Heat::get(SegmentId segment, PageIndex page, WallTime now) {
  if (Entry* entry = find(segment, page)) return *entry;
  if (entries_.size() == kMaxEntries) {
    entries_.erase(
        std::ranges::min_element(entries_, {}, [&](const Entry& e) { return e.rate(second_of(now)); }));
  }
  return entries_.emplace_back(Entry{segment, page});
}

void Heat::count_conflict(SegmentId segment, PageIndex page, NodeId node, unsigned weight, WallTime now) {
  Entry& entry = get(segment, page, now);
  entry.count(node, now);
  if (entry.pinned || weight == 0) return;
  entry.charge(-kMiss * weight, now);
  if (now < entry.since + entry.rest || entry.credit < kToPin) return;
  KS_PROBE("pages: a page is pinned");
  entry.pin(now);
}

bool Heat::count_remote_exec(SegmentId segment, PageIndex page, const Origin& from, bool stored,
                             WallTime now) {
  Entry* entry = find(segment, page);
  if (entry == nullptr || !entry->pinned) return false;
  const bool miss = entry->would_miss(from, stored);
  if (miss) entry->count(from.node, now);
  ++entry->served;
  entry->charge(miss ? 1 - kMiss : 1, now);
  return miss;
}

void Heat::count_copies(const ExtentId& extent, const PageSet& pages, const Origin& from, WallTime now) {
  for (Entry& entry : entries_) {
    if (!entry.pinned || !entry.is_in(extent) || !pages.has(place_of(entry.page))) continue;
    // Between two nodes no writers queue, so a page that is copied may as well move.
    if (entry.nodes.size() <= 2) entry.charge(kMove, now);
    if (!entry.would_miss(from, false)) entry.charge_fetch(kCopy, now);
  }
}

// Bursts that overlap keep a page pinned, so that each can finish its critical section there.
void Heat::count_burst(const ExtentId& extent, const PageSet& pages, const Origin& from, WallTime now) {
  for (Entry& entry : entries_) {
    if (!entry.pinned || !entry.is_in(extent) || !pages.has(place_of(entry.page))) continue;
    if (std::exchange(entry.last_burst, from.incarnation) == from.incarnation) entry.charge(kMiss, now);
  }
}

void Heat::count_moves(const ExtentId& extent, const PageSet& pages, WallTime now) {
  for (Entry& entry : entries_) {
    if (!entry.pinned || !entry.is_in(extent) || !pages.has(place_of(entry.page))) continue;
    entry.charge_fetch(kMove, now);
  }
}

void Heat::forget(SegmentId segment) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.segment == segment; });
}

PageSet Heat::hot_pages(const ExtentId& extent, WallTime now) const {
  PageSet pages;
  for (const Entry& entry : entries_) {
    if (entry.is_in(extent) && (entry.pinned || entry.rate(second_of(now)) >= kHotRate))
      pages |= PageSet::of(place_of(entry.page));
  }
  return pages;
}

PageSet Heat::pinned_pages(const ExtentId& extent, WallTime now) {
  PageSet pages;
  for (Entry& entry : entries_) {
    if (!entry.pinned || !entry.is_in(extent)) continue;
    entry.charge(0, now);
    if (entry.pinned) pages |= PageSet::of(place_of(entry.page));
  }
  return pages;
}

void Heat::add_to(Report& report, WallTime now) const {
  for (const Entry& entry : entries_) {
    const uint32_t rate = entry.rate(second_of(now));
    if (rate >= kReportedRate)
      report.hot.push_back({entry.segment, entry.page, rate, entry.nodes, entry.pinned});
  }
}

}  // namespace keyspan::pages
