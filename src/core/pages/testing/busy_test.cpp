// Pages that the kernel holds for I/O. FakeMemory stops a test in which one is copied or dropped.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

using IoHold = FakeMemory::IoHold;

struct BusyPages : testing::Test {
  // As a direct read does.
  char* io_hold(PageIndex page, Access access = Access::Write) {
    char* bytes = cluster.access(0, segment, page, access);
    holder.memory.set_io_hold(segment, page, IoHold::Held);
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
  char* target = io_hold(7);
  EXPECT_FALSE(is_served(1, 7, Access::Read));
  EXPECT_EQ(cluster.load(2, segment, 8), 1);
  *target = 42;
  end_io_hold(7);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, AWriterWaitsForADeviceThatReadsACopy) {
  io_hold(7, Access::Read);
  EXPECT_EQ(cluster.load(2, segment, 7), 0);
  EXPECT_FALSE(is_served(1, 7, Access::Write));
  end_io_hold(7);
  cluster.store(1, segment, 7, 1);
  EXPECT_EQ(cluster.load(0, segment, 7), 1);
}

TEST_F(BusyPages, ASaveGoesOnAsSoonAsMemoryHasItsCopy) {
  cluster.store(0, segment, 7, 42);
  holder.memory.on_save = [](const ExtentId&) { return true; };
  bool saved = false;
  holder.cache.save_writes([&] { saved = true; });
  EXPECT_FALSE(cluster.run_until([&] { return saved; }, 10ms));
  holder.cache.on_unbusy(ExtentId::of(segment, 7));
  EXPECT_TRUE(cluster.run_until([&] { return saved; }, 10ms));
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, ASaveWaitsForAnIoHold) {
  io_hold(7);
  bool saved = false;
  holder.cache.save_writes([&] { saved = true; });
  EXPECT_FALSE(cluster.run_until([&] { return saved; }, 500ms));
  end_io_hold(7);
  EXPECT_TRUE(saved);
  EXPECT_FALSE(holder.cache.has_unsaved_writes());
}

TEST_F(BusyPages, APinOutlastsTheLastDetach) {
  char* target = io_hold(7);
  holder.cache.detach(segment);
  cluster.run_for(1s);
  *target = 42;
  end_io_hold(7);
  cluster.run_for(300ms);
  EXPECT_EQ(holder.memory.filled_pages(), 0);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_F(BusyPages, AnExpelledNodeHandsBackWhatHadArrived) {
  *io_hold(7) = 42;
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 7), std::nullopt);
  cluster.admit(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

struct HeldRelease : testing::TestWithParam<bool> {
  static constexpr KeySpaceId kSpace = 5;

  char* hold(PageIndex page, uint32_t process = 1) {
    char* bytes = cluster.access(0, segment, page, Access::Write, process);
    holder.memory.set_io_hold(segment, page, IoHold::Held);
    return bytes;
  }

  void begin_release(uint32_t process) {
    const SyncCall call{.thread = process, .process = process, .key = 1, .releases = true, .space = kSpace};
    const auto done = [this, process] { released.insert(process); };
    if (GetParam()) {
      ASSERT_EQ(holder.cache.begin_call(call, done), Saving::First);
    } else {
      holder.cache.disown(process);
      holder.cache.release(kSpace, done);
    }
  }

  bool is_released(uint32_t process) {
    return cluster.run_until([&] { return released.contains(process); }, 3s);
  }

  TestCluster cluster{PagePolicy{.strict_saves = GetParam()}, 2};
  TestCluster::Node& holder = cluster.nodes[0];
  SegmentId segment = cluster.add_segment(1000, 1, kSpace);
  std::set<uint32_t> released;
};
INSTANTIATE_TEST_SUITE_P(StrictSaves, HeldRelease, testing::Bool());

TEST_P(HeldRelease, WaitsForAsLongAsTheTransferAndSavesWhatItBrought) {
  char* target = hold(7);
  begin_release(1);
  EXPECT_FALSE(is_released(1));
  *target = 42;
  holder.memory.set_io_hold(segment, 7, IoHold::None);
  ASSERT_TRUE(is_released(1));
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, segment, 7), 42);
}

TEST_P(HeldRelease, HoldsUpNoOtherKeySpace) {
  const SegmentId other = cluster.add_segment(10);
  hold(7);
  holder.cache.on_fork(1);
  begin_release(1);
  *cluster.access(0, other, 3, Access::Write, 2) = 9;
  cluster.save(0, 2);
  cluster.await([&](const auto& done) { holder.cache.release(0, done); });
  cluster.await([&](const auto& done) { holder.cache.save_writes(0, done); });
  EXPECT_TRUE(released.empty());
  cluster.expel(0);
  EXPECT_EQ(cluster.load(1, other, 3), 9);
}

TEST_P(HeldRelease, DoesNotWaitForLaterTransfersInTheSameExtent) {
  hold(7);
  begin_release(1);
  cluster.run_for(10ms);
  hold(100, 2);
  begin_release(2);
  holder.memory.set_io_hold(segment, 7, IoHold::None);
  EXPECT_TRUE(is_released(1));
  EXPECT_FALSE(is_released(2));
  holder.memory.set_io_hold(segment, 100, IoHold::None);
  EXPECT_TRUE(is_released(2));
}

}  // namespace
}  // namespace keyspan::pages
