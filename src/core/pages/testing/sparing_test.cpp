// A process must not lose write rights faster than it can regain them.

#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

constexpr uint32_t kWorker = 1;
constexpr uint32_t kNeighbour = 2;

// A segment that holds data, which the neighbour has written and so maps.
class Neighbours {
 public:
  explicit Neighbours(PageIndex pages) : segment(cluster.add_segment(pages)) {
    for (PageIndex page = 0; page < pages; ++page)
      *cluster.access(0, segment, page, Access::Write, kNeighbour) = 1;
    cluster.save(0, kNeighbour);
    before_ = node.cache.stats();
  }

  void keep_releasing() {
    if (stops) return;
    const auto again = [this] {
      ++releases;
      cluster.at(cluster.now() + 1500us, [this] { keep_releasing(); });
    };
    if (node.cache.begin_call({.thread = kNeighbour, .process = kNeighbour, .releases = true}, again) ==
        Saving::None)
      again();
  }

  void add(PageIndex page) {
    ++*reinterpret_cast<uint64_t*>(cluster.access(0, segment, page, Access::Write, kWorker));
    cluster.run_for(2us);
  }

  void sweep(PageIndex pages) {
    for (PageIndex page = 0; page < pages; ++page) add(page);
  }

  // A pass that changes every line of each page, and is followed by a system call.
  void fill(PageIndex pages, int pass) {
    for (PageIndex page = 0; page < pages; ++page) {
      std::fill_n(cluster.access(0, segment, page, Access::Write, kWorker), kPageSize,
                  static_cast<char>(pass));
      cluster.run_for(2us);
    }
    node.memory.make_system_call(kWorker);
  }

  uint64_t misses() const { return node.cache.stats().misses - before_.misses; }
  uint64_t saved() const { return node.cache.stats().pages_saved - before_.pages_saved; }

  TestCluster cluster{2};
  TestCluster::Node& node = cluster.nodes[0];
  SegmentId segment;
  uint64_t releases = 0;
  bool stops = false;

 private:
  CacheStats before_;
};

TEST(Sparing, AScatterGetsEachPageOnlyAFewTimes) {
  for (const PageIndex pages : {100, 1000, 6000}) {
    for (const bool beside_releases : {false, true}) {
      Neighbours node(pages);
      if (beside_releases) node.keep_releasing();
      for (uint64_t left = 30 * pages; left > 0; --left) node.add(node.cluster.below(pages));
      EXPECT_LT(node.misses(), 2 * pages + 100) << pages << " pages, releases: " << beside_releases;
    }
  }
}

TEST(Sparing, ASlowScatterBeginsASilenceAgainAfterEachReport) {
  constexpr PageIndex kPages = 1000;
  Neighbours node(kPages);
  uint64_t misses = 0;
  for (int report = 0; report < 10; ++report) {
    misses = node.misses();
    for (uint64_t left = 20 * kPages; left > 0; --left) {
      node.add(node.cluster.below(kPages));
      node.cluster.run_for(200us);
    }
    node.node.memory.make_system_call(kWorker);
  }
  EXPECT_LT(node.misses() - misses, 4 * kPages);
}

TEST(Sparing, ANeighbourThatKeepsReadingTheHeaderEndsFewSilences) {
  constexpr PageIndex kPages = 3000;
  Neighbours node(kPages);
  node.keep_releasing();
  for (uint64_t left = 30 * kPages; left > 0; --left) {
    node.add(1 + node.cluster.below(kPages - 1));
    if (left % 200 == 0) node.cluster.access(0, node.segment, 0, Access::Read, kNeighbour);
  }
  EXPECT_LT(node.misses(), 2 * kPages);
}

TEST(Sparing, PagesThatAreWrittenAgainStayThoughTheirWriterMakesSystemCalls) {
  constexpr PageIndex kPages = 200;
  Neighbours node(kPages);
  node.keep_releasing();
  for (int pass = 0; pass < 1000; ++pass) {
    node.sweep(kPages);
    node.node.memory.make_system_call(kWorker);
  }
  EXPECT_LT(node.misses(), 10 * kPages);
  EXPECT_GT(node.releases, 100);
}

TEST(Sparing, PagesThatChangeThroughoutAreOnlySampled) {
  constexpr PageIndex kPages = 200;
  Neighbours node(kPages);
  node.keep_releasing();
  for (int pass = 0; pass < 1000; ++pass) node.fill(kPages, pass);
  const auto [releases, peeked] = std::pair(node.releases, node.node.memory.pages_peeked);
  for (int pass = 0; pass < 1000; ++pass) node.fill(kPages, pass);
  EXPECT_GT(node.releases - releases, 100);
  EXPECT_LT(node.node.memory.pages_peeked - peeked, (node.releases - releases) * kPages / 8);

  // They stay when they come to change only in part.
  const uint64_t misses = node.misses();
  for (int pass = 0; pass < 100; ++pass) {
    node.sweep(kPages);
    node.node.memory.make_system_call(kWorker);
  }
  EXPECT_EQ(node.misses(), misses);
}

TEST(Sparing, AWriterThatCannotBeSilentGetsEachPageOnceInATask) {
  constexpr PageIndex kPages = 400;
  Neighbours node(kPages);
  uint64_t misses = 0;
  for (int task = 0; task < 3; ++task) {
    misses = node.misses();
    for (int pass = 0; pass < 2; ++pass) {
      for (PageIndex page = 0; page < kPages; ++page) {
        node.add(page * 7 % kPages);
        node.node.memory.make_system_call(kWorker);
      }
    }
    node.cluster.save(0, kWorker);
  }
  EXPECT_EQ(node.misses() - misses, kPages);
}

TEST(Sparing, ReleasesStopWaitingForANeighbourThatWritesEachPageOnce) {
  constexpr PageIndex kPages = 20;
  Neighbours node(kPages);
  const auto sections = [&] {
    for (int section = 0; section < 100; ++section) {
      node.sweep(kPages);
      node.node.memory.make_system_call(kWorker);
      node.cluster.save(0, kNeighbour);
      node.cluster.save(0, kWorker);
    }
    return node.node.memory.pages_peeked;
  };
  const uint64_t at_first = sections();
  EXPECT_GT(at_first, 0);
  EXPECT_EQ(sections(), at_first);
}

TEST(Sparing, NoRestoreOfPagesThatAReleaseHasSparedIsExact) {
  constexpr PageIndex kPages = 200;
  Neighbours node(kPages);
  const auto work = [&](int passes) {
    for (int pass = 0; pass < passes; ++pass) {
      node.sweep(kPages);
      node.node.memory.make_system_call(kWorker);
    }
  };
  node.keep_releasing();
  work(1000);
  node.stops = true;
  node.cluster.run_for(1s);
  work(2);
  const uint64_t saved = node.saved();
  const uint64_t releases = node.releases;
  node.stops = false;
  node.keep_releasing();
  work(10);
  ASSERT_TRUE(node.releases > releases && node.saved() == saved);
  node.stops = true;
  node.cluster.expel(0);
  node.cluster.run_for(1ms);
  Doubt doubt = Doubt::None;
  node.cluster.nodes[1].cache.recover(node.segment, Remedy::SavedCopyIfExact,
                                      [&](const Report& report) { doubt = report.doubt; });
  node.cluster.run_for(10ms);
  EXPECT_EQ(doubt, Doubt::LaterEffects);
}

TEST(Sparing, ASilentProcessThatStopsWritingIsSavedInTheEnd) {
  Neighbours node(500);
  for (int pass = 0; pass < 2; ++pass) node.sweep(500);
  EXPECT_TRUE(node.cluster.run_until([&] { return !node.node.cache.has_unsaved_writes(); }, 5s));
}

TEST(Sparing, ASystemCallBringsBackTheUsualTimeForQuietPages) {
  Neighbours node(500);
  node.keep_releasing();
  for (int pass = 0; pass < 10; ++pass) node.sweep(500);
  node.cluster.run_for(200ms);
  ASSERT_EQ(node.node.cache.right(node.segment, 250), Access::Write);
  node.stops = true;
  node.cluster.run_for(10ms);
  node.node.memory.make_system_call(kWorker);
  node.cluster.run_for(200ms);
  EXPECT_FALSE(node.node.cache.has_unsaved_writes());
}

TEST(Sparing, AWriterGoesOnAfterItsPagesShardIsLost) {
  Neighbours node(2 * uint64_t{kExtentPages});
  node.add(kExtentPages);
  node.cluster.lose_shard(shard_of(node.cluster.settings, {node.segment, 1}), 2);
  node.keep_releasing();
  for (int pass = 0; pass < 20; ++pass) node.sweep(kExtentPages);
  node.node.cache.check_invariants();
  EXPECT_LT(node.misses(), 3 * kExtentPages);
}

TEST(Sparing, AProvenSweepIsSavedAsItGoes) {
  constexpr PageIndex kPages = 2048;
  Neighbours node(kPages);
  node.node.memory.bound_to_write = {0, kPages};
  node.sweep(kPages);
  node.cluster.save(0, kWorker);
  node.sweep(kPages);
  EXPECT_GT(node.saved(), 2 * kPages - 2 * uint64_t{kExtentPages});
}

TEST(Sparing, AProvenSweepSavesEachExtentInOnePiece) {
  constexpr PageIndex kExtents = 12;
  Neighbours node(kExtents * kExtentPages);
  node.node.memory.bound_to_write = {0, kExtents * kExtentPages};
  size_t commands = 0;
  for (int step = 0; step < 2; ++step) {
    commands = node.cluster.commands_sent;
    node.sweep(kExtents * kExtentPages);
    node.cluster.save(0, kWorker);
  }
  EXPECT_LE(node.cluster.commands_sent - commands, 2 * kExtents + 1);
}

TEST(Sparing, AProvenSweepBesideReleasesSavesEachPageOnce) {
  constexpr PageIndex kPages = 1500;
  constexpr uint64_t kSteps = 10;
  Neighbours node(kPages);
  node.node.memory.bound_to_write = {0, kPages};
  for (uint64_t step = 0; step < kSteps; ++step) {
    node.sweep(kPages);
    node.cluster.save(0, kWorker);
    if (step == 0) node.keep_releasing();
  }
  EXPECT_EQ(node.saved(), kSteps * kPages);
  EXPECT_LE(node.misses(), 2 * kSteps);
  EXPECT_GE(node.releases, kSteps);
}

TEST(Sparing, AReleaseSavesThePagesOfASweepThatHasStopped) {
  constexpr PageIndex kPages = 1000;
  Neighbours node(kPages);
  node.node.memory.bound_to_write = {0, kPages};
  node.sweep(kPages);
  node.cluster.save(0, kWorker);
  node.sweep(400);
  node.node.memory.make_system_call(kWorker);
  node.cluster.save(0, kNeighbour);
  for (PageIndex page = 0; page < 400; ++page)
    ASSERT_NE(node.node.cache.right(node.segment, page), Access::Write) << page;
}

TEST(Sparing, AReadersCopiesOfABufferAreRecalledAtItsFirstPiece) {
  constexpr PageIndex kPages = 4 * uint64_t{kExtentPages};
  Neighbours node(2 * kPages);
  const auto fill = [&](PageIndex pages) {
    for (PageIndex page = 0; page < pages; ++page) {
      if (place_of(page) == 0) node.node.memory.bound_to_write = {page, kExtentPages};
      node.add(page);
    }
  };
  for (int buffer = 0; buffer < 2; ++buffer) {
    fill(kPages);
    node.cluster.save(0, kWorker);
  }
  for (PageIndex page = 0; page <= kPages; ++page) node.cluster.load(1, node.segment, page);
  fill(1);
  node.cluster.run_for(10ms);
  const Cache& reader = node.cluster.nodes[1].cache;
  EXPECT_EQ(reader.right(node.segment, kPages - 1), std::nullopt);
  EXPECT_EQ(reader.right(node.segment, kPages), Access::Read);
}

TEST(Sparing, AReleaseDoesNotWaitUntilADetachedModelIsDropped) {
  constexpr PageIndex kPages = 60 * uint64_t{kExtentPages};
  TestCluster cluster(1);
  const SegmentId model = cluster.add_segment(kPages);
  for (PageIndex page = 0; page < kPages; ++page) cluster.load(0, model, page);
  Cache& cache = cluster.nodes[0].cache;
  cache.detach(model);
  cluster.save(0);
  EXPECT_GT(cache.stats().resident_pages, kPages / 2);
  EXPECT_TRUE(cluster.run_until([&] { return cache.stats().resident_pages == 0; }));
}

TEST(Sparing, AClearedAreaIsSavedOnlyOnceBeforeItsUnprovenSums) {
  constexpr PageIndex kPages = 1024;
  Neighbours node(kPages);
  for (int task = 0; task < 8; ++task) {
    node.node.memory.bound_to_write = {0, kPages};
    for (int stripe = 0; stripe < 8; ++stripe) {
      node.sweep(kPages);
      node.cluster.save(0, kWorker);
    }
    node.sweep(kPages);
    node.node.memory.bound_to_write = {};
    node.sweep(kPages);
    node.cluster.save(0, kWorker);
  }
  EXPECT_LT(node.misses(), 3 * kPages / 2);
}

TEST(Sparing, ASweepWithSeveralPassesIsRarelySavedTwice) {
  constexpr PageIndex kPages = 1024;
  constexpr uint64_t kSteps = 30;
  Neighbours node(kPages);
  node.node.memory.bound_to_write = {0, kPages};
  for (uint64_t step = 0; step < kSteps; ++step) {
    for (int pass = 0; pass < 3; ++pass) node.sweep(kPages);
    node.cluster.save(0, kWorker);
  }
  EXPECT_LE(node.saved(), (kSteps + 3) * kPages);
}

}  // namespace
}  // namespace keyspan::pages
