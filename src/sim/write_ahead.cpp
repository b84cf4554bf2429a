#include "sim/write_ahead.h"

#include <algorithm>
#include <cmath>

namespace keyspan::sim {
namespace {

using pages::PageIndex;

constexpr uint64_t kInARow = 8;
constexpr uint64_t kAtAStride = 32;
constexpr uint64_t kLongestStep = 3;
constexpr int64_t kDrift = 2;
constexpr uint64_t kLongestHabit = 512;
constexpr uint64_t kLargestSegment = 2048;  // of any run, and also the most that a sweep may take
constexpr Duration kPause = 81ms;           // on a slow clock too

}  // namespace

void WriteAheadBound::take(PagesAtRisk& at_risk, PageIndex first, uint64_t count, Instant by) {
  for (PageIndex page = first; page < first + std::min(count, kLargestSegment); ++page) {
    at_risk.try_emplace(page, by);
    if (ever_.try_emplace(page, by).first->second != by) habitual_.insert(page);
  }
}

// With an eighth to spare, since the pages that it takes may have gaps between them.
uint64_t WriteAheadBound::Run::passed() const {
  return length() < kInARow && credit == 0 ? 0 : length() + length() / 8 + credit;
}

// A sweep may step over the pages that it has taken, and a few more.
bool WriteAheadBound::Run::reaches(PageIndex page) const {
  return page >= first && page <= last + ahead + (ahead > 0 ? kLongestStep + length() / 8 : 1);
}

void WriteAheadBound::begin(PageIndex page, pages::Access access, Instant now, PagesAtRisk& at_risk) {
  idle_ += now - ended_at_;
  if (idle_ >= kPause) release();
  writing_ = access == pages::Access::Write;
  if (!writing_) {
    // A sweep may read each page before it writes it.
    for (const Run& run : runs_) {
      if (run.passed() > 0 && page > run.last && run.reaches(page))
        take(at_risk, run.last + 1, run.passed() + 2 * (page - run.last), run.began);
    }
    return;
  }
  Run& run = follow_run(page, now);
  follow_rows(page, run, at_risk);
  // A run may be taken for one as long as an earlier one, which was measured to within a factor of two.
  const uint64_t habit = most_written_ < 2 ? 0 : std::min(2 * most_written_, kLongestHabit);
  run.ahead = std::max(run.passed(), habit);
  take(at_risk, run.first, run.length() + run.ahead, run.began);
}

void WriteAheadBound::end(Instant now) {
  ended_at_ = now;
  if (writing_) idle_ = {};
}

void WriteAheadBound::release() {
  rows_.clear();
  uint64_t written = 0;
  for (const Run& run : std::exchange(runs_, {})) written += run.length();
  most_written_ = std::max(most_written_, written);
}

WriteAheadBound::Run& WriteAheadBound::follow_run(PageIndex page, Instant now) {
  const auto found =
      std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& run) { return run.reaches(page); });
  if (found == runs_.rend()) return runs_.emplace_back(now, page, page);
  // A thread that makes no calls ends a spell by coming round to its own pages.
  if (page < found->last) most_written_ = std::max(most_written_, found->length());
  found->last = std::max(found->last, page);
  std::rotate(std::prev(found.base()), found.base(), runs_.end());
  return runs_.back();
}

// A stride may drift, so only the last three rows must be evenly spaced. Their width is a guess, so any
// page between the next rows may be taken.
void WriteAheadBound::follow_rows(PageIndex page, Run& run, PagesAtRisk& at_risk) {
  if (!rows_.empty() && page - rows_.back().first <= rows_.back().width) {
    rows_.back().width = std::max(rows_.back().width, page - rows_.back().first + 1);
  } else {
    rows_.push_back({page});
  }
  if (rows_.size() < 3) return;
  const Row &row = rows_.back(), &before = rows_[rows_.size() - 2];
  const auto stride = static_cast<int64_t>(row.first - before.first);
  const auto earlier = static_cast<int64_t>(before.first - rows_[rows_.size() - 3].first);
  const bool skips_rows =
      earlier != 0 && rows_.size() > kInARow && std::abs(std::remainder(stride, earlier)) <= kDrift;
  if (std::abs(stride - earlier) > kDrift && !skips_rows) return;
  uint64_t written = 0;
  uint64_t scattered = 0;
  for (const Row& each : rows_) {
    written += each.width;
    if (each.width < kInARow) scattered += each.width;
  }
  if (row.width < kInARow && scattered < kAtAStride) return;
  const uint64_t span = written * (std::abs(stride) + kDrift);
  run.credit = std::max(run.credit, stride > 0 ? span : written);
  if (stride < 0) take(at_risk, page - std::min(page, span), std::min(page, span), run.began);
}

}  // namespace keyspan::sim
