#include "replication/page_steering.h"

#include <gtest/gtest.h>

namespace keyspan::replication {
namespace {

constexpr int64_t kExtentBytes = 1 << 20;

// Node 1 heads page shard 0, and node 2 writes to it. Node 2 heads shard 1.
class PageSteeringTest : public testing::Test, Clock, Post {
 protected:
  PageSteeringTest() {
    map_.settings = {.object_shards = 0, .page_shards = 2};
    map_.shards = {{.chain = {1, 3}}, {.chain = {2, 3}}};
    writer_.on_wish = [this](auto...) { has_wished_ = true; };
  }

  // How many saves of an extent, 50 ms apart, make the writer ask for the shard. 0 if it never does.
  int saves_until_a_wish(int64_t size, int64_t spare_size) {
    sizes_ = {size, spare_size};
    for (int saves = 1; saves < 1000; ++saves, now_ += 50ms) {
      head_.count(0, 2, kExtentBytes, 0);
      if (has_wished_) return saves;
    }
    return 0;
  }

 private:
  Time now() const override { return now_; }
  WallTime wall() const override { return {}; }
  void send(NodeId, Lane, Message message) override { writer_.on_invitation(std::get<Invitation>(message)); }

  Time now_{1h};
  ClusterMap map_;
  std::array<int64_t, 2> sizes_{};
  bool has_wished_ = false;
  PageSteering head_{1, map_, *this, *this, [this](ShardId shard) { return sizes_.at(shard); }};
  PageSteering writer_{2, map_, *this, *this, [this](ShardId shard) { return sizes_.at(shard); }};
};

TEST_F(PageSteeringTest, ASmallShardMovesAfterAFewSaves) {
  EXPECT_EQ(saves_until_a_wish(kExtentBytes, 0), 5);
}

// As beside a model of 32 GB.
TEST_F(PageSteeringTest, ALargeShardMovesOnceItsSavesHaveCostAsMuch) {
  EXPECT_EQ(saves_until_a_wish(16 * kExtentBytes, 17 * kExtentBytes), 50);
}

TEST_F(PageSteeringTest, NoFarLargerSpareIsGivenForIt) {
  EXPECT_EQ(saves_until_a_wish(kExtentBytes, 64 * kExtentBytes), 0);
}

}  // namespace
}  // namespace keyspan::replication
