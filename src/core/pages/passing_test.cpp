// Nodes use one page in turn, and release after each use.

#include "pages/test_cluster.h"

namespace keyspan::pages {
namespace {

class PassingOn : public testing::Test {
 protected:
  void use(size_t node, bool writes) {
    if (writes) {
      cluster_.store(node, segment_, 0, ++value_);
    } else {
      ASSERT_EQ(cluster_.load(node, segment_, 0), value_);
    }
    cluster_.save(node);
    cluster_.run_for(1ms);
  }

  // How much a statistic grows over 1,000 uses, after as many to learn from.
  uint64_t growth(uint64_t CacheStats::* counter, uint64_t write_odds) {
    uint64_t total = 0;
    for (int half = 0; half < 2; ++half) {
      const uint64_t before = sum(counter);
      for (int i = 0; i < 1000; ++i)
        use(cluster_.below(cluster_.nodes.size()), cluster_.below(write_odds) == 0);
      total = sum(counter) - before;
    }
    return total;
  }

  uint64_t sum(uint64_t CacheStats::* counter) const {
    uint64_t total = 0;
    for (const TestCluster::Node& node : cluster_.nodes) total += node.cache.stats().*counter;
    return total;
  }

  TestCluster cluster_{16};
  SegmentId segment_ = cluster_.add_segment(4);
  uint64_t value_ = 0;
};

TEST_F(PassingOn, AWriterSeldomWaitsForARecall) { EXPECT_LT(growth(&CacheStats::pages_recalled, 2), 50); }

TEST_F(PassingOn, APageThatIsMostlyReadStaysCopied) {
  // About five writes, each of which costs every node one miss at least.
  EXPECT_LT(growth(&CacheStats::misses, 200), 200);
}

TEST_F(PassingOn, TheLastUserKeepsThePage) {
  growth(&CacheStats::misses, 2);
  const uint64_t before = sum(&CacheStats::pages_fetched);
  for (int i = 0; i < 100; ++i) use(0, true);
  EXPECT_LT(sum(&CacheStats::pages_fetched) - before, 8);
}

}  // namespace
}  // namespace keyspan::pages
