// How many waits and transfers each pattern of access takes, on simulated time.

#include <numeric>

#include "pages/prefetch/trail.h"
#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr uint64_t kTrafficPages = 16'384;

struct PageTraffic : testing::Test {
  explicit PageTraffic(const PagePolicy& policy = {}) : cluster(policy, 3) {}

  void fill(size_t node, uint64_t salt) {
    for (PageIndex page = 0; page < kTrafficPages; ++page) cluster.store(node, segment, page, page + salt);
    cluster.save(node);
  }
  const CacheStats& stats(size_t node) { return cluster.nodes[node].cache.stats(); }

  TestCluster cluster;
  SegmentId segment = cluster.add_segment(kTrafficPages);
};

struct TrafficOfEitherPolicy : PageTraffic, testing::WithParamInterface<bool> {
  TrafficOfEitherPolicy() : PageTraffic({.strict_saves = GetParam()}) {}
};
INSTANTIATE_TEST_SUITE_P(StrictSaves, TrafficOfEitherPolicy, testing::Bool());

struct TrafficWithoutStrictSaves : PageTraffic {
  TrafficWithoutStrictSaves() : PageTraffic(kNoStrictSaves) {}
};

TEST_F(TrafficWithoutStrictSaves, FillingReadingAndRewritingRunAhead) {
  fill(0, 1);
  EXPECT_LT(stats(0).misses, 50);
  for (PageIndex page = 0; page < kTrafficPages; ++page) ASSERT_EQ(cluster.load(1, segment, page), page + 1);
  EXPECT_LT(stats(1).misses, 30);
  fill(0, 2);
  EXPECT_LT(stats(0).misses, 110);
  EXPECT_EQ(stats(0).pages_fetched, 0) << "an upgrade needs no data";
  for (PageIndex page = 0; page < kTrafficPages; ++page) ASSERT_EQ(cluster.load(1, segment, page), page + 2);
  EXPECT_LT(cluster.largest_message, kExtentPages * kPageSize + 1000);
}

TEST_F(PageTraffic, ARewriteAndAnotherNodesUpdateAreSeenAndSaved) {
  fill(0, 1);
  for (PageIndex page = 0; page < kTrafficPages; ++page) ASSERT_EQ(cluster.load(1, segment, page), page + 1);
  EXPECT_LT(stats(1).misses, 25);
  fill(0, 2);
  EXPECT_EQ(stats(0).pages_fetched, 0) << "an upgrade needs no data";
  for (PageIndex page = 0; page < kTrafficPages; ++page)
    cluster.store(1, segment, page, *cluster.load(1, segment, page) + 1);
  cluster.save(1);
  cluster.expel(1);
  for (PageIndex page = 0; page < kTrafficPages; ++page) ASSERT_EQ(cluster.load(2, segment, page), page + 3);
  EXPECT_LT(cluster.largest_message, kExtentPages * kPageSize + 1000);
}

TEST_F(PageTraffic, ASecondProcessReadsAModelInFewFaults) {
  fill(0, 1);
  for (PageIndex page = 0; page < kTrafficPages; ++page) cluster.load(1, segment, page);
  const uint64_t before = stats(1).faults;
  for (PageIndex page = 0; page < kTrafficPages; ++page) cluster.access(1, segment, page, Access::Read, 2);
  EXPECT_LT(stats(1).faults - before, kTrafficPages / kExtentPages / 3);
}

TEST_F(PageTraffic, ARewriteAsksForNoRightThatWouldBeRefused) {
  fill(0, 1);
  for (PageIndex page = 0; page < 200; ++page) cluster.store(0, segment, page, 2);
  const uint64_t before = cluster.guessed_writes;
  for (PageIndex page = 200; page < 1200; ++page) cluster.store(0, segment, page, 2);
  EXPECT_EQ(cluster.guessed_writes, before);
}

TEST(Trail, ForeseenColumnsCostNoFaultForEachRow) {
  Footprint columns;
  for (PageIndex page = 0; page < kExtentPages; page += 2) columns.add(1, {page, 1}, Access::Read);
  Trail trail;
  trail.foresee(columns, false);
  PageSet mapped;
  unsigned faults = 0;
  for (PageIndex page = 0; page < kExtentPages; page += 2) {
    if (mapped.has(page)) continue;
    ++faults;
    mapped |= trail.show({1, page}, PageSet::all(), {}).pages;
  }
  EXPECT_LT(faults, 32);
  EXPECT_TRUE(mapped == columns.in({1, 0}).used);
}

TEST_F(TrafficWithoutStrictSaves, ALongRewriteRisksFewExtentsAhead) {
  constexpr PageIndex kWritten = 8000;
  fill(0, 1);
  for (PageIndex page = 0; page < kTrafficPages; ++page) cluster.load(1, segment, page);
  for (PageIndex page = 0; page < kWritten; ++page) cluster.store(0, segment, page, 0);
  cluster.run_for(5ms);
  const PageIndex beyond_rights = kWritten + PageIndex{9} * kExtentPages;
  EXPECT_EQ(cluster.nodes[0].cache.right(segment, beyond_rights), Access::Read);
  EXPECT_EQ(cluster.nodes[1].cache.right(segment, beyond_rights), Access::Read);
  EXPECT_EQ(cluster.load(1, segment, beyond_rights), beyond_rights + 1);
}

TEST_F(TrafficWithoutStrictSaves, WritingOverAnotherNodesDataRunsAhead) {
  fill(0, 1);
  for (PageIndex page = 0; page < kTrafficPages; ++page)
    cluster.store(1, segment, page, *cluster.load(1, segment, page) + 1);
  cluster.save(1);
  EXPECT_LT(stats(1).misses, 150);
  EXPECT_EQ(stats(1).pages_fetched, kTrafficPages);
  const uint64_t misses = stats(1).misses;
  fill(1, 2);
  EXPECT_LT(stats(1).misses - misses, 60);
}

TEST_P(TrafficOfEitherPolicy, InterleavedScansEachRunAhead) {
  fill(0, 1);
  for (PageIndex page = 0; page < kTrafficPages / 4; ++page) {
    for (PageIndex start : {0UL, 5000UL, 10'000UL})
      ASSERT_EQ(cluster.load(1, segment, start + page), start + page + 1);
  }
  EXPECT_LT(stats(1).misses, 80);
}

struct Slab {
  double stride;
  uint64_t width;
};
struct SlabTraffic : PageTraffic, testing::WithParamInterface<std::tuple<Slab, bool>> {
  SlabTraffic() : PageTraffic({.strict_saves = std::get<bool>(GetParam())}) {}
};

TEST_P(SlabTraffic, RunsAheadAndFetchesLittleElse) {
  fill(0, 1);
  const auto [stride, width] = std::get<Slab>(GetParam());
  uint64_t touched = 0;
  for (double row = stride > 0 ? 0 : kTrafficPages - width; row >= 0 && row + width <= kTrafficPages;
       row += stride) {
    const auto first = static_cast<PageIndex>(row);
    for (PageIndex page = first; page < first + width; ++page, ++touched) {
      ASSERT_EQ(cluster.load(1, segment, page), page + 1);
    }
  }
  EXPECT_LT(stats(1).misses, 50);
  EXPECT_LT(stats(1).pages_fetched, touched * (stride == std::floor(stride) ? 2 : 4));
}

TEST_P(SlabTraffic, WritingRunsAhead) {
  const auto [stride, width] = std::get<Slab>(GetParam());
  for (double row = stride > 0 ? 0 : kTrafficPages - width; row >= 0 && row + width <= kTrafficPages;
       row += stride) {
    for (uint64_t i = 0; i < width; ++i) cluster.store(0, segment, static_cast<PageIndex>(row) + i, 1);
  }
  EXPECT_LT(stats(0).misses, 100);
}

INSTANTIATE_TEST_SUITE_P(Shapes, SlabTraffic,
                         testing::Combine(testing::Values(Slab{16, 1}, Slab{64, 16}, Slab{37.3, 3},
                                                          Slab{1024, 256}, Slab{256, 32}, Slab{-1, 1},
                                                          Slab{-50, 4}, Slab{2, 1}, Slab{5, 1}),
                                          testing::Bool()));

TEST(PageCache, RowsOfAnyShapeAreReadAhead) {
  std::mt19937 random(1);
  for (int shape = 0; shape < 120; ++shape) {
    TestCluster cluster(1);
    const SegmentId segment = cluster.add_segment(kTrafficPages);
    const uint64_t apart = 6 + random() % (shape % 2 == 0 ? 400 : 60);
    const uint64_t width = 1 + random() % (apart / 2);
    const double fraction = shape % 3 == 0 ? static_cast<double>(random() % 100) / 100 : 0;
    const double stride = (apart + fraction) * (shape % 5 == 0 ? -1 : 1);
    for (double row = stride > 0 ? 0 : kTrafficPages - width; row >= 0 && row + width <= kTrafficPages;
         row += stride) {
      for (uint64_t i = 0; i < width; ++i)
        ASSERT_EQ(cluster.load(0, segment, static_cast<PageIndex>(row) + i), 0);
    }
    EXPECT_LT(cluster.nodes[0].cache.stats().misses, 50) << width << " pages every " << stride;
  }
}

TEST_P(TrafficOfEitherPolicy, ASecondPassOfRowsTakesAfterTheFirst) {
  constexpr uint64_t kStride = 256;
  constexpr uint64_t kWidth = 64;
  fill(0, 1);
  for (PageIndex offset = 0; offset < kStride; offset += kWidth) {
    const uint64_t misses = stats(1).misses;
    for (PageIndex row = offset; row < kTrafficPages; row += kStride) {
      for (PageIndex page = row; page < row + kWidth; ++page)
        ASSERT_EQ(cluster.load(1, segment, page), page + 1);
    }
    EXPECT_LT(stats(1).misses - misses, offset == 0 ? 25 : 15);
  }
}

TEST_P(TrafficOfEitherPolicy, SlabsOfOneLengthWasteLittle) {
  fill(0, 1);
  constexpr uint64_t kSlab = 1500;
  for (PageIndex first : {100UL, 9000UL, 3000UL, 14'000UL, 6100UL}) {
    for (PageIndex page = first; page < first + kSlab; ++page)
      ASSERT_EQ(cluster.load(1, segment, page), page + 1);
  }
  EXPECT_LT(stats(1).pages_fetched, 5 * kSlab * 6 / 5);
}

// Shots seldom divide a model's planes evenly, so slabs have two lengths. The others go to other nodes.
TEST(PageCache, SlabsOfAnyLengthWasteLittleAndWaitLittle) {
  constexpr uint64_t kSlabs = 16;
  for (const auto& [shorter, longer] :
       {std::pair(100, 100), {144, 288}, {432, 576}, {700, 700}, {1500, 1600}}) {
    TestCluster cluster(1);
    const SegmentId segment = cluster.add_segment(kSlabs * 10'000);
    uint64_t touched = 0;
    for (uint64_t slab = 0; slab < kSlabs; ++slab) {
      const PageIndex first = slab * 10'000 + cluster.below(5000);
      const uint64_t length = cluster.below(2) == 0 ? shorter : longer;
      for (uint64_t i = 0; i < length; ++i, ++touched) ASSERT_EQ(cluster.load(0, segment, first + i), 0);
    }
    const CacheStats& stats = cluster.nodes[0].cache.stats();
    EXPECT_LT(stats.resident_pages, touched * 3 / 2) << shorter;
    EXPECT_LT(stats.misses, 8 * kSlabs) << shorter;
  }
}

TEST_P(TrafficOfEitherPolicy, ANeighboursUnusedGuessesComeBackTogether) {
  for (PageIndex page = 0; page < 600; ++page) cluster.store(0, segment, page, 1);
  for (PageIndex page = 800; page < 1500; ++page) cluster.store(1, segment, page, 1);
  EXPECT_LT(stats(1).misses, 30);
}

// Adds to a run of pages and releases, as under a lock.
struct TileTraffic : PageTraffic {
  TileTraffic() : PageTraffic(kNoStrictSaves) {}

  void add(size_t node, PageIndex first, uint64_t length, uint32_t thread = 1) {
    sweep(node, first, length, thread);
    cluster.save(node, thread);
  }

  void sweep(size_t node, PageIndex first, uint64_t length, uint32_t thread = 1) {
    for (PageIndex page = first; page < first + length; ++page) {
      ASSERT_EQ(*cluster.access(node, segment, page, Access::Read, thread), sums[page]);
      *cluster.access(node, segment, page, Access::Write, thread) = ++sums[page];
    }
  }

  std::map<PageIndex, char> sums;
};

// Tiles are 6 pages, and 4 are locked together. They lie in one extent, so that each request has one answer.
TEST_F(TileTraffic, AHabitNeedsTwoWaitsAndTouchesLittleElse) {
  constexpr uint64_t kTurns = 300;
  auto take_turns = [&] {
    for (uint64_t turn = 0; turn < 3 * kTurns; ++turn) add(turn % 3, 6 * cluster.below(39), 24);
  };
  take_turns();
  const CacheStats before = stats(0);
  take_turns();
  EXPECT_LE(stats(0).misses - before.misses, 2 * kTurns + kTurns / 2);
  EXPECT_LE(stats(0).pages_saved - before.pages_saved, 24 * (kTurns + 1));
  EXPECT_LE(stats(0).pages_fetched - before.pages_fetched, 26 * kTurns);
  EXPECT_LT(stats(0).pages_recalled - before.pages_recalled, 24 * kTurns / 4);
}

TEST_F(TileTraffic, TilesThatNobodyElseWritesStopBeingFetched) {
  for (uint64_t turn = 0; turn < 200; ++turn) add(0, 100 * (turn % 4), 24);
  const uint64_t fetched = stats(0).pages_fetched;
  for (uint64_t turn = 0; turn < 20; ++turn) add(0, 100 * (turn % 4), 24);
  EXPECT_EQ(stats(0).pages_fetched, fetched);
}

// A first run is measured only to within an eighth.
TEST_F(TileTraffic, ANewHabitRisksNothingBeforeItsSecondPage) {
  add(0, 0, 24);
  cluster.leave(0);
  cluster.load(0, segment, 1000);
  EXPECT_FALSE(cluster.nodes[0].cache.has_unsaved_writes());
  cluster.store(0, segment, 1000, 1);
  EXPECT_NE(cluster.nodes[0].cache.right(segment, 1001), Access::Write);
  cluster.store(0, segment, 1001, 1);
  cluster.expel(0);
  cluster.run_for(1ms);
  EXPECT_LE(cluster.inspect(1).lost_pages, 24 + 3);
}

TEST_F(TileTraffic, ASteadyHabitRisksOneRunAtItsFirstWriteAndOnlyOnce) {
  for (PageIndex turn = 0; turn < 5; ++turn) add(0, 100 * turn, 24);
  cluster.leave(0);
  cluster.load(0, segment, 1000);
  EXPECT_FALSE(cluster.nodes[0].cache.has_unsaved_writes());
  cluster.store(0, segment, 1000, 1);
  cluster.store(0, segment, 2000, 1);
  cluster.expel(0);
  cluster.run_for(1ms);
  EXPECT_EQ(cluster.inspect(1).lost_pages, 24 + 1);
}

TEST_F(TileTraffic, RunsThatDifferByAPageAreASteadyHabit) {
  constexpr uint64_t kTurns = 200;
  for (uint64_t turn = 0; turn < kTurns; ++turn) add(0, 256 * (turn % 60), 24 + cluster.below(2));
  EXPECT_LT(stats(0).misses, 5 * kTurns / 2);
}

// A slab has too few rows to prove a stride.
TEST_F(TileTraffic, EachRowOfASlabNeedsFewWaitsAndTheGapsStay) {
  constexpr uint64_t kPlane = 256;
  for (const uint64_t row : {20, 96, 200}) {
    segment = cluster.add_segment(kTrafficPages);
    sums.clear();
    auto update = [&](PageIndex first) {
      for (uint64_t plane = 0; plane < 4; ++plane) sweep(0, first + plane * kPlane, row);
      cluster.save(0);
    };
    for (uint64_t slab = 0; slab < 5; ++slab) update(slab * 4 * kPlane);
    const CacheStats before = stats(0);
    for (uint64_t slab = 5; slab < 15; ++slab) update(slab * 4 * kPlane);
    EXPECT_LE(stats(0).misses - before.misses, 2 * 40) << row;
    EXPECT_LE(stats(0).pages_saved - before.pages_saved, 40 * row + row / 8);
  }
}

TEST_P(TrafficOfEitherPolicy, ALongWriteGoesOnBesideAThreadThatKeepsReleasing) {
  Cache& cache = cluster.nodes[0].cache;
  uint64_t releases = 0;
  std::function<void()> release = [&] {
    if (cache.begin_call({.thread = 2, .process = 2, .releases = true}, [&] { ++releases; }) == Saving::None)
      ++releases;
    cache.end_call(2, true);
    cluster.at(cluster.now() + 1ms, release);
  };
  release();
  fill(0, 1);
  EXPECT_GT(releases, 5);
  for (PageIndex page = 0; page < kTrafficPages; ++page) ASSERT_EQ(cluster.load(1, segment, page), page + 1);
  if (GetParam()) return;  // each strict release takes the writer's guesses back
  EXPECT_LT(stats(0).misses, 100 + 2 * releases);
}

TEST_F(TileTraffic, AnotherThreadsReleaseBreaksNoHabit) {
  add(0, 0, 24);
  for (PageIndex page = 100; page < 124; ++page) {
    cluster.store(0, segment, page, 0);
    if (page % 5 == 0) add(0, 5000, 1, 2);
  }
  add(0, 5000, 1, 2);
  cluster.store(0, segment, 123, 0);
  cluster.save(0);
  const uint64_t misses = stats(0).misses;
  add(0, 200, 24);
  EXPECT_EQ(stats(0).misses - misses, 2);
}

TEST_P(TrafficOfEitherPolicy, AScanTakesOverAnotherNodesUnsavedRunInBatches) {
  for (PageIndex page = 0; page < 200; ++page) cluster.store(0, segment, page, 1);
  for (PageIndex page = 0; page < 200; ++page) ASSERT_EQ(cluster.load(1, segment, page), 1);
  EXPECT_LE(stats(1).misses, 15);
}

// Each extent's pages are read in an order that is no scan, while their writer may still have them.
TEST_P(TrafficOfEitherPolicy, MissesThatLieCloseTogetherFetchTheirSurroundings) {
  constexpr PageIndex kRead = 4 * PageIndex{kExtentPages};
  for (uint64_t version = 1; version <= 2; ++version) {
    for (PageIndex page = 0; page < kRead; ++page) cluster.store(0, segment, page, version);
    if (version == 1) cluster.leave(0);
  }
  std::vector<PageIndex> order(kRead);
  std::iota(order.begin(), order.end(), 0);
  for (auto first = order.begin(); first != order.end(); first += kExtentPages)
    std::shuffle(first, first + kExtentPages, cluster.random);
  for (const PageIndex page : order) ASSERT_EQ(cluster.load(1, segment, page), 2);
  EXPECT_LT(stats(1).misses, 30);
}

TEST_F(TrafficWithoutStrictSaves, ScatteredStoresTakeTheirSurroundingsButNoPageThatIsLent) {
  cluster.store(1, segment, 0, 1);
  cluster.leave(1);
  cluster.store(1, segment, 0, 2);
  for (int store = 0; store < 500; ++store) cluster.store(0, segment, 1 + cluster.below(kExtentPages - 1), 1);
  EXPECT_LT(stats(0).misses, 12);
  EXPECT_EQ(stats(1).pages_recalled, 0);
}

// Each buffer has a length of its own, so no habit can tell it.
TEST_P(TrafficOfEitherPolicy, PagesThatWereSavedTogetherComeTogether) {
  const std::vector<PageRange> buffers{{10, 90}, {100, 7}, {300, 40}, {600, 120}};
  for (const PageRange buffer : buffers) {
    for (PageIndex page = buffer.first; page < buffer.end(); ++page) cluster.store(0, segment, page, page);
    cluster.leave(0);
  }
  uint32_t thread = 0;
  for (const PageRange buffer : buffers) {
    const CacheStats before = stats(1);
    ++thread;
    for (PageIndex page = buffer.first; page < buffer.end(); ++page)
      ASSERT_EQ(*cluster.access(1, segment, page, Access::Read, thread), static_cast<char>(page));
    EXPECT_LE(stats(1).misses - before.misses, 2) << buffer.first;
    EXPECT_LE(stats(1).pages_fetched - before.pages_fetched, buffer.count + buffer.count / 4) << buffer.first;
  }
}

TEST_F(TrafficWithoutStrictSaves, ASweepThatEndsOnANeighboursFirstPageTakesOnlyThat) {
  for (PageIndex page = 100; page < 200; ++page) cluster.store(1, segment, page, 1);
  for (PageIndex page = 0; page <= 100; ++page) cluster.store(0, segment, page, 2);
  cluster.run_for(5ms);
  for (PageIndex page = 101; page < 200; ++page)
    ASSERT_EQ(cluster.nodes[1].cache.right(segment, page), Access::Write) << page;
}

TEST_P(TrafficOfEitherPolicy, SparseRandomMissesFetchLittleElse) {
  const SegmentId large = cluster.add_segment(64 * kTrafficPages);
  for (int i = 0; i < 1000; ++i) cluster.load(1, large, cluster.below(64 * kTrafficPages));
  EXPECT_LT(stats(1).resident_pages, 1200);
}

TEST_P(TrafficOfEitherPolicy, AGuessTakesNothingFromAWriter) {
  cluster.store(0, segment, 100, 1);
  for (PageIndex page = 0; page < 100; ++page) cluster.store(1, segment, page, 1);
  cluster.run_for(5ms);
  EXPECT_EQ(stats(0).pages_recalled, 0);
}

TEST(PageCache, ALargeLazySweepSettles) {
  TestCluster cluster(kNoStrictSaves, 1);
  const SegmentId segment = cluster.add_segment(kTrafficPages);
  const Cache& cache = cluster.nodes[0].cache;
  CacheStats settled;
  for (uint64_t sweep = 1; sweep <= 6; ++sweep) {
    if (sweep == 4) settled = cache.stats();
    for (PageIndex page = 0; page < kTrafficPages; ++page) {
      cluster.store(0, segment, page, sweep);
      if (page % kExtentPages == 0) cluster.run_for(8ms);
    }
  }
  EXPECT_EQ(cache.stats().misses, settled.misses);
  EXPECT_EQ(cache.stats().pages_saved, settled.pages_saved);
  EXPECT_EQ(cache.stats().faults, settled.faults);
}

TEST(PageCache, ASecondSweepLosesNoWrite) {
  constexpr PageIndex kSwept = 48 * PageIndex{kExtentPages};
  TestCluster cluster(2);
  const SegmentId segment = cluster.add_segment(kSwept);
  for (uint64_t sweep = 1; sweep <= 2; ++sweep) {
    for (PageIndex page = 0; page < kSwept; ++page) {
      cluster.store(0, segment, page, page + sweep);
      if (page % kExtentPages == 0) cluster.run_for(500us);
    }
    cluster.run_for(sweep == 1 ? 300ms : 0ms);
  }
  for (PageIndex page = 0; page < kSwept; ++page) ASSERT_EQ(cluster.load(1, segment, page), page + 2);
}

TEST(PageCache, StaysWithinItsCapacity) {
  TestCluster cluster(1, {.capacity = 2000 * kPageSize});
  const SegmentId segment = cluster.add_segment(kTrafficPages);
  for (PageIndex page = 0; page < kTrafficPages; ++page) cluster.store(0, segment, page, page + 1);
  cluster.save(0);
  for (PageIndex page = 0; page < kTrafficPages; ++page) ASSERT_EQ(cluster.load(0, segment, page), page + 1);
  cluster.run_for(1ms);
  EXPECT_LE(cluster.nodes[0].memory.filled_pages(), 2000);
}

TEST(PageCache, ASparseTerabyteCostsOnlyWhatIsTouched) {
  TestCluster cluster(2);
  const uint64_t pages = (uint64_t{1} << 40) / kPageSize;
  const SegmentId segment = cluster.add_segment(pages);
  cluster.store(0, segment, pages - 1, 1);
  EXPECT_EQ(cluster.load(1, segment, pages - 1), 1);
  EXPECT_EQ(cluster.load(1, segment, pages / 2), 0);
  EXPECT_LT(cluster.snapshot_bytes(), 2 * kPageSize);
  cluster.zero(1, segment, {0, pages});
  EXPECT_EQ(cluster.load(0, segment, pages - 1), 0);
}

// Every node runs an instruction that needs all of three pages, with no hold window and slow wake-ups.
TEST(PageCache, AnInstructionOnSeveralContendedPagesMakesProgressOnEveryNode) {
  TestCluster cluster(6, {.hold = 0us});
  const SegmentId segment = cluster.add_segment(1000);
  std::vector<int> done(cluster.nodes.size());
  std::function<void(size_t)> attempt = [&](size_t index) {
    cluster.at(cluster.now() + 300us, [&, index] { attempt(index); });
    TestCluster::Node& node = cluster.nodes[index];
    if (node.memory.state(1) == FakeMemory::State::Waiting) return;
    const std::array<PageIndex, 3> pages = {10, 400, 950};
    for (size_t i = 0; i < pages.size(); ++i) {
      if (node.memory.touch(node.cache, 1, segment, pages[(i + index) % 3], Access::Write) == nullptr) return;
    }
    ++done[index];
  };
  for (size_t index = 0; index < done.size(); ++index) attempt(index);
  cluster.run_for(1s);
  EXPECT_GT(std::ranges::min(done), 20);

  const Report report = cluster.inspect(0);
  ASSERT_EQ(report.hot.size(), 3);
  EXPECT_EQ(report.hot[0].nodes.size(), 6);
}

}  // namespace
}  // namespace keyspan::pages
