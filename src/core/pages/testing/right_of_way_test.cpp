#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

TEST(RightOfWay, AnUnlockFindsItsNeighboursPagesSaved) {
  TestCluster cluster(1);
  Cache& cache = cluster.nodes[0].cache;
  const SegmentId segment = cluster.add_segment(8);
  const Fault neighbour{.segment = segment, .page = 4, .access = Access::Write, .thread = 2, .process = 2};
  const auto call = [](SyncCall::Move move) {
    return SyncCall{
        .thread = 1, .process = 1, .object = 1, .key = 1, .semaphores = 1, .move = move, .releases = true};
  };
  cluster.load(0, segment, 0);
  for (const bool is_known : {false, true, true}) {
    cluster.call(0, call(SyncCall::Move::Take));
    ++*cluster.access(0, segment, neighbour.page, Access::Write, neighbour.thread);
    cache.wake(1);
    cluster.run_for(900us);
    EXPECT_EQ(cache.gives_way_until(neighbour) > cluster.now(), is_known);
    EXPECT_LT(cache.gives_way_until(neighbour), cluster.now() + 2ms);
    EXPECT_EQ(cache.begin_call(call(SyncCall::Move::Give), [] {}) == Saving::None, is_known);
    EXPECT_LE(cache.gives_way_until(neighbour), cluster.now());
  }
}

}  // namespace
}  // namespace keyspan::pages
