// How many faults it takes to map the pages of a proof that are scattered over several extents.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr PageIndex kScatteredExtents = 8;

// The grants have all come by the thread's second store.
uint64_t faults_for_scattered_runs(uint64_t length) {
  TestCluster cluster(2, {.quiet = 10s});
  const SegmentId segment = cluster.add_segment(kScatteredExtents * kExtentPages);
  std::vector<SegmentRange> runs;
  std::vector<PageIndex> pages;
  for (PageIndex first = 20; runs.size() < kScatteredExtents; first += kExtentPages) {
    runs.push_back({segment, {first, length}});
    for (PageIndex page = first; page < first + length; ++page) pages.push_back(page);
  }
  for (const PageIndex page : pages) cluster.store(1, segment, page, 7);
  cluster.save(1);

  cluster.nodes[0].memory.next_prospect = Prospect{runs};
  for (const PageIndex page : pages) {
    cluster.store(0, segment, page, 8);
    cluster.run_for(1ms);
  }
  cluster.save(0);
  for (const PageIndex page : pages) EXPECT_EQ(cluster.load(1, segment, page), 8);
  return cluster.nodes[0].cache.stats().faults;
}

TEST(ScatteredProof, AShortOneIsMappedAtOnce) { EXPECT_LE(faults_for_scattered_runs(3), 2); }

TEST(ScatteredProof, ALongOneIsMappedAnExtentAtATime) {
  EXPECT_GE(faults_for_scattered_runs(60), kScatteredExtents - 1);
}

}  // namespace
}  // namespace keyspan::pages
