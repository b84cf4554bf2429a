#include "pages/cache/passing.h"

#include "base/probe.h"
#include "pages/policy/habits.h"

namespace keyspan::pages {
namespace {

constexpr size_t kMaxRecords = 1024;
constexpr int kMostScore = 12;
constexpr int kCostOfAMistake = 3;

}  // namespace

bool Passing::passes(SegmentId segment, PageIndex page) const {
  const auto found = records_.find({segment, page});
  return found != records_.end() && found->second.score > 0;
}

void Passing::on_recall(const Holding& holding, const Recall& recall) {
  // Longer runs are left to Habits.
  if (recall.drop.count() >= Habits::kShortest) return;
  const PageSet copies = (recall.drop & holding.held) - holding.writable;
  for (unsigned place = copies.next(0); place < kExtentPages; place = copies.next(place + 1)) {
    if (records_.size() >= kMaxRecords) {
      records_.clear();
      in_hand_.clear();
    }
    Record& record = records_[{holding.id.segment, holding.id.first_page() + place}];
    record = {std::min(record.score + 1, kMostScore)};
  }
}

void Passing::on_grant(const Grant& grant) {
  const ExtentId& id = grant.extent;
  for (auto next = records_.lower_bound({id.segment, id.first_page()});
       next != records_.end() && ExtentId::of(next->first.first, next->first.second) == id; ++next) {
    auto& [key, record] = *next;
    const unsigned place = place_of(key.second);
    if (!grant.pages.has(place)) continue;
    if (const std::optional<uint64_t> before = std::exchange(record.hash, {});
        before && grant.fresh.has(place)) {
      std::array<char, kPageSize> page{};
      if (grant.data.pages.has(place)) copy_out(grant.data.run(place, place + 1), page.data());
      const bool changed = hash_of({page.data(), page.size()}) != *before;
      record.score = std::min(record.score + (changed ? 1 : -kCostOfAMistake), kMostScore);
    }
    if (record.score > 0) in_hand_.insert(key);
  }
}

void Passing::on_release() {
  for (const auto& [segment, page] : std::exchange(in_hand_, {})) {
    Holding* holding = holdings_.find(ExtentId::of(segment, page));
    const unsigned place = place_of(page);
    if (holding == nullptr || !holding->held.has(place)) continue;
    KS_PROBE("pages: a page is passed on with no copy kept");
    if (!holding->unfilled.has(place))
      records_.at({segment, page}).hash = hash_of(memory_.peek(segment, {page, 1}));
    if (holding->writable.has(place)) {
      saver_.pass_on(*holding, PageSet::of(place));
    } else {
      saver_.drop_copies(*holding, PageSet::of(place));
    }
  }
}

}  // namespace keyspan::pages
