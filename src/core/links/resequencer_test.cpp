#include "links/resequencer.h"

#include <gmock/gmock.h>

namespace keyspan::links {
namespace {

using testing::ElementsAre;

struct ResequencerTest : testing::Test {
  void accept(NodeId from, ShardId shard, uint64_t number, char message) {
    order.accept(from, shard, number, message, [&](char next) { delivered.push_back(next); });
  }

  Resequencer<char> order;
  std::vector<char> delivered;
};

TEST_F(ResequencerTest, MessageWaitsOnlyForItsOwnShardAndSender) {
  accept(1, 7, 3, 'c');
  accept(1, 7, 2, 'b');
  accept(1, 8, 1, 'x');
  accept(2, 7, 1, 'y');
  EXPECT_THAT(delivered, ElementsAre('x', 'y'));
  accept(1, 7, 1, 'a');
  accept(1, 7, 4, 'd');
  EXPECT_THAT(delivered, ElementsAre('x', 'y', 'a', 'b', 'c', 'd'));
}

TEST_F(ResequencerTest, ForgettingOneNodeLeavesTheOthers) {
  EXPECT_EQ(order.number_next(2, 7), 1);
  accept(1, 7, 2, 'x');
  accept(2, 7, 2, 'b');
  order.forget(1);
  accept(2, 7, 1, 'a');
  EXPECT_THAT(delivered, ElementsAre('a', 'b'));
  EXPECT_EQ(order.number_next(2, 7), 2);
}

}  // namespace
}  // namespace keyspan::links
