#include "pages/report.h"

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

TEST(Report, CountsEverySegmentsLostPagesThoughItsListIsCut) {
  constexpr uint64_t kWritten = 400;
  TestCluster cluster(2, {.quiet = 1h});
  for (int count = 0; count < 4; ++count) {
    const SegmentId segment = cluster.add_segment(kWritten * kExtentPages);
    for (uint64_t extent = 0; extent < kWritten; ++extent)
      cluster.store(0, segment, extent * kExtentPages, 1);
  }
  cluster.expel(0);
  cluster.run_for(1s);
  const Report report = cluster.inspect(1);
  EXPECT_LT(report.lost.size(), 4 * kWritten);
  uint64_t total = 0;
  for (const SegmentInfo& segment : cluster.segments) {
    EXPECT_GE(report.lost_of.at(segment.id), kWritten);
    total += report.lost_of.at(segment.id);
  }
  EXPECT_EQ(total, report.lost_pages);
}

TEST(Report, CountsThePagesOfLostShardsAsAWalkWould) {
  Settings settings;
  settings.page_shards = 20;
  const ShardId first = settings.object_shards;
  const uint64_t lap = uint64_t{settings.page_shards} * kExtentPages;
  for (const uint64_t pages : {uint64_t{1}, lap - 1, lap, 3 * lap + 5, 900 * lap, 900 * lap + 1000}) {
    const SegmentInfo segment{7, pages * kPageSize, 5};
    Report report;
    report.rebirths[first] = {9};
    report.rebirths[first + 1] = {9, {segment.id}};
    report.rebirths[first + 2] = {segment.born};
    report.rebirths[first + 3] = {6, {8}};
    add_pages_of_lost_shards(report, settings, segment);
    uint64_t lost = 0;
    for (PageIndex page = 0; page < pages; ++page) {
      const ShardId shard = shard_of(settings, ExtentId::of(segment.id, page));
      lost += shard == first || shard == first + 3 ? 1 : 0;
    }
    EXPECT_EQ(report.lost_pages, lost) << pages;
    EXPECT_EQ(report.lost_of[segment.id], lost) << pages;
  }
}

}  // namespace
}  // namespace keyspan::pages
