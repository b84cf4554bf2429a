// Workers take locks with SEM_UNDO and move units between accounts, all in one set. Calls are atomic and
// happen once. A dead worker's adjustments are applied once, and never while it can act.

#include <numeric>

#include "base/probe.h"
#include "sim/workload.h"

namespace keyspan::sim {
namespace {

constexpr int kLocks = 3;
constexpr int kAccounts = 3;
constexpr int kMostSeats = 6;
constexpr int kOpeningBalance = 4;
constexpr int kMostTransfers = 30000;

// The layout of the set.
constexpr int kFirstLock = 0;
constexpr int kFirstAccount = kFirstLock + kLocks;
constexpr int kFirstBadge = kFirstAccount + kAccounts;  // each seat's worker holds one for life
constexpr int kHeld = kFirstBadge + kMostSeats;         // counts the locks held, from kHeldBase
constexpr int kTransfers = kHeld + 1;
constexpr int kSetSize = kTransfers + 1;
constexpr int kHeldBase = 100;  // so that an adjustment applied twice is not hidden by the clamp at zero

constexpr Duration kUndoPatience = 30s;

int opening_value(int number) {
  if (number >= kFirstAccount && number < kFirstBadge) return kOpeningBalance;
  return number == kHeld ? kHeldBase : number == kTransfers ? 0 : 1;
}

class SemaphoreWorkload final : public Workload {
 public:
  SemaphoreWorkload(Cluster& cluster, const Tempo& tempo)
      : Workload(cluster, tempo, cluster.sim().random().between(2, kMostSeats)) {}

  Task set_up(Process& process) override {
    const sysv::Result made = co_await process.call(get(sysv::Kind::Set, IPC_PRIVATE, kSetSize, kCreate));
    id_ = static_cast<int32_t>(made.value);
    Ops ops;
    for (int number = 0; number < kSetSize; ++number) ops.push_back(op(number, opening_value(number)));
    const sysv::Result filled = co_await process.call(operate(id_, ops));
    if (filled.value != 0) unexpected(process, "semaphores: the first semop", filled);
  }

  Task work(Process& process, int seat) override {
    co_await take_badge(process, seat);
    while (carries_on()) {
      co_await think(process);
      const int choice = random_.below(5);
      if (choice < 2) {
        const bool abandons = random_.percent(5);
        co_await lock(process, abandons);
        if (abandons) co_return;
      } else if (choice < 4) {
        co_await transfer(process);
      } else {
        co_await look(process);
      }
    }
  }

  Task release(Process& /*process*/) override { co_return; }

  Task audit(Process& process) override {
    Ops ops;
    for (int lock = 0; lock < kLocks; ++lock) ops.push_back(op(kFirstLock + lock, -1));
    for (int seat = 0; seat < kMostSeats; ++seat) ops.push_back(op(kFirstBadge + seat, -1));
    for (size_t i = ops.size(); i-- > 0;) ops.push_back(op(ops[i].number, 1));
    const Interruption limit{kUndoPatience, EAGAIN};
    const sysv::Result result = co_await process.call(operate(id_, ops), limit);
    sim_.require(result.value != -EAGAIN, "semaphores: the adjustments of a dead process were never applied");
    if (result.value != 0) unexpected(process, "semaphores: the last semop", result);
    co_await look(process);
  }

 private:
  Task take_badge(Process& process, int seat) {
    // A worker on any node may have seen its predecessor end, and so must see its undo. That says nothing
    // about a third, whose call may still be on its way.
    Badge& badge = badges_[seat];
    const bool must_be_free =
        badge.holder != nullptr && badge.holder->is_seen_to_end() && badge.unanswered == 0;
    ++badge.unanswered;
    const sysv::Result result =
        co_await process.call(operate(id_, op(kFirstBadge + seat, -1, SEM_UNDO | IPC_NOWAIT)));
    --badge.unanswered;
    if (result.value == 0) {
      badge.holder = &process;
    } else if (result.value != -EAGAIN) {
      unexpected(process, "semaphores: taking a badge", result);
    }
    sim_.require(result.value != -EAGAIN || !must_be_free,
                 "semaphores: {} saw a process end, but not its undo", process.name());
  }

  Task lock(Process& process, bool abandons) {
    std::vector<int> locks{static_cast<int>(random_.below(kLocks))};
    if (random_.percent(50)) locks.push_back((locks[0] + 1) % kLocks);
    const int flags = SEM_UNDO | (random_.percent(15) ? IPC_NOWAIT : 0);
    const Interruption limit = impatience(random_.one_of({EAGAIN, EINTR}));
    Ops ops{op(kHeld, static_cast<int>(locks.size()), SEM_UNDO)};
    for (int lock : locks) ops.push_back(op(kFirstLock + lock, -1, flags));

    const sysv::Result taken = co_await process.call(operate(id_, ops), limit);
    if (taken.value != 0) {
      const bool may_refuse = (flags & IPC_NOWAIT) != 0 && taken.value == -EAGAIN;
      if (!may_refuse && taken.value != -limit.error) unexpected(process, "semaphores: a lock", taken);
      co_return;
    }
    for (int lock : locks) {
      const Process* last = std::exchange(owners_[lock], &process);
      if (last == nullptr) continue;
      KS_PROBE("sim: a lock was freed by undo");
      sim_.require(!last->can_act(), "semaphores: {} got a lock that {} holds", process.name(), last->name());
    }
    for (int turns = random_.between(1, 2); turns > 0; --turns) {
      co_await think(process);
      for (int lock : locks) {
        sim_.require(owners_[lock] == &process, "semaphores: {} ran on after it lost its lock",
                     process.name());
      }
    }
    if (abandons) co_return;

    for (int lock : locks) owners_[lock] = nullptr;
    for (sysv::SemOp& step : ops) step = op(step.number, -step.change, SEM_UNDO);
    const sysv::Result given = co_await process.call(operate(id_, ops));
    if (given.value != 0) unexpected(process, "semaphores: an unlock", given);
  }

  // It always has a time-out, since nobody need ever refill the account.
  Task transfer(Process& process) {
    if (transfers_possible_ == kMostTransfers) co_return;
    const int amount = random_.between(1, 3);
    Ops ops{op(kTransfers, 1)};
    ops.push_back(op(kFirstAccount + random_.below(kAccounts), -amount));
    ops.push_back(op(kFirstAccount + random_.below(kAccounts), amount));
    const Interruption limit{random_.spread(100us, 1s), EAGAIN};
    ++transfers_possible_;
    const sysv::Result result = co_await process.call(operate(id_, ops), limit);
    if (result.value == 0) {
      ++transfers_certain_;
    } else if (result.value == -EAGAIN) {
      --transfers_possible_;
    } else {
      unexpected(process, "semaphores: a transfer", result);
    }
  }

  Task look(Process& process) {
    const int at_least = transfers_certain_;
    const sysv::Result result = co_await process.call(control(sysv::Kind::Set, id_, GETALL));
    if (result.value != 0) co_return unexpected(process, "semaphores: GETALL", result);
    const std::vector<uint16_t> values = values_of(result);
    const auto sum = [&](int first, int count) {
      return std::accumulate(&values[first], &values[first + count], 0);
    };
    const auto check = [&](bool kept, const char* what) {
      sim_.require(kept, "semaphores: {}: {}", what, fmt::join(values, " "));
    };
    check(values.size() == kSetSize, "the set has the wrong size");
    for (int number = 0; number < kSetSize; ++number) {
      check(opening_value(number) != 1 || values[number] <= 1, "a lock was given back twice");
    }
    check(sum(kFirstLock, kLocks) + values[kHeld] == kLocks + kHeldBase,
          "a lock or its undo was applied in part");
    check(sum(kFirstAccount, kAccounts) == kAccounts * kOpeningBalance, "a transfer was applied in part");
    check(values[kTransfers] >= at_least, "a confirmed call has vanished");
    check(values[kTransfers] <= transfers_possible_, "a call took effect twice, or after it failed");
  }

  struct Badge {
    const Process* holder = nullptr;  // the last that was known to have it
    int unanswered = 0;
  };

  int32_t id_ = 0;
  std::array<const Process*, kLocks> owners_{};
  std::array<Badge, kMostSeats> badges_{};
  int transfers_certain_ = 0;
  int transfers_possible_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_semaphore_workload(Cluster& cluster, const Tempo& tempo) {
  return std::make_unique<SemaphoreWorkload>(cluster, tempo);
}

}  // namespace keyspan::sim
