// Workers use one set in the three ways that have short cuts: a plain lock, a pool of equal units, and waits
// for a count of readers to reach zero. In some runs they also count the sleepers, which closes those short
// cuts.

#include <set>

#include "sim/workload.h"

namespace keyspan::sim {
namespace {

enum Number : uint8_t { kLock, kPool, kReaders, kCount };

constexpr int kMostUnits = 30000;
constexpr Duration kLateCallsEndAfter = 5s;

class HandoverWorkload final : public Workload {
 public:
  HandoverWorkload(Cluster& cluster, const Tempo& tempo)
      : Workload(cluster, tempo, cluster.sim().random().between(2, 8)),
        curiosity_(random_.one_of({0, 2, 20})),
        counting_(random_.one_of({0, 0, 5, 30})) {}

  Task set_up(Process& process) override {
    id_ = static_cast<int32_t>(
        (co_await process.call(get(sysv::Kind::Set, IPC_PRIVATE, kCount, kCreate))).value);
    co_await change(process, op(kLock, 1));
  }

  Task work(Process& process, int /*seat*/) override {
    while (carries_on()) {
      co_await think(process);
      const int choice = random_.below(12);
      if (random_.percent(curiosity_)) {
        co_await look(process);
      } else if (random_.percent(counting_)) {
        co_await count(process);
      } else if (choice < 5) {
        co_await lock(process);
      } else if (choice < 8) {
        co_await take(process);
      } else if (choice < 9) {
        co_await post(process);
      } else if (choice < 10) {
        co_await read(process);
      } else {
        co_await await_readers(process);
      }
    }
  }

  Task release(Process& /*process*/) override { co_return; }

  Task audit(Process& process) override {
    const Interruption limit{30s, EAGAIN};
    const sysv::Result result = co_await process.call(operate(id_, op(kLock, -1, SEM_UNDO)), limit);
    if (result.value != 0) unexpected(process, "hand-overs: the last lock", result);
    contenders_.insert(&process);
    co_await look(process);
  }

 private:
  // Bounds on how many units have moved.
  struct Tally {
    int certain = 0;
    int possible = 0;
  };

  // The calls that may sleep at one semaphore.
  struct Waits {
    std::set<const Process*> open;
    int64_t begun = 0;
  };

  Pending<sysv::Result> wait(Process& process, sysv::SemOp only, Interruption limit) {
    return Pending<sysv::Result>([=, this, &process](const auto& done) {
      Waits& waits = waits_[only.number];
      waits.open.insert(&process);
      ++waits.begun;
      process.call(operate(id_, only), limit).then([&waits, &process, done](sysv::Result result) {
        waits.open.erase(&process);
        done(std::move(result));
      });
    });
  }

  Task count(Process& process) {
    const int number = random_.below(kCount);
    const Waits& waits = waits_[number];
    // A silent machine's processes end at its expulsion, which the counter can know only from its own node.
    const ClusterMap& known = process.programs().agent().node().map();
    const auto lives = [&](const Process* waiter) {
      return !waiter->is_seen_to_end() && !Cluster::is_expelled(waiter->programs(), known);
    };
    const int64_t ended = waits.begun - std::ranges::count_if(waits.open, lives);
    const sysv::Result result = co_await process.call(count_sleepers(id_, number, number == kReaders));
    if (result.value < 0) co_return unexpected(process, "hand-overs: a count", result);
    sim_.require(result.value <= waits.begun - ended,
                 "hand-overs: {} counted {} sleepers at semaphore {}, where at most {} lived", process.name(),
                 result.value, number, waits.begun - ended);
  }

  Task change(Process& process, sysv::SemOp only) {
    const sysv::Result result = co_await process.call(operate(id_, only));
    if (result.value != 0) unexpected(process, "hand-overs: a semop", result);
  }

  // A contender is one from the start of its lock to the return of its unlock, on whatever node.
  bool is_lock_free() {
    std::erase_if(contenders_, [&](const Process* process) {
      return process->died_at() < sim_.now() - kLateCallsEndAfter && cluster_.calm_for(kLateCallsEndAfter);
    });
    return contenders_.empty();
  }

  Task lock(Process& process) {
    const bool tries = random_.percent(curiosity_);
    const bool was_free = is_lock_free();
    const int turn = ++locks_begun_;
    const Interruption limit = impatience(EAGAIN);
    contenders_.insert(&process);
    const sysv::Result taken =
        co_await wait(process, op(kLock, -1, SEM_UNDO | (tries ? IPC_NOWAIT : 0)), limit);
    if (taken.value == 0) {
      const Process* last = std::exchange(owner_, &process);
      sim_.require(last == nullptr || !last->can_act(), "hand-overs: {} got a lock that is held",
                   process.name());
      if (random_.percent(50)) co_await think(process);
      sim_.require(owner_ == &process, "hand-overs: {} ran on after it lost its lock", process.name());
      owner_ = nullptr;
      co_await change(process, op(kLock, 1, SEM_UNDO));
    } else if (taken.value == -EAGAIN && (tries || limit.error != 0)) {
      sim_.require(!was_free || turn != locks_begun_, "hand-overs: {} was refused a free lock",
                   process.name());
    } else {
      unexpected(process, "hand-overs: a lock", taken);
    }
    contenders_.erase(&process);
  }

  Task post(Process& process) {
    const int units = random_.between(1, 4);
    if (posted_.possible + units > kMostUnits) co_return;
    posted_.possible += units;
    co_await change(process, op(kPool, units));
    posted_.certain += units;
  }

  Task take(Process& process) {
    const int units = random_.percent(90) ? 1 : 2;
    const Interruption limit{random_.spread(10ms, 3s), EAGAIN};
    taken_.possible += units;
    const sysv::Result result = co_await wait(process, op(kPool, -units), limit);
    if (result.value == 0) {
      taken_.certain += units;
      sim_.require(taken_.certain <= posted_.possible, "hand-overs: a unit was taken twice");
    } else if (result.value == -EAGAIN) {
      taken_.possible -= units;
    } else {
      unexpected(process, "hand-overs: a take", result);
    }
  }

  Task read(Process& process) {
    co_await change(process, op(kReaders, 1, SEM_UNDO));
    readers_[&process] = sim_.now();
    co_await think(process);
    readers_.erase(&process);
    co_await change(process, op(kReaders, -1, SEM_UNDO));
  }

  Task await_readers(Process& process) {
    const Instant began = sim_.now();
    const Interruption limit = impatience(EINTR);
    const sysv::Result result = co_await wait(process, op(kReaders, 0), limit);
    if (result.value != 0 && result.value != -limit.error) unexpected(process, "hand-overs: a wait", result);
    const auto stayed = [&](const auto& reader) { return reader.second < began && reader.first->can_act(); };
    sim_.require(result.value != 0 || std::ranges::none_of(readers_, stayed),
                 "hand-overs: {} saw a zero that never was", process.name());
  }

  Task look(Process& process) {
    const bool was_free = is_lock_free();
    const int turn = locks_begun_;
    const int posted = posted_.certain;
    const int taken = taken_.certain;
    const sysv::Result result = co_await process.call(control(sysv::Kind::Set, id_, GETALL));
    if (result.value != 0) co_return unexpected(process, "hand-overs: GETALL", result);
    const std::vector<uint16_t> values = values_of(result);
    sim_.require(values[kLock] <= 1, "hand-overs: a lock was given back twice");
    sim_.require(values[kLock] == 1 || !was_free || turn != locks_begun_,
                 "hand-overs: a free lock shows as held");
    sim_.require(values[kPool] >= posted - taken_.possible && values[kPool] <= posted_.possible - taken,
                 "hand-overs: the pool has {} units, which is not what was left", values[kPool]);
  }

  const int curiosity_;  // percent of calls
  const int counting_;
  std::array<Waits, kCount> waits_;
  int32_t id_ = 0;
  const Process* owner_ = nullptr;
  std::set<const Process*> contenders_;
  int locks_begun_ = 0;
  Tally posted_;
  Tally taken_;
  std::map<const Process*, Instant> readers_;  // since when
};

}  // namespace

std::unique_ptr<Workload> make_handover_workload(Cluster& cluster, const Tempo& tempo) {
  return std::make_unique<HandoverWorkload>(cluster, tempo);
}

}  // namespace keyspan::sim
