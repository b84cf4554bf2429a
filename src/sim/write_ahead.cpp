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

bool are_alike(uint64_t one, uint64_t other) {
  const auto [shorter, longer] = std::minmax(one, other);
  return longer - shorter <= 1 + shorter / 16;
}

void take(PagesAtRisk& at_risk, PageIndex first, uint64_t count, Instant by) {
  for (uint64_t done = 0; done < std::min(count, kLargestSegment); ++done)
    at_risk.try_emplace(first + done, by);
}

}  // namespace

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
  if (at_risk.try_emplace(page, run.began).first->second != run.began) run.resumed = page + 1;
  follow_rows(page, run, at_risk);
  run.ahead = std::max(run.passed(), std::max(run.resumed + habit_of(run), run.last + 1) - run.last - 1);
  take(at_risk, run.first, run.length() + run.ahead, run.began);
}

void WriteAheadBound::end(Instant now) {
  ended_at_ = now;
  if (writing_) idle_ = {};
}

void WriteAheadBound::release() {
  rows_.clear();
  for (const Run& run : std::exchange(runs_, {})) {
    if (run.length() >= kInARow) sweeps_.push_back(run);
  }
}

WriteAheadBound::Run& WriteAheadBound::follow_run(PageIndex page, Instant now) {
  const auto found =
      std::find_if(runs_.rbegin(), runs_.rend(), [&](const Run& run) { return run.reaches(page); });
  if (found == runs_.rend()) return runs_.emplace_back(now, page, page, page);
  const bool in_row = found == runs_.rbegin() && page - rows_.back().first <= rows_.back().width;
  if (!in_row) found->resumed = page;
  if (page <= found->last && found->resumed == page && found->length() > 1) ++found->resumed;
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

// The length that the run may be taken to have, from the sweeps before it. A blurred one may have gone
// unnoticed, or have counted as several shorter ones.
uint64_t WriteAheadBound::habit_of(const Run& run) const {
  std::vector<Run> earlier = sweeps_;
  std::ranges::copy_if(runs_, std::back_inserter(earlier), [&](const Run& other) {
    return (&other != &run || run.blurred()) && other.length() >= kInARow;
  });
  std::vector<uint64_t> clear;  // the last two
  uint64_t blurred = 0;         // the longest since
  uint64_t pages = 0;
  for (auto sweep = earlier.rbegin(); sweep != earlier.rend() && clear.size() < 2; ++sweep) {
    pages += sweep->length();
    if (sweep->blurred()) {
      blurred = std::max(blurred, std::min(sweep->length(), kLongestHabit));
    } else {
      clear.push_back(sweep->length() <= kLongestHabit ? sweep->length() : 0);
    }
  }
  clear.resize(2);
  const bool steady = blurred > 0 ? pages >= 2 * kInARow : are_alike(clear[0], clear[1]);
  if (steady) return std::max({blurred, clear[0], clear[1]});
  return run.length() >= 2 ? std::max(blurred, clear[0]) : 0;
}

}  // namespace keyspan::sim
