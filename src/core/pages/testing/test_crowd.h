#pragma once

// Threads that add to counters in a few pages, by a remote execution where the page is pinned. For tests.

#include "pages/testing/test_cluster.h"
#include "pages/testing/test_executions.h"

namespace keyspan::pages {

// Checks that the accesses to each counter are those of one true memory.
class Crowd {
 public:
  struct Habit {
    Duration gap = 1ms;  // between accesses, at most
    PageIndex pages = 1;
    unsigned write_percent = 50;
    unsigned unfit_percent = 0;  // of remote executions turn out to need the page
    int stride = 0;              // between the offsets that its faults report
  };

  explicit Crowd(TestCluster& cluster) : segment(cluster.add_segment(kExtentPages)), cluster_(cluster) {
    for (TestCluster::Node& node : cluster.nodes) {
      node.memory.on_begin_remote_exec = [this](const Fault& fault) {
        cluster_.at(cluster_.now() + 30us, [this, fault] { begin_remote_exec(fault); });
      };
      node.memory.on_end_remote_exec = [this](const Fault& fault,
                                              const std::optional<x86::Registers>& registers) {
        if (registers && threads_.contains(fault.thread)) finish(threads_[fault.thread], *registers);
      };
    }
  }

  void start(size_t node, const Habit& habit) {
    threads_[++last_thread_] = {node, habit};
    schedule(last_thread_, 0us);
  }

  void stop_writing(size_t node) {
    for (auto& [id, thread] : threads_) {
      if (thread.node == node) thread.habit.write_percent = 0;
    }
  }

  // They may be in the middle of an access.
  void kill(size_t node) {
    std::erase_if(threads_, [&](const auto& entry) {
      if (entry.second.node == node) cluster_.nodes[node].memory.end_thread(entry.first);
      return entry.second.node == node;
    });
  }

  // Every access must end.
  void stop() {
    stopping_ = true;
    ASSERT_TRUE(cluster_.run_until([&] { return threads_.empty(); }));
    stopping_ = false;
  }

  uint64_t total(uint64_t CacheStats::* counter) const {
    uint64_t sum = 0;
    for (const TestCluster::Node& node : cluster_.nodes) sum += node.cache.stats().*counter;
    return sum;
  }

  // How much a statistic grows in that time.
  uint64_t growth(uint64_t CacheStats::* counter, Duration time) {
    const uint64_t before = total(counter);
    cluster_.run_for(time);
    return total(counter) - before;
  }

  struct Counter {
    uint64_t begun = 0;
    uint64_t reached = 0;
    std::set<uint64_t> drawn;
  };

  const SegmentId segment;
  std::map<PageIndex, Counter> counters;
  uint64_t bus_errors = 0;

 private:
  struct Thread {
    size_t node = 0;
    Habit habit;
    bool busy = false;
    Time idle_until;
    PageIndex page = 0;
    uint64_t amount = 0;
    uint64_t least = 0;
    uint16_t offset = 0;
  };

  void schedule(uint32_t id, Duration delay) {
    cluster_.at(cluster_.now() + delay, [this, id] { act(id); });
  }

  void act(uint32_t id) {
    if (!threads_.contains(id)) return;
    Thread& thread = threads_[id];
    TestCluster::Node& node = cluster_.nodes[thread.node];
    schedule(id, 40us);
    if (node.memory.state(id) == FakeMemory::State::Waiting || cluster_.now() < thread.idle_until) return;
    if (node.memory.state(id) == FakeMemory::State::Failed) {
      ++bus_errors;
      thread.busy = false;
    }
    if (!thread.busy) {
      if (stopping_) return void(threads_.erase(id));
      thread.busy = true;
      thread.page = cluster_.below(thread.habit.pages);
      thread.offset = (thread.offset + thread.habit.stride) % kPageSize;
      thread.amount = cluster_.below(100) < thread.habit.write_percent ? 1 : 0;
      thread.least = counters[thread.page].reached;
      counters[thread.page].begun += thread.amount;
    }
    const Access access = thread.amount != 0 ? Access::Write : Access::Read;
    if (char* bytes = node.memory.touch(node.cache, id, segment, thread.page, access, thread.offset))
      finish(thread, run_here(fetch_and_add(0, thread.amount), bytes));
  }

  void begin_remote_exec(Fault fault) {
    if (!threads_.contains(fault.thread)) return;
    const Thread& thread = threads_[fault.thread];
    Cache& cache = cluster_.nodes[thread.node].cache;
    fault.may_exec_remotely = cluster_.below(100) >= thread.habit.unfit_percent;
    fault.may_exec_remotely ? cache.exec_remotely(fault, fetch_and_add(0, thread.amount))
                            : cache.fault(fault);
  }

  void finish(Thread& thread, const x86::Registers& registers) {
    Counter& counter = counters[thread.page];
    const uint64_t found = registers.general[0];
    ASSERT_GE(found, thread.least) << "stale";
    ASSERT_LE(found + thread.amount, counter.begun) << "an addition took effect twice";
    ASSERT_TRUE(thread.amount == 0 || counter.drawn.insert(found).second) << "an addition was lost";
    counter.reached = std::max(counter.reached, found + thread.amount);
    thread.busy = false;
    thread.idle_until =
        cluster_.now() + thread.habit.gap / 2 + Duration(cluster_.below(thread.habit.gap.count() / 2 + 1));
  }

  TestCluster& cluster_;
  std::map<uint32_t, Thread> threads_;
  uint32_t last_thread_ = 1;
  bool stopping_ = false;
};

}  // namespace keyspan::pages
