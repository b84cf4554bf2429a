#include "sysv/listing/gatherer.h"

#include <algorithm>

#include "sysv/address.h"

namespace keyspan::sysv {
namespace {

// How many objects each shard has ever made, and how many it has.
auto history(const std::vector<Tally>& tallies) {
  std::map<std::pair<ShardId, Epoch>, std::pair<uint64_t, uint64_t>> counts;
  for (const Tally& tally : tallies)
    counts[{tally.shard, tally.birth}] = {tally.made.objects, tally.usage.objects};
  return counts;
}

}  // namespace

void Gatherer::inspect(const Inspect& inspect, const std::vector<ShardId>& shards,
                       std::function<void(Listing)> done) {
  const absl::btree_set<ShardId> asked =
      shards.empty() ? all_shards() : absl::btree_set<ShardId>(shards.begin(), shards.end());
  gather(inspect.call, inspect, asked,
         [count = asked.size(), done = std::move(done)](std::vector<Notice::Body> answers) {
           Listing listing{{}, static_cast<uint32_t>(count - answers.size())};
           for (Notice::Body& answer : answers) {
             if (const auto* crowded = std::get_if<Crowded>(&answer)) {
               listing.crowded.push_back(crowded->shard);
             } else {
               std::ranges::move(std::get<std::vector<ObjectStatus>>(answer),
                                 std::back_inserter(listing.objects));
             }
           }
           std::ranges::sort(listing.objects, {}, [](const ObjectStatus& object) {
             return std::tuple(object.kind(), slot_of(object.header.id), object.header.id);
           });
           done(std::move(listing));
         });
}

void Gatherer::inspect_in_parts(Inspect inspect, TakePart take, std::function<void()> done) {
  inspect.scope.most = Scope::kMostFromEach;
  ask_part(std::make_shared<Tour>(inspect, std::vector<ShardId>(), std::move(take), std::move(done)), {});
}

void Gatherer::ask_part(const std::shared_ptr<Tour>& tour, const std::vector<ShardId>& shards) {
  inspect(tour->inspect, shards, [this, tour](Listing part) {
    std::ranges::copy(part.crowded, std::back_inserter(tour->crowded));
    tour->inspect.scope.most = UINT32_MAX;
    tour->take(std::move(part), [this, tour] {
      std::vector<ShardId>& left = tour->crowded;
      if (left.empty()) return tour->done();
      const std::vector<ShardId> next(left.end() - std::min(left.size(), Scope::kShardsInPart), left.end());
      left.resize(left.size() - next.size());
      ask_part(tour, next);
    });
  });
}

void Gatherer::survey(const Survey& survey, TakeTallies done) {
  gather(survey.call, survey, all_shards(), [done = std::move(done)](std::vector<Notice::Body> answers) {
    std::vector<Tally> tallies;
    tallies.reserve(answers.size());
    for (Notice::Body& answer : answers) tallies.push_back(std::get<Tally>(std::move(answer)));
    done(std::move(tallies));
  });
}

void Gatherer::try_one_moment(const Survey& asked, TakeTallies done, bool holds, uint64_t patience) {
  const auto bound = [asked](Survey::Hold hold) {
    return Survey{.call = asked.call, .kind = asked.kind, .space = asked.space, .hold = hold};
  };
  const Survey opening = bound(holds ? Survey::Hold::Begin : Survey::Hold::None);
  const Survey closing = bound(holds ? Survey::Hold::End : Survey::Hold::None);
  if (holds) holds_[asked.call] = {bound(Survey::Hold::Drop), patience};
  survey(opening, [=, this, done = std::move(done)](const std::vector<Tally>& before) {
    survey(asked, [=, this, earlier = history(before)](std::vector<Tally> tallies) {
      if (holds && holds_.erase(asked.call) == 0) return try_one_moment(asked, done, false, 2 * patience);
      survey(closing, [=, this, tallies = std::move(tallies)](const std::vector<Tally>& after) {
        history(after) == earlier ? done(tallies) : try_one_moment(asked, done, !holds, patience);
      });
    });
  });
}

void Gatherer::age() {
  for (auto& [call, hold] : holds_) {
    if (--hold.intervals_left > 0) continue;
    for (const ShardId shard : all_shards()) port_.submit(shard, encode_command(hold.drop));
  }
  std::erase_if(holds_, [](const auto& hold) { return hold.second.intervals_left == 0; });
}

absl::btree_set<ShardId> Gatherer::all_shards() const {
  absl::btree_set<ShardId> shards;
  for (ShardId shard = 0; shard < shards_; ++shard) shards.insert(shards.end(), shard);
  return shards;
}

void Gatherer::gather(CallId id, const Command& command, absl::btree_set<ShardId> shards,
                      std::function<void(std::vector<Notice::Body>)> done) {
  const Bytes encoded = encode_command(command);
  for (ShardId shard : shards) port_.submit(shard, encoded);
  gatherings_[id] = {std::move(shards), {}, std::move(done)};
}

void Gatherer::hear(ShardId shard, CallId gathering, std::optional<Notice::Body> answer) {
  auto found = gatherings_.find(gathering);
  if (found == gatherings_.end() || found->second.awaited.erase(shard) == 0) return;
  if (answer) found->second.answers.push_back(std::move(*answer));
  if (!found->second.awaited.empty()) return;
  Gathering complete = std::move(gatherings_.extract(found).mapped());
  complete.done(std::move(complete.answers));
}

std::vector<CallId> Gatherer::open() const {
  std::vector<CallId> ids;
  ids.reserve(gatherings_.size());
  for (const auto& [id, gathering] : gatherings_) ids.push_back(id);
  return ids;
}

}  // namespace keyspan::sysv
