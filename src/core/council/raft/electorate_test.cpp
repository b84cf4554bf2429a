#include "council/raft/electorate.h"

#include <gtest/gtest.h>

namespace keyspan::council {
namespace {

Voters seats(std::initializer_list<uint32_t> nodes) {
  Voters voters;
  for (const uint32_t node : nodes) voters.push_back({node, Address{node}});
  return voters;
}

// Bit n stands for node n.
bool is_quorum(const Electorate& electorate, unsigned nodes, const std::vector<Address>& configured = {}) {
  return electorate.reached_by_quorum<bool>(
      [&](const Voter& voter) { return (nodes >> voter.node & 1) != 0; }, configured);
}

TEST(Electorate, EveryQuorumOfASwapIsOneOfTheOldVotersAndOfTheNew) {
  for (const auto& [before, after] : {std::pair(seats({1, 2, 3}), seats({1, 2, 4})),
                                      std::pair(seats({1, 2, 3, 4, 5}), seats({1, 2, 4, 5, 6}))}) {
    const Electorate joint(before, after);
    ASSERT_EQ(joint.leaving(), 3);
    for (unsigned nodes = 0; nodes < 128; ++nodes) {
      EXPECT_EQ(is_quorum(joint, nodes),
                is_quorum({before, before}, nodes) && is_quorum({after, after}, nodes));
    }
  }
}

TEST(Electorate, ASwapNeedsNeitherTheLeavingVoterNorTheJoiningOne) {
  const Electorate joint(seats({1, 2, 3}), seats({1, 2, 4}));
  EXPECT_TRUE(is_quorum(joint, 0b00110));
  EXPECT_FALSE(is_quorum(joint, 0b10010));
  EXPECT_FALSE(is_quorum(joint, 0b00110, {Address{3}})) << "no configured voter";
}

TEST(Electorate, AnAdditionOrARemovalTakesEffectAtOnce) {
  const Electorate four(seats({1, 2, 3}), seats({1, 2, 3, 4}));
  EXPECT_FALSE(four.is_joint());
  EXPECT_FALSE(is_quorum(four, 0b00110));
  EXPECT_TRUE(is_quorum({seats({1, 2, 3, 4}), seats({1, 2, 4})}, 0b10010));
}

}  // namespace
}  // namespace keyspan::council
