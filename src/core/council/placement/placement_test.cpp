#include "council/placement/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <ranges>
#include <set>

namespace keyspan::council {
namespace {

class Placing : public testing::Test {
 protected:
  void start(int nodes, uint8_t copies = 2) {
    map_.settings.copies = copies;
    map_.shards.resize(map_.settings.shard_count());
    join(nodes);
    std::vector<ShardId> all(map_.shards.size());
    std::iota(all.begin(), all.end(), 0);
    give_birth(map_, all);
    settle();
  }

  void join(int nodes) {
    for (int i = 0; i < nodes; ++i) {
      const std::string domain = domains_ == 0 ? "" : std::to_string(map_.members.size() % domains_);
      map_.members[random_()].domain = domain;
    }
  }

  // Activates every move, and returns how many copies went to new nodes.
  size_t finish_moves() {
    size_t copies = 0;
    for (size_t shard = 0; shard < map_.shards.size(); ++shard) {
      const Placement& placement = map_.shards[shard];
      if (!placement.move) continue;
      for (const NodeId node : placement.move->chain) copies += 1 - std::ranges::count(placement.chain, node);
      activate(map_, shard, placement.move->epoch);
    }
    return copies;
  }

  size_t settle(int most_rounds = 4) {
    size_t copies = 0;
    for (int round = 0; round < most_rounds; ++round) {
      const ClusterMap before = map_;
      repair(map_);
      rebalance(map_);
      if (map_ == before) return copies;
      copies += finish_moves();
    }
    ADD_FAILURE() << "the layout keeps changing";
    return copies;
  }

  size_t copysets() const {
    std::set<std::set<NodeId>> sets;
    for (const Placement& placement : map_.shards)
      sets.emplace(placement.chain.begin(), placement.chain.end());
    return sets.size();
  }

  size_t seats_of(NodeId node) const {
    return std::ranges::count_if(map_.shards,
                                 [&](const Placement& each) { return std::ranges::count(each.chain, node); });
  }

  // The widest gap between two usable nodes' loads, over all roles.
  int imbalance() const {
    std::map<std::pair<bool, size_t>, std::map<NodeId, int>> loads;
    for (size_t shard = 0; shard < map_.shards.size(); ++shard) {
      const Chain& chain = map_.shards[shard].chain;
      for (size_t at = 0; at < chain.size(); ++at) ++loads[{map_.settings.holds_pages(shard), at}][chain[at]];
    }
    int widest = 0;
    for (auto& [role, load] : loads) {
      std::set<int> values;
      for (const auto& [node, member] : map_.members) {
        if (!member.suspected && !member.draining) values.insert(load[node]);
      }
      widest = std::max(widest, *values.rbegin() - *values.begin());
    }
    return widest;
  }

  bool domains_differ() const {
    return std::ranges::all_of(map_.shards, [&](const Placement& placement) {
      std::set<std::string> domains;
      for (const NodeId node : placement.chain) domains.insert(map_.find(node)->domain);
      return domains.size() == placement.chain.size();
    });
  }

  NodeId first() const { return map_.members.begin()->first; }

  ClusterMap map_;
  size_t domains_ = 0;
  std::mt19937_64 random_{7};
};

class PlacingOn : public Placing, public testing::WithParamInterface<int> {
 protected:
  size_t share() const { return map_.shards.size() * map_.settings.copies / map_.members.size(); }
};

TEST_P(PlacingOn, IsEvenWithFewCopysets) {
  start(GetParam());
  EXPECT_LE(imbalance(), 1);
  EXPECT_LE(copysets(), 3U * GetParam());
}

TEST_P(PlacingOn, AJoinMovesLittleMoreThanTheNewShare) {
  start(GetParam());
  join(1);
  const size_t copies = settle();
  EXPECT_LE(copies, share() + share() / 10 + 4);
  EXPECT_LE(imbalance(), 1);
}

// A segment's consecutive megabytes are on consecutive shards.
TEST_F(Placing, NeighbouringShardsStayApartWhenEveryNodeIsRestarted) {
  constexpr size_t kRun = 200;
  for (const int nodes : {3, 5, 8}) {
    map_ = {};
    start(nodes);
    for (const auto& [node, member] : ClusterMap(map_).members) {
      map_.members[node].draining = true;
      settle();
      map_.members.erase(node);
      join(1);
      settle();
    }
    size_t most = 0;
    for (size_t from = map_.settings.object_shards; from + kRun <= map_.shards.size(); ++from) {
      std::map<NodeId, size_t> seats;
      for (size_t shard = from; shard < from + kRun; ++shard) {
        for (const NodeId node : map_.shards[shard].chain) most = std::max(most, ++seats[node]);
      }
    }
    // Beyond five nodes, each has only some of the others for partners, which leaves less choice.
    const size_t share = kRun * map_.settings.copies / nodes;
    EXPECT_LE(most, share + share / (nodes <= 5 ? 10 : 4)) << nodes;
  }
}

TEST_P(PlacingOn, ACrashAndAReturnEachMoveOneShare) {
  start(GetParam());
  const size_t seats = seats_of(first());
  map_.members[first()].suspected = true;
  repair(map_);
  EXPECT_EQ(finish_moves(), seats);
  EXPECT_EQ(seats_of(first()), 0U);
  EXPECT_LE(settle(), seats / 10 + 4);
  map_.members[first()].suspected = false;
  EXPECT_LE(settle(), seats + seats / 10 + 4);
  EXPECT_LE(imbalance(), 1);
}

TEST_P(PlacingOn, ADrainEmptiesTheNode) {
  start(GetParam());
  const size_t seats = seats_of(first());
  map_.members[first()].draining = true;
  EXPECT_LE(settle(), seats + seats / 10 + 4);
  EXPECT_EQ(seats_of(first()), 0U);
}

INSTANTIATE_TEST_SUITE_P(Nodes, PlacingOn, testing::Values(3, 8, 32, 150, 1000));

TEST_F(Placing, ARefusedCopyGoesToANodeThatIsNotFull) {
  start(4);
  const NodeId dead = first();
  const NodeId full = map_.members.rbegin()->first;
  map_.members[dead].suspected = true;
  repair(map_);
  const auto refusals = [&] {
    std::vector<Refusal> found;
    for (size_t shard = 0; shard < map_.shards.size(); ++shard) {
      const auto& [move, chain] = std::tie(map_.shards[shard].move, map_.shards[shard].chain);
      if (move && std::ranges::count(move->chain, full) > std::ranges::count(chain, full))
        found.push_back({static_cast<ShardId>(shard), move->epoch, full});
    }
    return found;
  };
  ASSERT_FALSE(refusals().empty());

  FullNodes all;
  for (const auto& [node, member] : map_.members) all.insert(node);
  const ClusterMap before = map_;
  redirect(map_, refusals(), all);
  EXPECT_TRUE(map_ == before);

  redirect(map_, refusals(), {full});
  EXPECT_TRUE(refusals().empty());
  finish_moves();
  EXPECT_EQ(seats_of(dead), 0U);
  rebalance(map_, {full});
  EXPECT_TRUE(refusals().empty());
}

TEST_F(Placing, GrowthKeepsCopysetsFew) {
  start(3);
  for (const int more : {5, 142}) {
    join(more);
    settle();
  }
  EXPECT_LE(copysets(), 4U * 150);
}

TEST_F(Placing, ARollingRestartKeepsCopysetsFew) {
  start(150);
  for (const auto& [node, member] : ClusterMap(map_).members) {
    map_.members[node].draining = true;
    settle();
    map_.members.erase(node);
    join(1);
    settle();
  }
  EXPECT_LE(copysets(), 4U * 150);
}

TEST_F(Placing, CopiesGoToDifferentDomains) {
  domains_ = 4;
  start(30, 3);
  EXPECT_TRUE(domains_differ());
  EXPECT_LE(imbalance(), 2);
  map_.members[first()].suspected = true;
  settle();
  EXPECT_TRUE(domains_differ());
}

TEST_F(Placing, CopiesShareADomainOnlyWhileThereIsNoOther) {
  domains_ = 1;
  start(3);
  EXPECT_EQ(map_.shards[0].chain.size(), 2U);
  map_.members[1].domain = "other";
  settle();
  EXPECT_TRUE(domains_differ());
}

TEST_F(Placing, ARackThatReturnsAMachineAtATimeIsFilledEvenly) {
  for (const int size : {2, 3, 6}) {
    map_ = {};
    domains_ = 1;
    start(size);
    for (int machine = 0; machine < size; ++machine) {
      map_.members[random_()].domain = "other";
      settle();
      for (const auto& [node, member] : map_.members) {
        const size_t share = map_.shards.size() / (member.domain == "other" ? machine + 1 : size);
        EXPECT_LE(seats_of(node), share + share / 50) << size << " and " << machine + 1;
      }
    }
    EXPECT_TRUE(domains_differ());
    EXPECT_LE(imbalance(), 2) << size;
  }
}

// A segment lies on neighbouring shards, and a domain's lone machine has room only for the empty ones.
TEST_F(Placing, ASegmentIsSpreadEvenlyThoughTheFirstMachineOfARackRefusedIt) {
  for (const int size : {2, 3, 4}) {
    map_ = {};
    domains_ = 1;
    start(size);
    const auto segment = std::views::iota(ShardId{1500}, ShardId{1500 + 128});
    for (int machine = 0; machine < size; ++machine) {
      const NodeId node = random_();
      map_.members[node].domain = "other";
      if (machine > 0) {
        settle(12);
        continue;
      }
      rebalance(map_);
      std::vector<Refusal> refusals;
      for (const ShardId shard : segment) refusals.push_back({shard, map_.shards[shard].move->epoch, node});
      redirect(map_, refusals, {node});
      finish_moves();
      for (int round = 0; round < 3; ++round) {
        rebalance(map_, {node});
        finish_moves();
      }
    }
    for (const auto& [node, member] : map_.members) {
      const auto holds = [&](ShardId shard) { return std::ranges::count(map_.shards[shard].chain, node); };
      EXPECT_LE(std::ranges::count_if(segment, holds), 128 / size * 9 / 8) << size;
    }
  }
}

TEST_F(Placing, TheLayoutComesToRestWithDomainsOfAnySize) {
  for (int run = 0; run < 40; ++run) {
    map_ = {};
    map_.settings.object_shards = 128;
    map_.settings.page_shards = 256;
    domains_ = 1 + random_() % 3;
    start(3 + static_cast<int>(random_() % 8), 2 + run % 2);
    for (int change = 0; change < 8; ++change) {
      map_.members[random_()].domain = std::to_string(random_() % 4);
      if (random_() % 3 == 0) std::next(map_.members.begin(), change % 3)->second.draining = true;
      settle(12);
    }
  }
}

TEST_F(Placing, AMoveBackThatIsRefusedIsTriedAgainButNotForEver) {
  start(4);
  const Chain before = map_.shards[0].chain;
  FormerChains former;
  map_.members[before[0]].suspected = true;
  note_former_chains(map_, former);
  settle();
  map_.members[before[0]].suspected = false;
  for (int round = 0; round < 3; ++round) {
    undo_repairs(map_, former);
    const std::optional<Move> move = map_.shards[0].move;
    ASSERT_TRUE(move);
    EXPECT_EQ(move->chain, before);
    redirect(map_, {{0, move->epoch, before[0]}}, {before[0]});
    finish_moves();
  }
  EXPECT_FALSE(undo_repairs(map_, former));
  EXPECT_TRUE(former.empty());
}

TEST_F(Placing, WaitsRatherThanRunShort) {
  start(2);
  map_.members[first()].suspected = true;
  EXPECT_EQ(settle(), 0U);
  EXPECT_FALSE(map_.shards[0].move);
}

TEST_F(Placing, AMoveToAFailedTargetIsReplaced) {
  start(4);
  Placement& placement = map_.shards[0];
  map_.members[placement.chain[0]].suspected = true;
  repair(map_);
  const Move failed = *placement.move;
  map_.members[failed.chain[0]].suspected = true;
  repair(map_);
  EXPECT_GT(placement.move->epoch, failed.epoch);
  EXPECT_EQ(placement.move->source, placement.chain[1]);
  activate(map_, 0, failed.epoch);
  EXPECT_TRUE(placement.move);
}

TEST_P(PlacingOn, MovedHeadsAddNoCopysetAndLeaveNothingToBalance) {
  start(GetParam());
  const size_t before = copysets();
  for (int i = 0; i < 500; ++i) {
    const ShardId shard = random_() % map_.settings.object_shards,
                  spare = random_() % map_.settings.object_shards;
    const NodeId node = map_.shards[spare].chain.front();
    move_head(map_, {shard, map_.shards[shard].epoch, node, spare});
    finish_moves();
    ASSERT_EQ(map_.shards[shard].chain.front(), node);
  }
  EXPECT_EQ(copysets(), before);
  EXPECT_EQ(settle(), 0);
}

TEST_F(Placing, ANodeWithOneHeadGetsThreeMoreOnItsOwnPartners) {
  map_.settings.object_shards = map_.settings.page_shards = 16;
  start(16);
  const size_t before = copysets();
  for (ShardId shard = 0; shard < 16; ++shard)
    move_head(map_, {shard, map_.shards[shard].epoch, first(), shard});
  finish_moves();
  EXPECT_EQ(std::count_if(map_.shards.begin(), map_.shards.begin() + 16,
                          [&](const Placement& each) { return each.chain.front() == first(); }),
            4);
  EXPECT_LE(copysets(), before);
}

TEST_F(Placing, NoHeadMovesOnAStaleWishOrToAChainInDoubt) {
  start(8);
  const auto spare =
      static_cast<ShardId>(std::ranges::find_if(map_.shards,
                                                [&](const Placement& each) {
                                                  return each.chain.front() != map_.shards[0].chain.front();
                                                }) -
                           map_.shards.begin());
  const Chain chain = map_.shards[spare].chain;
  const Epoch epoch = map_.shards[0].epoch;
  move_head(map_, {0, epoch - 1, chain.front(), spare});
  move_head(map_, {0, epoch, chain.front(), spare}, {chain.back()});
  map_.members[chain.back()].suspected = true;
  move_head(map_, {0, epoch, chain.front(), spare});
  EXPECT_FALSE(map_.shards[0].move);
  map_.members[chain.back()].suspected = false;
  move_head(map_, {0, epoch, chain.front(), spare});
  EXPECT_TRUE(map_.shards[0].move && map_.shards[spare].move);
}

}  // namespace
}  // namespace keyspan::council
