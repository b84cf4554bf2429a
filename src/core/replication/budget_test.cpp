#include "replication/budget.h"

#include <gtest/gtest.h>

#include <ranges>

namespace keyspan::replication {
namespace {

constexpr int64_t kMegabyte = 1 << 20;
constexpr int64_t kLimit = 1024 * kMegabyte;

// The shards go round the first `holders` of the nodes.
ClusterMap map_of(NodeId nodes, NodeId holders, NodeId domains = 0) {
  ClusterMap map;
  for (NodeId node = 1; node <= nodes; ++node)
    map.members[node].domain = domains == 0 ? "" : std::to_string(node % domains);
  for (NodeId shard = 0; shard < map.settings.shard_count(); ++shard)
    map.shards.push_back({.chain = {shard % holders + 1, (shard + 1) % holders + 1}});
  return map;
}

Budget budget_in(const ClusterMap& map) {
  Budget budget;
  budget.on_reading({.limit = kLimit});
  budget.on_map(map, 1);
  return budget;
}

void grow_until_barred(Budget& budget, Uid user) {
  while (!budget.rationing().bars(user)) budget.charge(user, kMegabyte);
}

TEST(Budget, TheLargestUserStopsFirstAndARepairStillFits) {
  Budget budget = budget_in(map_of(5, 5));
  grow_until_barred(budget, 1);
  EXPECT_EQ(budget.rationing(), (Rationing{.users = {1}}));
  for (Uid user = 2; user <= 4; ++user) grow_until_barred(budget, user);
  EXPECT_TRUE(budget.fits_copy(budget.used() / 4));
  EXPECT_FALSE(budget.rationing().bars(5));
  EXPECT_LT(budget.used() + budget.cache_capacity(), kLimit);
  for (Uid user = 5; !budget.rationing().everyone; ++user) grow_until_barred(budget, user);
  EXPECT_NEAR(budget.used(), budget.hard_limit(), kMegabyte);
}

TEST(Budget, SnapshotsTakeNothingFromUsersAndGoBeforeMemoryEnds) {
  Budget alone = budget_in(map_of(5, 5));
  Budget beside = alone;
  grow_until_barred(alone, 1);
  beside.charge(kSnapshots, alone.used());
  beside.on_reading({.limit = kLimit, .heap = alone.used()});
  EXPECT_FALSE(beside.must_evict_snapshots());
  for (; !beside.rationing().bars(1); beside.charge(1, kMegabyte))
    ASSERT_TRUE(beside.used() < beside.hard_limit() || beside.must_evict_snapshots());
  EXPECT_EQ(beside.used(), 2 * alone.used());
}

TEST(Budget, AQuotaCanBeSpentWhateverOthersHaveTaken) {
  Budget budget = budget_in(map_of(5, 5));
  const auto quota = static_cast<int64_t>(budget.largest_quota(7));
  budget.set_quotas({{7, quota}});
  EXPECT_LT(budget.largest_quota(8), kMegabyte);
  for (Uid user = 1; !budget.rationing().everyone; ++user) grow_until_barred(budget, user);
  for (int64_t spent = 0; spent < quota * 2 / 5; spent += kMegabyte) {
    ASSERT_FALSE(budget.rationing().bars(account_of(1, 7)));
    budget.charge(account_of(1, 7), kMegabyte);
  }
  EXPECT_TRUE(budget.rationing().bars(1));
}

TEST(Budget, EvenIfAnotherQuotaIsAllSpentOnThisNode) {
  Budget budget = budget_in(map_of(20, 20));
  const auto quota = static_cast<int64_t>(budget.largest_quota(7) / 2);
  budget.set_quotas({{7, quota}, {8, quota}});
  while (!budget.rationing().bars(account_of(1, 8))) budget.charge(account_of(1, 8), kMegabyte);
  EXPECT_GT(budget.used(), quota / 10);
  budget.charge(account_of(1, 7), quota / 10);
  EXPECT_FALSE(budget.rationing().bars(account_of(1, 7)));
}

TEST(Budget, TheLargestUsersCopiesTakeNoRoomFromOthers) {
  Budget budget = budget_in(map_of(5, 5));
  grow_until_barred(budget, 1);
  const int64_t largest = budget.used();
  budget.charge(2, largest / 16);
  budget.charge(1, largest / 4);
  budget.reserve(largest / 16);
  EXPECT_EQ(budget.rationing(), (Rationing{.users = {1}}));
  budget.charge(2, largest / 16);
  EXPECT_EQ(budget.rationing(), (Rationing{.users = {1, 2}}));
}

TEST(Budget, NorDoTheyAfterMoreFailuresThanRoomWasKeptFor) {
  Budget budget = budget_in(map_of(5, 5));
  grow_until_barred(budget, 1);
  const int64_t other = budget.used() / 10;
  budget.charge(2, other);
  EXPECT_EQ(budget.rationing(), (Rationing{.users = {1}}));
  budget.on_map(map_of(5, 3), 1);
  budget.charge(2, other * 2 / 3);
  while (budget.fits_copy(kMegabyte)) budget.charge(1, kMegabyte);
  EXPECT_EQ(budget.rationing(), (Rationing{.users = {1}}));

  // The repair's own buffers may take all but the last of the memory.
  for (int64_t heap = 0; !budget.rationing().everyone;
       budget.on_reading({.limit = kLimit, .heap = heap += kMegabyte}))
    ASSERT_FALSE(budget.rationing().bars(2));
}

TEST(Budget, NorBesideAQuota) {
  Budget budget = budget_in(map_of(5, 5));
  budget.set_quotas({{7, budget.largest_quota(7) / 4}});
  grow_until_barred(budget, 1);
  const int64_t largest = budget.used();
  budget.on_map(map_of(5, 4), 1);
  budget.charge(1, largest / 3);
  budget.charge(2, largest / 10);
  EXPECT_FALSE(budget.rationing().bars(2));
}

TEST(Budget, TheUndoListsOfASpaceWithAQuotaStopOnlyAtTheirOwnSize) {
  Budget budget = budget_in(map_of(5, 5));
  budget.set_quotas({{7, 100 * kMegabyte}});
  grow_until_barred(budget, 1);
  const int64_t before = budget.used();
  EXPECT_TRUE(budget.rationing().bars(undo_account_of(1, 8)));
  while (!budget.rationing().bars(undo_account_of(1, 7))) budget.charge(undo_account_of(1, 7), kMegabyte);
  EXPECT_GT(budget.used(), before + 10 * kMegabyte);
  EXPECT_TRUE(budget.fits_copy(budget.used() / 4 + budget.kept_for_quotas()));
}

TEST(Budget, MemoryIsStillShortWhenALittleHasComeBack) {
  Budget budget = budget_in(map_of(5, 5));
  grow_until_barred(budget, 1);
  budget.charge(1, -10 * kMegabyte);
  EXPECT_TRUE(budget.is_short() && !budget.rationing().any());
  budget.charge(1, -budget.used() / 8);
  EXPECT_FALSE(budget.is_short());
}

TEST(Budget, ARepairLeavesTheClusterAsLargeAsItWas) {
  EXPECT_NEAR(budget_in(map_of(5, 5)).admission_limit() * 5, budget_in(map_of(5, 4)).admission_limit() * 4,
              4 * kMegabyte);
}

TEST(Budget, RoomIsKeptForAWholeDomain) {
  const Budget budget = budget_in(map_of(12, 12, 3));
  EXPECT_LE(budget.admission_limit() * 12 / 8, budget.copy_limit());
}

// Node 1 is the first of `returned` in its domain, which has one copy of every shard. Four others have the
// rest.
ClusterMap half_returned(NodeId returned) {
  ClusterMap map = map_of(returned + 4, 2);
  for (auto& [node, member] : map.members) member.domain = node <= returned ? "returning" : "other";
  for (NodeId shard = 0; shard < map.shards.size(); ++shard)
    map.shards[shard].chain = {shard % returned + 1, returned + shard % 4 + 1};
  return map;
}

TEST(Budget, AHalfReturnedDomainTakesNoRoomAwayUnlessItStaysSo) {
  Budget budget = budget_in(half_returned(2));
  budget.on_reading({.at = Time(1h), .limit = kLimit});
  EXPECT_GE(budget.admission_limit() * 2 * 2, budget_in(map_of(4, 4)).admission_limit() * 4);
  budget.on_reading({.at = Time(2h), .limit = kLimit});
  EXPECT_LE(budget.admission_limit() * 2, budget.copy_limit());
}

TEST(Budget, TheFirstMachineOfADomainTakesOnlyTheCopiesThatStopNoUser) {
  Budget budget = budget_in(half_returned(1));
  while (budget.fits_spare_copy(kMegabyte)) budget.charge(1, kMegabyte);
  budget.charge(1, budget.used() / 8);
  EXPECT_FALSE(budget.rationing().any());
  EXPECT_TRUE(budget.fits_copy(budget.used() / 8));

  const Budget usual = budget_in(half_returned(4));
  EXPECT_TRUE(usual.fits_spare_copy(usual.copy_limit()));
}

TEST(Budget, TheLimitFallsOnlyOnceTheLastCopyHasLeft) {
  Budget budget = budget_in(map_of(5, 4));
  const int64_t before = budget.admission_limit();
  ClusterMap map = map_of(5, 5);
  map.shards[0].move = Move{.chain = {5, 2}};
  budget.on_map(map, 1);
  EXPECT_EQ(budget.admission_limit(), before);
  budget.on_map(map_of(5, 5), 1);
  EXPECT_LT(budget.admission_limit(), before);
}

TEST(Budget, NorWhileAnotherDomainHasYetToTakeACopy) {
  ClusterMap map = map_of(8, 4);
  for (auto& [node, member] : map.members) member.domain = node <= 4 ? "own" : "other";
  Budget budget = budget_in(map);
  const int64_t before = budget.admission_limit();
  for (Placement& placement : map.shards | std::views::drop(1)) placement.chain.back() = 5;
  budget.on_map(map, 1);
  EXPECT_EQ(budget.admission_limit(), before);
}

TEST(Budget, MemoryThatNoChargeExplainsCountsToo) {
  Budget budget = budget_in(map_of(5, 5));
  budget.on_reading({.limit = kLimit, .heap = kLimit, .idle = kLimit / 2});
  EXPECT_FALSE(budget.rationing().any());
  EXPECT_LE(budget.cache_capacity(), 16 * kMegabyte);
  budget.on_reading({.limit = kLimit, .heap = kLimit});
  EXPECT_TRUE(budget.rationing().everyone);
}

TEST(Budget, ARefusalByTheKernelStopsGrowthWhereItIs) {
  Budget budget = budget_in(map_of(5, 5));
  budget.charge(1, 200 * kMegabyte);
  budget.on_reading({.limit = kLimit, .last_reserve = 64 * kMegabyte});
  EXPECT_EQ(budget.rationing(), (Rationing{.users = {1}}));
  budget.on_reading({.limit = kLimit});
  EXPECT_FALSE(budget.rationing().any());
}

}  // namespace
}  // namespace keyspan::replication
