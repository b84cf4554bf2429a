#include "pages/hot/short_sections.h"

#include "base/probe.h"

namespace keyspan::pages {
namespace {

// Two cost as many trips as the page would, and let the shard see whether it should pin the page.
constexpr unsigned kMostVisits = 2;

// In sections.
constexpr int kToVisit = 3;
constexpr int kMostSectionCredit = 16;
constexpr int kFailure = 4;
constexpr int kLongestSectionRest = 1024;

}  // namespace

bool ShortSections::should_visit(const Fault& fault) const {
  const auto segment = segments_.find(fault.segment);
  const auto found = sections_.find(fault.thread);
  if (segment == segments_.end() || segment->second.credit < kToVisit || found == sections_.end())
    return false;
  const Section& section = found->second;
  return section.visits == 0 || (section.visits < kMostVisits && !section.fetched &&
                                 section.page == std::pair(fault.segment, fault.page));
}

void ShortSections::on_fault(const Fault& fault, bool visits) {
  const auto found = sections_.find(fault.thread);
  if (found == sections_.end()) return;
  Section& section = found->second;
  if (visits) {
    KS_PROBE("pages: a short critical section runs at its shard");
    section.page = {fault.segment, fault.page};
    ++section.visits;
  } else {
    section.fetched |= section.visits > 0 && section.page.first == fault.segment;
  }
}

void ShortSections::on_result(uint32_t thread, bool took_over) {
  if (const auto found = sections_.find(thread); found != sections_.end())
    found->second.took_over |= took_over;
}

void ShortSections::on_lone_page(SegmentId segment) {
  int& credit = segments_[segment].credit;
  if (credit < kToVisit) ++credit;
}

void ShortSections::on_other_use(SegmentId segment) {
  int& credit = segments_[segment].credit;
  if (credit > -kMostSectionCredit) credit -= kFailure;
}

void ShortSections::end(uint32_t thread) {
  const auto ended = sections_.extract(thread);
  if (!ended || ended.mapped().visits == 0) return;
  const Section& section = ended.mapped();
  const auto found = segments_.find(section.page.first);
  if (found == segments_.end() || found->second.credit < kToVisit) return;
  auto& [credit, rest] = found->second;
  if (section.fetched) {
    credit -= kFailure;
    if (credit < kToVisit) credit = -std::exchange(rest, std::min(4 * rest, kLongestSectionRest));
  } else if (!section.took_over) {
    --credit;
  } else if (section.visits == 1) {
    credit = std::min(credit + 1, kMostSectionCredit);
    if (credit == kMostSectionCredit) rest = kShortestRest;
  }
}

}  // namespace keyspan::pages
