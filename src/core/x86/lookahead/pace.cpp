#include "x86/lookahead/pace.h"

#include <algorithm>
#include <utility>

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kFirstBudget = 60'000;
constexpr uint64_t kBudgetOfARead = 8000;  // in which to come to a write
constexpr uint64_t kStepsForAMiss = 3000;  // on a fast network
constexpr uint64_t kStepsToBegin = 2000;   // two wake-ups, and a list of the mappings
constexpr unsigned kMostFailures = 11;
constexpr unsigned kFailuresOfAReader = 6;  // for one proof that finds no write at all
constexpr size_t kMostSites = 4096;

// One place, such as memcpy, may serve both short writes and long ones. So a sweep ends a rest sooner.
constexpr uint64_t kShortestSweep = 8;
constexpr uint64_t kHasteInASweep = 8;

}  // namespace

std::optional<uint64_t> Pace::on_miss(uint64_t rip, uint64_t address, bool writes) {
  const uint64_t page = address / kPageSize, last = std::exchange(last_page_, page);
  in_a_row_ = page == last + 1 || page == last - 1 ? in_a_row_ + 1 : 0;
  if (sites_.size() > kMostSites) sites_.clear();
  Site& site = sites_[rip];
  if (site.budget == 0) site.budget = writes ? kFirstBudget : kBudgetOfARead;
  if (site.rest == 0) return site.budget;
  site.rest -= std::min(site.rest, writes && in_a_row_ >= kShortestSweep ? kHasteInASweep : 1);
  return std::nullopt;
}

void Pace::on_proof(uint64_t rip, const Proof& proof, uint64_t saved) {
  Site& site = sites_[rip];
  const uint64_t cost = proof.steps + kStepsToBegin;
  if (proof.stop == Stop::Budget && saved > 0) site.budget = std::min(4 * site.budget, 16 * kFirstBudget);
  if (saved * kStepsForAMiss >= cost) {
    site.failures = 0;
    return;
  }
  // The last page of a sweep proves nothing, so the first failures cost no rest to speak of.
  site.failures = std::min(site.failures + (proof.writes.empty() ? kFailuresOfAReader : 1), kMostFailures);
  site.rest = (cost << site.failures) / 8 / kStepsForAMiss;
}

}  // namespace keyspan::x86::ahead
