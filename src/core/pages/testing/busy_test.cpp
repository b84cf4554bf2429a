// Pages that the kernel holds for I/O. FakeMemory stops a test in which one is copied or dropped.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

using IoHold = FakeMemory::IoHold;

struct BusyPages : testing::Test {
  // As a direct read does.
  char* io_hold(PageIndex page, IoHold kind, Access access = Access::Write) {
    char* bytes = cluster.access(0, segment, page, access);
    holder.memory.set_io_hold(segment, page, kind);
    return bytes;
  }

  bool is_served(size_t index, PageIndex page, Access access) {
    TestCluster::Node& node = cluster.nodes[index];
    node.memory.touch(node.cache, 1, segment, page, access);
    return cluster.run_until([&] { return node.memory.state(1) != FakeMemory::State::Waiting; }, 3s);
  }

  void end_io_hold(PageIndex page) {
    holder.memory.set_io_hold(segment, page, IoHold::None);
    cluster.run_for(5ms);
  }

  TestCluster cluster{3};
  TestCluster::Node& holder = cluster.nodes[0];
  SegmentId segment = cluster.add_segment(1000);
};

TEST_F(BusyPages, AReaderWaitsForTheTransferAndOnlyForThatPage) {
  cluster.store(0, segment, 8, 1);
  char* target = io_hold(7, IoHold::Lasting);
  EXPECT_FALSE(is_served(1, 7, Access::Read));
  EXPECT_EQ(cluster.load(2, segment, 8), 1);
  *target = 42;
  end_io_hold(7);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, AWriterWaitsForADeviceThatReadsACopy) {
  io_hold(7, IoHold::Lasting, Access::Read);
  EXPECT_EQ(cluster.load(2, segment, 7), 0);
  EXPECT_FALSE(is_served(1, 7, Access::Write));
  end_io_hold(7);
  cluster.store(1, segment, 7, 1);
  EXPECT_EQ(cluster.load(0, segment, 7), 1);
}

TEST_F(BusyPages, AReleaseWaitsForABriefIoHold) {
  io_hold(7, IoHold::Brief);
  bool saved = false;
  holder.cache.save_writes([&] { saved = true; });
  EXPECT_FALSE(cluster.run_until([&] { return saved; }, 500ms));
  end_io_hold(7);
  EXPECT_TRUE(saved);
  EXPECT_FALSE(holder.cache.has_unsaved_writes());
}

TEST_F(BusyPages, AReleasePassesALastingIoHoldAndThePageIsSavedAfterwards) {
  char* target = io_hold(7, IoHold::Lasting);
  cluster.save(0);
  cluster.run_for(1s);
  EXPECT_TRUE(holder.cache.has_unsaved_writes());
  *target = 42;
  end_io_hold(7);
  cluster.run_for(300ms);
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, APinOutlastsTheLastDetach) {
  char* target = io_hold(7, IoHold::Lasting);
  holder.cache.detach(segment);
  cluster.run_for(1s);
  *target = 42;
  end_io_hold(7);
  cluster.run_for(300ms);
  EXPECT_EQ(holder.memory.filled_pages(), 0);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, AnExpelledNodeHandsBackWhatHadArrived) {
  *io_hold(7, IoHold::Lasting) = 42;
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  cluster.admit(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

}  // namespace
}  // namespace keyspan::pages
