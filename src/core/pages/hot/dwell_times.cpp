#include "pages/hot/dwell_times.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

constexpr Duration kMemory = 2s;          // older misses are forgotten
constexpr Duration kLongestToRun = 20ms;  // a resumed thread may have been stopped
constexpr Duration kPoll = 100us;

}  // namespace

void DwellTimes::missed(const Fault& fault, Time now) {
  auto is_old = [&](const Miss& miss) { return now - miss.at > kMemory; };
  if (now >= next_sweep_) {
    absl::erase_if(threads_, [&](const auto& entry) { return is_old(entry.second.misses.back()); });
    next_sweep_ = now + kMemory;
  }
  Thread& thread = threads_[fault.thread];
  auto& misses = thread.misses;
  misses.erase(misses.begin(), std::ranges::find_if_not(misses, is_old));
  const std::pair page(fault.segment, fault.page);
  auto earlier = std::ranges::find(misses, page, &Miss::page);
  thread.waiting = true;
  thread.insisting = earlier != misses.end();
  if (thread.insisting || misses.size() == kRecent) misses.erase(thread.insisting ? earlier : misses.begin());
  misses.push_back({page, now});
}

void DwellTimes::answered(const Fault& fault, Time now) {
  auto found = threads_.find(fault.thread);
  if (found == threads_.end() || found->second.misses.back().page != std::pair(fault.segment, fault.page))
    return;
  found->second.waiting = false;
  found->second.misses.back().at = now;
}

void DwellTimes::forget(uint32_t thread) {
  threads_.erase(thread);
  passes_.forget(thread);
}

void DwellTimes::keep(const ExtentId& extent, const PageSet& pages, Time until, Time now) {
  std::erase_if(kept_, [&](const Kept& kept) { return kept.until <= now; });
  kept_.push_back({extent, pages, until});
}

DwellTimes::Verdict DwellTimes::against_recall(const ExtentId& extent, const PageSet& pages, Time now) {
  Verdict verdict = judge(extent, pages, window_, now);
  const auto add = [&](const PageSet& kept, Time until) {
    if (until <= now || (kept & pages).none()) return;
    verdict.kept |= kept & pages;
    verdict.retry = std::min(verdict.retry, until);
  };
  for (const Kept& kept : kept_) {
    if (kept.extent == extent) add(kept.pages, kept.until);
  }
  passes_.for_each_kept(extent, now, add);
  return verdict;
}

DwellTimes::Verdict DwellTimes::judge(const ExtentId& extent, const PageSet& pages, Duration window,
                                      Time now) {
  Verdict verdict;
  for (auto& [id, thread] : threads_) {
    for (const Miss& miss : thread.misses) {
      const auto [segment, page] = miss.page;
      if (ExtentId::of(segment, page) != extent || !pages.has(place_of(page))) continue;
      const Time until = kept_until(id, thread, miss, window, now);
      if (until <= now) continue;
      verdict.kept |= PageSet::of(place_of(page));
      verdict.retry = std::min(verdict.retry, until);
    }
  }
  return verdict;
}

Time DwellTimes::kept_until(uint32_t id, Thread& thread, const Miss& miss, Duration window, Time now) {
  const Miss& latest = thread.misses.back();
  if (thread.waiting && &miss == &latest) return now;
  if (miss.at + window > now || !thread.insisting) return miss.at + window;
  if (thread.waiting) {
    if (miss.page > latest.page || now >= latest.at + kLongest) return now;
    KS_PROBE("pages: one page kept while waiting for another");
    return now + std::max(kPoll, (now - latest.at) / 8);
  }
  if (latest.at + window > now) return latest.at + window;
  thread.insisting = now < latest.at + kLongestToRun && !memory_.has_run(id);
  return thread.insisting ? now + kPoll : now;
}

}  // namespace keyspan::pages
