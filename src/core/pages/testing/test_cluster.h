#pragma once

// Caches and directories joined by ordered sessions with random delays, on simulated time. For tests.

#include <gtest/gtest.h>

#include <cstring>
#include <deque>
#include <random>

#include "pages/directory/directory.h"
#include "pages/protocol.h"
#include "pages/testing/fake_memory.h"

namespace keyspan::pages {

inline constexpr PagePolicy kNoStrictSaves{.strict_saves = false};

class TestCluster : public Clock {
 public:
  struct Node : ShardPort {
    Node(TestCluster& owner, const CacheOptions& options)
        : cluster(owner), cache(owner.settings, owner, memory, options) {}
    void submit(ShardId shard, Bytes command) override {
      cluster.send_command(origin, shard, std::move(command));
    }
    bool may_return(const Origin& expelled) const override { return cluster.awaited.contains(expelled.node); }
    MapVersion map_version() const override { return cluster.map_version_; }

    TestCluster& cluster;
    FakeMemory memory;
    Cache cache;
    Origin origin;
    bool admitted = false;
  };

  explicit TestCluster(size_t node_count, const CacheOptions& options = {}, uint64_t seed = 1,
                       ShardId shards = 5)
      : TestCluster(PagePolicy(), node_count, options, seed, shards) {}

  TestCluster(const PagePolicy& policy, size_t node_count, const CacheOptions& options = {},
              uint64_t seed = 1, ShardId shards = 5)
      : random(seed) {
    settings.pages = policy;
    settings.object_shards = 1;
    settings.page_shards = shards;
    for (ShardId shard = 1; shard <= shards; ++shard) rebirth(shard, 0);
    for (size_t index = 0; index < node_count; ++index) {
      nodes.emplace_back(*this, options).origin.node = index + 1;
      admit(index);
    }
  }

  Time now() const override {
    ++clock_readings;
    return now_;
  }
  WallTime wall() const override { return WallTime(now_.time_since_epoch()); }
  uint64_t below(uint64_t bound) { return random() % bound; }

  void admit(size_t index) {
    Node& node = nodes[index];
    node.origin.incarnation = ++last_incarnation_;
    node.admitted = true;
    node.cache.begin(node.origin, node);
    for (const SegmentInfo& segment : segments) node.cache.attach(segment);
  }

  // Each shard hears of it in its own time, and until then may take commands that were on their way.
  void expel(size_t index) {
    Node& node = nodes[index];
    node.cache.end();
    node.admitted = false;
    ++map_version_;
    for (const auto& [id, unused] : shards_) {
      at(now_ + delay(), [this, id, origin = node.origin] {
        shards_[id].expelled.insert(origin);
        step(id, [&](Machine& machine, Step& output) {
          machine.set_standing(origin, Standing::Expelled, output);
        });
      });
    }
  }

  // Short of expulsion.
  void set_standing(size_t index, Standing standing) {
    for (const auto& [id, unused] : shards_) {
      step(id, [&](Machine& machine, Step& output) {
        machine.set_standing(nodes[index].origin, standing, output);
      });
    }
  }

  void lose_shard(ShardId shard, MapVersion version) {
    map_version_ = version;
    rebirth(shard, version);
    for (Node& node : nodes) {
      if (node.admitted) node.cache.on_shard_lost(shard);
    }
  }

  SegmentId add_segment(uint64_t pages, MapVersion born = 1, KeySpaceId space = 0) {
    const SegmentId kind = settings.pages.strict_saves ? 0 : kLazySegment;
    segments.push_back({kind | (segments.size() + 1), pages * kPageSize, born, 0, space});
    for (Node& node : nodes) node.cache.attach(segments.back());
    return segments.back().id;
  }

  // Replaces the shard's second copy by one restored from its first. The two must go on agreeing.
  void recopy(ShardId id) {
    Shard& shard = shards_[id];
    const Bytes snapshot = shard.head->snapshot();
    ASSERT_TRUE(snapshot == shard.tail->snapshot());
    shard.tail = make_directory({id, settings});
    shard.tail->restore(snapshot);
  }

  size_t snapshot_bytes() {
    size_t total = 0;
    for (auto& [id, shard] : shards_) total += shard.head->snapshot().size();
    return total;
  }

  void at(Time time, std::function<void()> event) { events_.emplace(time, std::move(event)); }

  // Returns whether `done` came true in time.
  bool run_until(const std::function<bool()>& done, Duration limit = 10s) {
    for (const Time end = now_ + limit; !done();) {
      Node& due = *std::ranges::min_element(nodes, {}, [](Node& node) { return node.cache.next_deadline(); });
      const Time event = events_.empty() ? kNever : events_.begin()->first;
      const Time tick = std::max(due.cache.next_deadline(), now_ + 1us);
      now_ = std::max(now_, std::min({event, tick, end}));
      if (std::min(event, tick) > end) return false;
      if (event <= tick) {
        events_.extract(events_.begin()).mapped()();
      } else {
        due.cache.tick();
      }
    }
    return true;
  }

  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }

  // One access by the node's first thread, seen through. Null for SIGBUS.
  char* access(size_t index, SegmentId segment, PageIndex page, Access kind, uint32_t thread = 1) {
    Node& node = nodes[index];
    for (int tries = 0; tries < 100; ++tries) {
      if (char* bytes = node.memory.touch(node.cache, thread, segment, page, kind)) return bytes;
      KS_CHECK(run_until([&] { return node.memory.state(thread) != FakeMemory::State::Waiting; }));
      if (node.memory.state(thread) == FakeMemory::State::Failed) return nullptr;
      run_for(20us);
    }
    check_failed("an access makes progress", __FILE__, __LINE__);
  }

  std::optional<uint64_t> load(size_t index, SegmentId segment, PageIndex page) {
    const char* bytes = access(index, segment, page, Access::Read);
    if (bytes == nullptr) return std::nullopt;
    uint64_t value = 0;
    std::memcpy(&value, bytes, sizeof(value));
    return value;
  }

  void store(size_t index, SegmentId segment, PageIndex page, uint64_t value) {
    char* bytes = access(index, segment, page, Access::Write);
    ASSERT_NE(bytes, nullptr);
    std::memcpy(bytes, &value, sizeof(value));
  }

  // Starts something with a completion callback, and waits for it.
  void await(const std::function<void(std::function<void()>)>& start) {
    bool done = false;
    start([&] { done = true; });
    KS_CHECK(run_until([&] { return done; }));
  }

  void zero(size_t index, SegmentId segment, PageRange range) {
    await([&](const auto& done) { nodes[index].cache.zero(segment, range, done); });
  }

  void save(size_t index, uint32_t thread = 1) {
    call(index, {.thread = thread, .process = thread, .key = 1, .releases = true});
  }

  // What a detach saves.
  void leave(size_t index, uint32_t process = 1) {
    nodes[index].cache.disown(process);
    await([&](const auto& done) { nodes[index].cache.release(0, done); });
  }

  // A call that succeeds once its process's writes are saved, and no sooner than `lasts`.
  void call(size_t index, const SyncCall& call, Duration lasts = {}) {
    Cache& cache = nodes[index].cache;
    const Time end = now_ + lasts;
    await([&](const auto& done) {
      if (cache.begin_call(call, done) == Saving::None) done();
    });
    if (now_ < end) run_for(end - now_);
    cache.end_call(call.thread, true);
  }

  Report inspect(size_t index) {
    std::optional<Report> report;
    nodes[index].cache.inspect(1s, [&](Report found) { report = std::move(found); });
    KS_CHECK(run_until([&] { return report.has_value(); }));
    return *report;
  }

  Settings settings;
  std::mt19937_64 random;
  std::deque<Node> nodes;
  std::vector<SegmentInfo> segments;
  std::set<NodeId> awaited;  // others are known to have lost their memory once they are expelled
  Duration least_delay = 100us;
  Duration extra_delay = 50us;
  bool stragglers = false;  // now and then a message takes 50 times as long
  size_t largest_message = 0;
  uint64_t guessed_writes = 0;  // pages
  size_t commands_sent = 0;
  mutable size_t clock_readings = 0;
  Epoch epoch = 0;  // of every shard
  Rationing rationing;
  int64_t charged = 0;

 private:
  struct Shard {
    std::unique_ptr<Machine> head;
    std::unique_ptr<Machine> tail;
    MapVersion lost_at = 0;
    std::set<Origin> expelled;
  };

  struct Output : Step {
    void notify(const Origin& to, Bytes notice) override { notices.emplace_back(to, std::move(notice)); }
    void notify_twice(const Origin& to, Bytes notice) override {
      previews.emplace_back(to, notice);
      notify(to, std::move(notice));
    }
    void charge(Account, int64_t bytes) override { charged += bytes; }
    std::vector<std::pair<Origin, Bytes>> notices;
    std::vector<std::pair<Origin, Bytes>> previews;
    int64_t charged = 0;
  };

  void rebirth(ShardId id, MapVersion version) {
    const Birth birth{id, settings, 1, version};
    shards_[id] = {make_directory(birth), make_directory(birth), version, shards_[id].expelled};
  }

  Duration delay() {
    const Duration usual = least_delay + Duration(below(extra_delay.count()));
    return stragglers && below(30) == 0 ? 50 * usual : usual;
  }

  // Runs `event` after the session's earlier ones in that direction, unless the shard is lost first.
  void in_order(const Origin& origin, ShardId id, bool to_shard, size_t size, std::function<void()> event) {
    largest_message = std::max(largest_message, size);
    Time& last = last_arrival_[{origin, id, to_shard}];
    last = std::max(last, now_ + delay());
    at(last, [this, id, lost_at = shards_[id].lost_at, event = std::move(event)] {
      if (shards_[id].lost_at == lost_at) event();
    });
  }

  void send_command(const Origin& from, ShardId id, Bytes command) {
    const Command decoded = decode_command(command).value();
    if (const auto* request = std::get_if<Request>(&decoded);
        request != nullptr && request->access == Access::Write)
      guessed_writes += (request->guessed - request->proven).count();
    const size_t size = command.size();
    ++commands_sent;
    in_order(from, id, true, size, [this, from, id, command = std::move(command)] {
      if (shards_[id].expelled.contains(from)) return;
      step(id, [&](Machine& machine, Step& output) { machine.apply(from, command, output); });
    });
  }

  void step(ShardId id, const std::function<void(Machine&, Step&)>& take) {
    Output head;
    Output tail;
    head.wall = tail.wall = wall();
    head.moment = tail.moment = {epoch, now_ - 1h};
    head.map_version = tail.map_version = map_version_;
    head.rationing = tail.rationing = rationing;
    take(*shards_[id].head, head);
    take(*shards_[id].tail, tail);
    ASSERT_TRUE(head.notices == tail.notices);
    ASSERT_EQ(head.charged, tail.charged);
    charged += head.charged;
    for (const auto& [to, notice] : head.previews) {
      at(now_ + delay(), [this, id, to, notice] {
        Node& node = nodes[to.node - 1];
        if (node.admitted && node.origin == to) node.cache.on_preview(id, notice);
      });
    }
    for (const auto& [to, notice] : head.notices) {
      in_order(to, id, false, notice.size(), [this, id, to, notice] {
        Node& node = nodes[to.node - 1];
        if (node.admitted && node.origin == to) node.cache.on_notice(id, notice);
      });
    }
  }

  Time now_{1h};
  MapVersion map_version_ = 1;
  Incarnation last_incarnation_ = 0;
  std::map<ShardId, Shard> shards_;
  std::multimap<Time, std::function<void()>> events_;
  std::map<std::tuple<Origin, ShardId, bool>, Time> last_arrival_;
};

}  // namespace keyspan::pages
