#include "pages/layout.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace keyspan::pages {
namespace {

TEST(PageLayout, EachLapVisitsEveryShardOnce) {
  for (const ShardId shards : {1, 5, 16, 100, 2048}) {
    Settings settings;
    settings.page_shards = shards;
    std::set<ShardId> seen;
    for (uint64_t index = shards; index < 2 * uint64_t{shards}; ++index)
      seen.insert(shard_of(settings, {7, index}));
    EXPECT_EQ(seen.size(), shards);
    EXPECT_EQ(*seen.begin(), settings.object_shards);
    EXPECT_EQ(*seen.rbegin(), settings.object_shards + shards - 1);
  }
}

TEST(PageLayout, NoStrideKeepsToAFewOfTheNodesThatShardsAreDealtTo) {
  constexpr uint64_t kNodes = 8;
  const Settings settings;
  for (const uint64_t stride : {1, 2, 4, 8, 16, 24}) {
    std::map<uint64_t, uint64_t> load;
    const uint64_t rows = settings.page_shards / stride;
    for (uint64_t row = 0; row < rows; ++row) ++load[shard_of(settings, {7, row * stride}) % kNodes];
    for (const auto& [node, count] : load) EXPECT_LT(count, 2 * rows / kNodes) << stride;
  }
}

}  // namespace
}  // namespace keyspan::pages
