#include "council/membership/pid_ranges.h"

#include <gtest/gtest.h>

#include <random>

namespace keyspan::council {
namespace {

bool overlap(PidRange one, PidRange other) { return one.contains(other.first) || other.contains(one.first); }

class Pids : public testing::Test {
 protected:
  Pids() { map_.settings.pids_per_node = kGradedPids; }

  // A member loses its range first. The result is empty if the node is refused.
  PidRange admit(NodeId node) {
    map_.members.erase(node);
    ranges_.begin(map_, last_);
    const PidRange pids = ranges_.take(map_, last_).value_or(PidRange{});
    if (pids.count == 0) return pids;
    EXPECT_TRUE(pids.first >= 1000 && pids.first + pids.count <= 4194304);
    for (const auto& [other, member] : map_.members) EXPECT_FALSE(overlap(pids, member.pids));
    map_.members[node].incarnation = ++last_;
    return map_.members[node].pids = pids;
  }

  ClusterMap map_;
  PidRanges ranges_;
  Incarnation last_ = kNoIncarnation;
};

TEST_F(Pids, RangesShrinkAsNodesJoin) {
  for (NodeId node = 1; node <= 1055; ++node)
    ASSERT_EQ(admit(node).count, node <= 16 ? 37'000U : node <= 160 ? 14'000U : node <= 390 ? 4000U : 1000U);
  EXPECT_EQ(admit(1056).count, 0U);
}

TEST_F(Pids, RestartsCostNoRoom) {
  std::mt19937 random(1);
  for (const auto& [nodes, least] : {std::pair(16U, 37'000U), {160, 14'000}, {1055, 1000}}) {
    for (NodeId node = 1; node <= nodes; ++node) ASSERT_GE(admit(node).count, least);
    for (int turn = 0; turn < 5000; ++turn) ASSERT_GE(admit(1 + random() % nodes).count, least);
  }
}

TEST_F(Pids, ANodeThatRestartsGetsUnusedPidsFromAnyLeader) {
  std::vector<PidRange> used{admit(1), admit(2)};
  for (int turn = 0; turn < 100; ++turn) {
    if (turn % 3 == 0) ranges_ = {};
    const PidRange pids = admit(3);
    for (const PidRange old : used) ASSERT_FALSE(overlap(pids, old)) << turn;
    used.push_back(pids);
  }
}

TEST_F(Pids, ASettingGivesEqualRangesInRotation) {
  map_.settings.pids_per_node = 4000;
  for (uint32_t turn = 0; turn < 2000; ++turn)
    ASSERT_TRUE(admit(1) == (PidRange{1000 + turn % 1048 * 4000, 4000}));
}

TEST_F(Pids, NoSettingSuitsOnlyTheDefaults) {
  EXPECT_TRUE(suits(map_.settings, map_.settings));
  EXPECT_TRUE(suits(map_.settings, {.pids_per_node = 4000}));
  EXPECT_FALSE(suits(map_.settings, {.pids_per_node = 5000}));
  EXPECT_FALSE(suits({.pids_per_node = 4000}, map_.settings));
}

}  // namespace
}  // namespace keyspan::council
