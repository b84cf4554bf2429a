#include "x86/lookahead/pace.h"

#include <algorithm>
#include <utility>

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kFirstBudget = 60'000;
constexpr uint64_t kLargestBudget = 200'000;  // that is still raised
constexpr uint64_t kBudgetOfARead = 8000;     // in which to come to a write
constexpr uint64_t kStepsToBegin = 300;
constexpr uint64_t kStepsToHandOver = 1700;  // two wake-ups, and a list of the mappings
constexpr Duration kStep = 45ns;
constexpr uint64_t kSlowProofs = 3;  // a place's first ones decode its code, and survey its functions
constexpr unsigned kMostFailures = 13;
constexpr unsigned kFailuresOfAReader = 6;    // for one proof that finds no write at all
constexpr unsigned kFailuresOfALonePage = 3;  // at a place whose proofs have never paid
constexpr size_t kMostReaders = 8;
constexpr size_t kMostSites = 4096;
constexpr unsigned kMostPlacesAtOneRip = 8;

constexpr uint64_t kWasteToTrim = 3;   // times the useful steps
constexpr uint64_t kLongWaste = 2000;  // is trimmed if it is over half of them

// What exploring may waste for each miss. It halves each time, this often.
constexpr uint64_t kFirstWaste = 2000;
constexpr unsigned kMostHalvings = 5;
constexpr unsigned kMostTries = 10;  // likewise, for trying every haste

// One place, such as memcpy, may serve both short writes and long ones. So a sweep ends a rest sooner.
constexpr uint64_t kShortestSweep = 8;
constexpr uint64_t kHasteInASweep = 8;

}  // namespace

std::optional<Pace::Plan> Pace::on_miss(uint64_t rip, uint64_t stack, uint64_t address, bool writes) {
  const uint64_t page = address / kPageSize, last = std::exchange(last_page_, page);
  in_a_row_ = page == last + 1 || page == last - 1 ? in_a_row_ + 1 : 0;
  if (sites_.size() > kMostSites) sites_.clear(), places_at_.clear();
  Place place(rip, stack);
  if (!sites_.contains(place) && places_at_[rip]++ >= kMostPlacesAtOneRip) place.second = 0;
  Site& site = sites_[place];
  readers_before_ = writes ? std::exchange(readers_, {}) : std::vector<Place>();
  if (!writes && !site.has_paid) {
    std::erase(readers_, place);
    if (readers_.size() == kMostReaders) readers_.erase(readers_.begin());
    readers_.push_back(place);
    return std::nullopt;
  }
  if (site.budget == 0) site.budget = writes ? kFirstBudget : kBudgetOfARead;
  if (site.until_exploring > 0) --site.until_exploring;
  if (site.until_trying > 0) --site.until_trying;
  if (site.rest > 0) {
    site.rest -=
        std::min(site.rest,
                 writes && in_a_row_ >= kShortestSweep && site.failures < kMostFailures ? kHasteInASweep : 1);
    return std::nullopt;
  }
  planned_ = place;
  explores_ = site.until_exploring == 0;
  Plan plan{
      {.budget = site.budget, .haste = site.haste, .tries_hastes = explores_ && site.until_trying == 0}};
  if (!explores_) plan.effort.useful = site.useful;
  plan.brief =
      !plan.effort.tries_hastes && (explores_ ? site.cost_to_explore : site.usual_cost) < kBriefSteps;
  return plan;
}

bool Pace::is_paying(uint64_t rip, uint64_t stack) const {
  const auto found = sites_.find(Place(rip, stack));
  return found != sites_.end() && found->second.proofs > 0 && found->second.failures == 0;
}

void Pace::on_proof(const Proof& proof, uint64_t saved, Duration took) {
  Site& site = sites_[planned_];
  site.usual_cost = proof.steps;
  if (explores_) {
    site.useful = std::max(proof.useful, site.useful - site.useful / 4);
    site.cost_to_explore = proof.steps;
    ++site.explorations;
    site.haste = proof.haste;
    if (site.until_trying == 0)
      site.until_trying = (1 + proof.rejected / std::max(proof.useful, kFirstWaste))
                          << std::min(site.tries++, kMostTries);
    if (proof.wasted > std::min(kWasteToTrim * site.useful, std::max(kLongWaste, site.useful / 2))) {
      site.usual_cost -= proof.wasted;
      site.until_exploring = (proof.wasted << std::min(site.explorations - 1, kMostHalvings)) / kFirstWaste;
    }
  }
  uint64_t cost = site.usual_cost + kStepsToBegin + (site.usual_cost < kBriefSteps ? 0 : kStepsToHandOver);
  // Steps leave out much, such as a proof that was refused on the loop and then made again.
  const uint64_t timed = took / kStep, counted = proof.steps + proof.rejected;
  if (++site.proofs > kSlowProofs && timed > counted)
    cost = std::max(cost, site.usual_cost + timed - counted);
  if (proof.stop == Stop::Budget && saved > 0 && site.budget < kLargestBudget) {
    site.budget *= 4;
    site.until_exploring = 0;
  }
  if (saved * kStepsForAMiss >= cost) {
    site.failures = 0;
    site.has_paid = true;
    for (const Place& reader : readers_before_) sites_[reader].has_paid = true;
    return;
  }
  // The last page of a sweep proves nothing, so the first failures cost no rest to speak of.
  const unsigned failures = site.has_paid || saved > 0 ? 1 : kFailuresOfALonePage;
  site.failures =
      std::min(site.failures + (proof.writes.empty() ? kFailuresOfAReader : failures), kMostFailures);
  site.rest = (cost << site.failures) / 8 / kStepsForAMiss;
}

}  // namespace keyspan::x86::ahead
