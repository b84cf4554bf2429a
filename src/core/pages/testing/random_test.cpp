// Threads on several nodes read and write at random while nodes are expelled, detach and save. Every
// access is compared with one true memory.

#include <absl/cleanup/cleanup.h>

#include <cstdlib>

#include "base/check.h"
#include "pages/testing/test_cluster.h"

namespace keyspan::pages {
namespace {

using State = FakeMemory::State;

constexpr uint64_t kRandomPages = 3 * kExtentPages + 17;
constexpr size_t kThreadsPerNode = 2;
constexpr uint64_t kPlainSeeds = 100;  // later ones have threads that repeat their work, and so are foreseen

class Trial {
 public:
  Trial(const PagePolicy& policy, uint64_t seed)
      : cluster_(policy, 2 + seed % 4, options(seed), seed, 1 + seed % 3),
        expels_(seed % 3 != 0),
        loops_(seed > kPlainSeeds) {
    cluster_.stragglers = true;
    cluster_.extra_delay = 400us;
    segment_ = cluster_.add_segment(kRandomPages);
    for (TestCluster::Node& node : cluster_.nodes) {
      node.memory.on_leave = [this](const std::shared_ptr<Background>& work) {
        if (cluster_.below(3) != 0) return false;
        cluster_.at(cluster_.now() + Duration(cluster_.below(2'000'000)), [work] { work->finish(); });
        return true;
      };
      node.memory.on_save = [this, &node](const ExtentId& extent) {
        if (cluster_.below(3) != 0) return false;
        cluster_.at(cluster_.now() + Duration(cluster_.below(1'000'000)),
                    [&node, extent] { node.cache.on_unbusy(extent); });
        return true;
      };
    }
    for (size_t node = 0; node < cluster_.nodes.size(); ++node) start_threads(node);
  }

  void run() {
    for (int round = 0; round < 150 && !testing::Test::HasFailure(); ++round) {
      cluster_.run_for(Duration(cluster_.below(4'000'000)));
      if (loops_) cluster_.run_for(Duration(cluster_.below(10'000'000)));
      if (!loops_ || round % 4 == 0) disturb(cluster_.below(cluster_.nodes.size()));
    }
    stopping_ = true;
    for (size_t node = 0; node < cluster_.nodes.size(); ++node) heal(node);
    cluster_.run_for(1s);
    ASSERT_TRUE(threads_.empty()) << "a fault was never answered";
    ASSERT_EQ(saves_open_, 0);
    ASSERT_GT(accesses_, 0);
    check_everything_is_back();
    check_nothing_is_left();
  }

 private:
  struct Thread {
    size_t node = 0;
    PageIndex page = 0;
    int64_t stride = 0;
    int steps_left = 0;
    Access access = Access::Read;
    Time faulted_at;

    // One that loops goes round these, with a call at each null.
    std::vector<std::optional<std::pair<PageIndex, Access>>> loop;
    size_t place = 0;
    bool calling = false;
  };

  static CacheOptions options(uint64_t seed) {
    return {.capacity = (seed % 5 == 0 ? 40 : 100'000) * kPageSize,
            .hold = seed % 2 == 0 ? 0us : 300us,
            .quiet = seed % 7 < 3 ? 3ms : 40ms,
            .bytes_in_flight = (seed % 11 < 3 ? 8 : 4096) * kPageSize};
  }

  void start_threads(size_t node) {
    for (size_t i = 0; i < kThreadsPerNode; ++i) {
      threads_[++last_thread_].node = node;
      if (loops_ && (i == 0 || cluster_.below(2) == 0)) plan_loop(threads_[last_thread_]);
      schedule(last_thread_);
    }
  }

  // A slab that overlaps its neighbours, their edges, and then a tile under a lock.
  void plan_loop(Thread& thread) {
    constexpr PageIndex kSlab = 22;
    const PageIndex first = kExtentPages - 30 + thread.node * kSlab;
    for (const PageIndex page : {first - 2, first - 1})
      thread.loop.emplace_back(std::pair(page, Access::Read));
    for (PageIndex page = first; page <= first + kSlab; ++page)
      thread.loop.emplace_back(std::pair(page, Access::Write));
    thread.loop.emplace_back(std::pair(first + kSlab + 1, Access::Read));
    thread.loop.emplace_back();
    for (const PageIndex page : {600, 601, 602}) thread.loop.emplace_back(std::pair(page, Access::Write));
    thread.loop.emplace_back();
  }

  void call(uint32_t id) {
    Thread& thread = threads_[id];
    const SyncCall::Move move =
        thread.place + 1 == thread.loop.size() ? SyncCall::Move::Give : SyncCall::Move::Take;
    const auto finish = [this, id] {
      cluster_.at(cluster_.now() + Duration(cluster_.below(2'000'000)), [this, id] {
        if (!threads_.contains(id)) return;
        Cache& cache = cluster_.nodes[threads_[id].node].cache;
        if (cluster_.below(8) == 0) cache.wake(id);
        cache.end_call(id, cluster_.below(30) != 0);
        threads_[id].calling = false;
        choose(threads_[id]);
      });
    };
    thread.calling = true;
    // Now and then the pages of a lock are taken without it.
    const SyncCall made{
        .thread = id, .process = id, .object = 1, .key = 1 + id % 7 / 6, .move = move, .releases = true};
    if (cluster_.nodes[thread.node].cache.begin_call(made, finish) == Saving::None) finish();
  }

  void end_threads(size_t node) {
    std::erase_if(threads_, [&](const auto& entry) {
      if (entry.second.node != node) return false;
      cluster_.nodes[node].memory.end_thread(entry.first);
      cluster_.nodes[node].cache.on_unmapped(entry.first, segment_);
      return true;
    });
  }

  void schedule(uint32_t id) {
    cluster_.at(cluster_.now() + Duration(cluster_.below(120'000)), [this, id] { act(id); });
  }

  void choose(Thread& thread) {
    if (!thread.loop.empty()) {
      thread.place = (thread.place + 1) % thread.loop.size();
      if (const auto& next = thread.loop[thread.place]) std::tie(thread.page, thread.access) = *next;
      return;
    }
    if (thread.steps_left-- > 0) {
      thread.page = (thread.page + kRandomPages + thread.stride) % kRandomPages;
      return;
    }
    constexpr std::array<int64_t, 8> kStrides = {0, 0, 1, 1, 1, -1, 7, 30};
    thread.stride = kStrides[cluster_.below(kStrides.size())];
    thread.steps_left = thread.stride == 0 ? 0 : cluster_.below(60);
    thread.page =
        cluster_.below(2) == 0 ? kExtentPages - 3 + cluster_.below(6) : cluster_.below(kRandomPages);
    thread.access = cluster_.below(2) == 0 ? Access::Read : Access::Write;
  }

  void act(uint32_t id) {
    if (!threads_.contains(id)) return;
    Thread& thread = threads_[id];
    TestCluster::Node& node = cluster_.nodes[thread.node];
    schedule(id);
    if (node.memory.state(id) == State::Waiting || thread.calling) return;
    if (node.memory.state(id) == State::Failed) {
      ASSERT_LT(thread.faulted_at, losses_until_) << "SIGBUS with no node away";
      choose(thread);
    }
    if (stopping_) {
      node.cache.on_unmapped(id, segment_);
      return void(threads_.erase(id));
    }
    if (!thread.loop.empty() && !thread.loop[thread.place]) return call(id);
    thread.faulted_at = cluster_.now();
    char* bytes = node.memory.touch(node.cache, id, segment_, thread.page, thread.access);
    if (bytes == nullptr) return;
    check(bytes, thread.page);
    if (thread.access == Access::Write) {
      truth_[thread.page] = cluster_.below(8) == 0 ? 0 : cluster_.random();
      std::memcpy(bytes, contents(thread.page).data(), kPageSize);
    }
    ++accesses_;
    choose(thread);
  }

  std::array<uint64_t, kPageSize / 8> contents(PageIndex page) const {
    std::array<uint64_t, kPageSize / 8> words{};
    words[truth_[page] % words.size()] = truth_[page];
    return words;
  }

  void check(const char* bytes, PageIndex page) {
    ASSERT_NE(bytes, nullptr) << "page " << page << " is lost";
    ASSERT_EQ(std::memcmp(bytes, contents(page).data(), kPageSize), 0) << "page " << page << " is stale";
  }

  void disturb(size_t index) {
    TestCluster::Node& node = cluster_.nodes[index];
    if (!node.admitted || !node.memory.committed) return heal(index);
    if (cluster_.below(4) == 0) {  // no scan here is long enough to send one
      const ExtentId extent = ExtentId::of(segment_, cluster_.below(kRandomPages));
      node.submit(shard_of(cluster_.settings, extent), encode_command(Forewarn{extent}));
    }
    switch (cluster_.below(8)) {
      case 0:
        if (!expels_) break;
        end_threads(index);
        cluster_.expel(index);
        saves_open_ -= std::exchange(saves_of_[index], 0);
        losses_until_ = kNever;
        if (cluster_.below(2) == 0) heal(index);
        break;
      case 1:
        end_threads(index);
        node.cache.detach(segment_);
        if (cluster_.below(2) == 0) cluster_.run_for(Duration(cluster_.below(2'000'000)));
        node.cache.attach(cluster_.segments.front());
        start_threads(index);
        break;
      case 2:
        node.memory.committed = false;
        break;
      case 3:
        cluster_.recopy(1 + cluster_.below(cluster_.settings.page_shards));
        break;
      default:
        ++saves_open_;
        ++saves_of_[index];
        node.cache.save_writes([this, index] {
          --saves_open_;
          --saves_of_[index];
        });
    }
  }

  void heal(size_t index) {
    TestCluster::Node& node = cluster_.nodes[index];
    node.memory.committed = true;
    node.cache.on_deaths_committed();
    if (node.admitted) return;
    cluster_.admit(index);
    start_threads(index);
    if (std::ranges::all_of(cluster_.nodes, &TestCluster::Node::admitted))
      losses_until_ = cluster_.now() + 50ms;
  }

  void check_everything_is_back() {
    EXPECT_EQ(cluster_.inspect(0).lost_pages, 0);
    for (TestCluster::Node& node : cluster_.nodes) {
      if (!cluster_.settings.pages.strict_saves)
        cluster_.await([&](auto done) { node.cache.save_writes(std::move(done)); });
      EXPECT_FALSE(node.cache.has_unsaved_writes());
    }
    for (PageIndex page = 0; page < kRandomPages && !testing::Test::HasFailure(); ++page) {
      check(cluster_.access(0, segment_, page, Access::Read, last_thread_ + 1), page);
    }
  }

  void check_nothing_is_left() {
    for (TestCluster::Node& node : cluster_.nodes) node.cache.detach(segment_);
    cluster_.await(
        [&](auto done) { cluster_.nodes[0].cache.free_segment(cluster_.segments[0], std::move(done)); });
    cluster_.run_for(1s);
    for (TestCluster::Node& node : cluster_.nodes) {
      EXPECT_EQ(node.memory.filled_pages(), 0);
      EXPECT_EQ(node.cache.stats().resident_pages, 0);
      EXPECT_EQ(node.cache.next_deadline(), kNever);
    }
    // A shard remembers only when each incarnation last stored there.
    Incarnation incarnations = 0;
    for (TestCluster::Node& node : cluster_.nodes)
      incarnations = std::max(incarnations, node.origin.incarnation);
    EXPECT_LT(cluster_.snapshot_bytes(), (124 + 28 * incarnations) * cluster_.settings.page_shards);
  }

  TestCluster cluster_;
  bool expels_;
  bool loops_;
  SegmentId segment_ = 0;
  std::vector<uint64_t> truth_ = std::vector<uint64_t>(kRandomPages);
  std::map<uint32_t, Thread> threads_;
  uint32_t last_thread_ = 1;
  std::map<size_t, int> saves_of_;
  int saves_open_ = 0;
  uint64_t accesses_ = 0;
  Time losses_until_;
  bool stopping_ = false;
};

// KEYSPAN_SEEDS sets how many seeds run.
TEST(RandomPages, EveryAccessSeesTheOneTrueMemory) {
  checks_every_step = true;
  const absl::Cleanup stop_checking = [] { checks_every_step = false; };
  const char* wanted = std::getenv("KEYSPAN_SEEDS");
  const uint64_t seeds = wanted == nullptr ? 2 * kPlainSeeds : std::stoull(wanted);
  for (uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    for (const bool strict : {false, true}) Trial({.strict_saves = strict}, seed).run();
  }
}

}  // namespace
}  // namespace keyspan::pages
