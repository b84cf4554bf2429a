#pragma once

// For tests: Callers and tables joined by in-memory sessions, whose messages are delivered in a random order.
// Each table has a twin that is rebuilt from a snapshot before every step and must act the same.

#include <gtest/gtest.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "sysv/address.h"
#include "sysv/client/caller.h"
#include "sysv/home/table.h"
#include "sysv/objects/semaphores.h"
#include "sysv/testing/stopped_clock.h"

namespace keyspan::sysv {

// The result of a call that still sleeps.
inline constexpr std::nullopt_t kBlocked = std::nullopt;

// One thread of a process, which makes one call at a time.
struct Thread final : Waiter {
  void on_result(CallId, Result ended) override {
    EXPECT_FALSE(result.has_value());
    result = std::move(ended);
    if (observer) observer();
  }
  bool can_claim(CallId) override { return running && !handler_due; }
  bool is_running(CallId) override { return running; }
  bool has_halted(CallId) override { return halted; }
  bool can_store(CallId, size_t, bool) override { return has_pages; }

  std::optional<int64_t> value() const { return result ? std::optional(result->value) : std::nullopt; }
  std::string text() const { return std::string(result->data).substr(sizeof(int64_t)); }

  int node = 0;
  Subject subject;
  CallId call = 0;
  bool running = true;
  bool handler_due = false;
  bool halted = false;  // but still held
  bool has_pages = true;
  std::optional<Result> result;
  std::function<void()> observer;
};

class TestCluster {
 public:
  struct Node final : ShardPort, PageHooks {
    Node(const Settings& settings, Origin self) : origin(self), caller(settings, self, clock, *this, *this) {}

    void submit(ShardId shard, Bytes command) override { commands[shard].push_back(std::move(command)); }
    bool is_headed_here(ShardId) const override { return is_head; }
    MapVersion horizon() const override { return last_expulsion; }
    Saving begin_call(const SyncCall& call, std::function<void()> saved) override {
      if (!call.releases || saving == Saving::None) return Saving::None;
      saves.push_back(std::move(saved));
      return saving;
    }
    void free_segment(const SegmentInfo& segment, std::function<void()> done) override {
      frees.emplace_back(segment, std::move(done));
    }

    Origin origin;
    StoppedClock clock;
    Caller caller;
    bool silent = false;  // nothing reaches it or leaves it
    bool expelled = false;
    bool is_head = false;
    MapVersion last_expulsion = 0;  // of another node, that this one knows of
    Saving saving = Saving::None;
    std::vector<std::function<void()>> saves;
    std::vector<std::pair<SegmentInfo, std::function<void()>>> frees;
    std::map<ShardId, std::deque<Bytes>> commands;
    std::map<ShardId, std::deque<Bytes>> notices;
    std::deque<Woken> woken;  // on their way out
  };

  static Settings few_shards(uint16_t count = 4) {
    Settings settings;
    settings.object_shards = count;
    return settings;
  }

  explicit TestCluster(const Settings& chosen = few_shards(), uint64_t seed = 1)
      : settings(chosen), random(seed) {
    for (uint32_t index = 1; index <= 4; ++index) nodes_.emplace_back(settings, Origin{index, 100 + index});
    pass(1000s);
    for (ShardId shard = 0; shard < settings.object_shards; ++shard) {
      births_.push_back({shard, settings, 1, 0});
      tables_.push_back(make_table(births_.back()));
    }
    for (Node& node : nodes_)
      node.caller.set_messenger([&node](const Woken& woken) { node.woken.push_back(woken); });
  }

  Node& node(int index) { return nodes_.at(index); }

  void pass(Duration span) {
    time_ += span;
    for (Node& node : nodes_) node.clock.time += span;
  }

  Thread& spawn(int node) {
    Thread& thread = threads_.emplace_back();
    thread.node = node;
    thread.subject.pid = static_cast<int32_t>(1000 + threads_.size());
    thread.subject.tid = thread.subject.pid + 100000;
    thread.subject.undo = threads_.size();
    return thread;
  }

  void begin(Thread& thread, Request request) {
    thread.result.reset();
    thread.call = node(thread.node).caller.call(thread.subject, std::move(request), thread);
  }

  // A call by a new process, taken as far as it can go.
  Thread& call(int node, Request request) {
    Thread& thread = spawn(node);
    begin(thread, std::move(request));
    settle();
    return thread;
  }

  void interrupt(Thread& thread, int error) { node(thread.node).caller.interrupt(thread.call, error); }

  // One that the kernel does not hold.
  void exit(Thread& thread) { kill(thread, nullptr); }

  // The kernel holds the process until `on_seen`.
  void kill(Thread& thread, std::function<void()> on_seen) {
    thread.running = false;
    node(thread.node).caller.withdraw(thread.call);
    node(thread.node).caller.end_undo_list(thread.subject.undo, thread.subject.pid, std::move(on_seen));
  }

  void set_standing(int index, Standing standing) {
    if (standing == Standing::Expelled) node(index).expelled = node(index).silent = true;
    for (ShardId shard = 0; shard < settings.object_shards; ++shard) {
      step(shard,
           [&](Machine& table, Step& step) { table.set_standing(node(index).origin, standing, step); });
    }
  }

  void move_heads() { ++head_moves_; }

  void lose(ShardId shard) {
    tables_.at(shard).reset();
    for (Node& node : nodes_) {
      node.commands.erase(shard);
      node.notices.erase(shard);
      node.caller.on_shard_lost(shard);
    }
  }

  void give_rebirth(ShardId shard) {
    births_.at(shard).epoch += 3;
    births_.at(shard).lost_at = 9;
    tables_.at(shard) = make_table(births_.at(shard));
  }

  size_t state_bytes(ShardId shard) const { return tables_.at(shard)->snapshot().size(); }

  // Delivers one message, if any can be.
  bool deliver() {
    std::vector<std::tuple<Node*, bool, ShardId>> ready;
    for (Node& node : nodes_) {
      node.caller.tick();
      if (node.silent) continue;
      if (deliver_woken(node)) return true;
      for (const auto& [shard, queue] : node.commands) ready.emplace_back(&node, true, shard);
      for (const auto& [shard, queue] : node.notices) ready.emplace_back(&node, false, shard);
    }
    if (ready.empty()) return false;
    const auto [node, is_command, shard] = ready[random() % ready.size()];
    auto& queues = is_command ? node->commands : node->notices;
    const Bytes message = std::move(queues[shard].front());
    queues[shard].pop_front();
    if (queues[shard].empty()) queues.erase(shard);

    if (!is_command) {
      node->caller.on_notice(shard, message);
    } else if (tables_[shard] == nullptr) {
      node->commands.erase(shard);
      node->caller.on_shard_lost(shard);
    } else {
      ++commands_to[shard];
      step(shard, [&, from = node->origin](Machine& table, Step& step) { table.apply(from, message, step); });
    }
    return true;
  }

  void settle() {
    while (deliver()) {
    }
  }

  const Settings settings;
  std::mt19937_64 random;
  bool check_snapshots = true;
  std::map<ShardId, size_t> commands_to;
  std::map<Uid, int64_t> charged;
  size_t notices_sent = 0;
  size_t most_notices_of_a_step = 0;

 private:
  struct Recorder final : Step {
    void notify(const Origin& to, Bytes notice) override { sent.emplace_back(to, std::move(notice)); }
    void charge(Account account, int64_t bytes) override { charged[user_of(account)] += bytes; }
    std::vector<std::pair<Origin, Bytes>> sent;
    std::map<Uid, int64_t> charged;
  };

  bool deliver_woken(Node& from) {
    const auto waker_of = [&](const Woken& woken) -> Node& {
      return nodes_.at(woken.waker.from.incarnation - 1);
    };
    const auto next =
        std::ranges::find_if(from.woken, [&](const Woken& each) { return !waker_of(each).silent; });
    if (next == from.woken.end()) return false;
    const Woken woken = *next;
    from.woken.erase(next);
    waker_of(woken).caller.on_woken(woken);
    return true;
  }

  void step(ShardId shard, const std::function<void(Machine&, Step&)>& take) {
    Machine* table = tables_.at(shard).get();
    if (table == nullptr) return;
    Recorder original;
    original.wall = time_;
    original.map_version = 7;
    original.moment = {head_moves_, Time() + time_.time_since_epoch()};
    original.keeper = std::ranges::find(nodes_, false, &Node::expelled)->origin;
    if (check_snapshots) {
      Recorder repeated = original;
      const std::unique_ptr<Machine> twin = make_table(births_[shard]);
      twin->restore(table->snapshot());
      take(*twin, repeated);
      take(*table, original);
      EXPECT_TRUE(original.sent == repeated.sent && table->snapshot() == twin->snapshot());
    } else {
      take(*table, original);
    }
    for (const auto& [user, bytes] : original.charged) charged[user] += bytes;
    notices_sent += original.sent.size();
    most_notices_of_a_step = std::max(most_notices_of_a_step, original.sent.size());
    for (auto& [to, notice] : original.sent)
      node(to.incarnation - 1).notices[shard].push_back(std::move(notice));
  }

  WallTime time_;
  Epoch head_moves_ = 0;
  std::deque<Node> nodes_;
  std::deque<Thread> threads_;
  std::vector<Birth> births_;
  std::vector<std::unique_ptr<Machine>> tables_;
};

template <class T>
T read_as(const Bytes& data) {
  T value{};
  EXPECT_EQ(data.size(), sizeof(value));
  if (data.size() == sizeof(value)) copy_out(data, &value);
  return value;
}

inline Control control(Kind kind, int32_t id, int32_t command, int32_t number = 0, int32_t value = 0) {
  return {kind, id, command, number, value, {}};
}

inline int32_t make(TestCluster& cluster, Kind kind, uint64_t size, int32_t key = IPC_PRIVATE) {
  return static_cast<int32_t>(cluster.call(0, Get{kind, key, size, IPC_CREAT | 0600}).value().value());
}

inline Control resize_queue(int32_t id, uint64_t bytes) {
  msqid_ds wanted{};
  wanted.msg_perm.mode = 0600;
  wanted.msg_qbytes = bytes;
  return {Kind::Queue, id, IPC_SET, 0, 0, copy_bytes(&wanted, sizeof(wanted))};
}

}  // namespace keyspan::sysv
