// A snapshot's copy of an extent either shares its storage, or is charged for.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

using Order = SnapshotOrder::Step;

TEST(PageCopies, AreChargedForOnceTheirRecordHasOtherStorage) {
  TestCluster cluster(2);
  const SegmentId segment = cluster.add_segment(kExtentPages);
  for (PageIndex page = 0; page < kExtentPages; ++page) cluster.store(0, segment, page, 1);
  for (const Order step : {Order::Hold, Order::Take}) {
    const SnapshotOrder order{.step = step, .id = 1, .segments = cluster.segments};
    cluster.await([&](const auto& done) {
      cluster.nodes[1].cache.order({{shard_of(cluster.settings, ExtentId{segment, 0}), order}},
                                   [done](const Report&) { done(); });
    });
  }
  cluster.zero(0, segment, {1, kExtentPages - 1});
  EXPECT_GT(cluster.charged, kExtentPages * kPageSize);
}

struct Asker : Step {
  void notify(const Origin&, Bytes notice) override { answer = std::move(notice); }
  void charge(Account, int64_t) override {}

  // Where the answer has its pages.
  const void* ask(Machine& shard, Order step, SnapshotId id) {
    const SnapshotOrder order{
        .step = step,
        .id = id,
        .segments = {{1, kExtentPages * kPageSize}},
        .copy = {{1, 0}, {PageSet::all(), Bytes(std::string(kExtentPages * kPageSize, 'x'))}}};
    shard.apply({1, 1}, encode_command(order), *this);
    return std::ranges::max(std::vector(answer.chunk_begin(), answer.chunk_end()), {},
                            &absl::string_view::size)
        .data();
  }

  Bytes answer;
};

TEST(PageCopies, ShareTheirStorageAgainAfterAMove) {
  Asker asker;
  const Birth birth{Settings().object_shards, Settings()};
  const auto source = make_directory(birth), moved = make_directory(birth);
  for (const Order step : {Order::Insert, Order::Hold, Order::Take}) asker.ask(*source, step, 1);
  Bytes sent = source->snapshot();
  sent.Flatten();
  moved->restore(sent);
  for (const Order step : {Order::Hold, Order::Take}) asker.ask(*moved, step, 2);
  const void* old_copy = asker.ask(*moved, Order::Read, 1);
  const Bytes kept = asker.answer;
  ASSERT_GT(kept.size(), kExtentPages * kPageSize);
  EXPECT_EQ(old_copy, asker.ask(*moved, Order::Read, 2));
}

}  // namespace
}  // namespace keyspan::pages
