// Pages that the kernel has pinned for I/O. FakeMemory stops a test in which one is copied or dropped.

#include "pages/test_cluster.h"

namespace keyspan::pages {
namespace {

using Pin = FakeMemory::Pin;

struct BusyPages : testing::Test {
  // As a direct read does.
  char* pin(PageIndex page, Pin kind, Access access = Access::Write) {
    char* bytes = cluster.access(0, segment, page, access);
    holder.memory.set_pin(segment, page, kind);
    return bytes;
  }

  bool is_served(size_t index, PageIndex page, Access access) {
    TestCluster::Node& node = cluster.nodes[index];
    node.memory.touch(node.cache, 1, segment, page, access);
    return cluster.run_until([&] { return node.memory.state(1) != FakeMemory::State::Waiting; }, 3s);
  }

  void unpin(PageIndex page) {
    holder.memory.set_pin(segment, page, Pin::None);
    cluster.run_for(5ms);
  }

  TestCluster cluster{3};
  TestCluster::Node& holder = cluster.nodes[0];
  SegmentId segment = cluster.add_segment(1000);
};

TEST_F(BusyPages, AReaderWaitsForTheTransferAndOnlyForThatPage) {
  cluster.store(0, segment, 8, 1);
  char* target = pin(7, Pin::Lasting);
  EXPECT_FALSE(is_served(1, 7, Access::Read));
  EXPECT_EQ(cluster.load(2, segment, 8), 1);
  *target = 42;
  unpin(7);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, AWriterWaitsForADeviceThatReadsACopy) {
  pin(7, Pin::Lasting, Access::Read);
  EXPECT_EQ(cluster.load(2, segment, 7), 0);
  EXPECT_FALSE(is_served(1, 7, Access::Write));
  unpin(7);
  cluster.store(1, segment, 7, 1);
  EXPECT_EQ(cluster.load(0, segment, 7), 1);
}

TEST_F(BusyPages, AReleaseWaitsForABriefPin) {
  pin(7, Pin::Brief);
  bool saved = false;
  holder.cache.save_writes([&] { saved = true; });
  EXPECT_FALSE(cluster.run_until([&] { return saved; }, 500ms));
  unpin(7);
  EXPECT_TRUE(saved);
  EXPECT_FALSE(holder.cache.has_unsaved_writes());
}

TEST_F(BusyPages, AReleasePassesALastingPinAndThePageIsSavedAfterwards) {
  char* target = pin(7, Pin::Lasting);
  cluster.save(0);
  cluster.run_for(1s);
  EXPECT_TRUE(holder.cache.has_unsaved_writes());
  *target = 42;
  unpin(7);
  cluster.run_for(300ms);
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, APinOutlastsTheLastDetach) {
  char* target = pin(7, Pin::Lasting);
  holder.cache.detach(segment);
  cluster.run_for(1s);
  *target = 42;
  unpin(7);
  cluster.run_for(300ms);
  EXPECT_EQ(holder.memory.filled_pages(), 0);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, AnExpelledNodeHandsBackWhatHadArrived) {
  *pin(7, Pin::Lasting) = 42;
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  cluster.admit(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

}  // namespace
}  // namespace keyspan::pages
