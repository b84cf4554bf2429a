// P2. A lock is a register: 2t - 1 while the holder of ticket t has it, and 2t once it is back.

#include <utility>

#include "history/checker/checks.h"
#include "history/checker/spans.h"

namespace history {
namespace {

// A lock whose holder died.
struct Abandoned {
  uint64_t ticket;  // 0 if unknown
  Nanos start;
  const Process* undone;  // null if it may have given the lock back itself
};

struct Lock {
  Register state;
  Spans possibly_held;
  std::vector<uint64_t> tickets;                 // that their holders learnt
  std::vector<std::pair<uint64_t, Nanos>> seen;  // a version, and by when it was reached
  std::vector<Abandoned> abandoned;
};

// One successful or unfinished acquire, and what followed it in its process.
struct Tenure {
  EventId acquire;
  std::optional<Snapshot> seen;
  std::optional<EventId> release;
};

class Locks {
 public:
  Locks(Order& order, Findings& findings) : order_(order), findings_(findings) {}

  void note(EventId id, const Process& process, const Record& record) {
    if (record.kind == Kind::Acquire) {
      close();
      if (record.error == 0) tenure_ = {.acquire = id};
      if (record.error == EAGAIN || record.error == EINTR) refused_.push_back(id);
      return;
    }
    if (tenure_ && order_[tenure_->acquire].process != &process) close();
    if (record.kind == Kind::Inspect && record.succeeded()) inspected(id, process, record);
    if (record.kind == Kind::Release && tenure_) {
      tenure_->release = id;
      close();
    }
  }

  void finish() {
    close();
    for (auto& [name, lock] : locks_) {
      lock.state.constrain(order_, "P2 a semop or an undo was repeated or lost", findings_);
      bound_abandoned(lock);
    }
    for (const EventId id : refused_) {
      bool explained = false;
      for_each_lock(*order_[id].record, [&](int, Lock& lock) {
        explained |= lock.possibly_held.touches(order_.gave_up_after(id), order_[id].end);
      });
      if (!explained)
        findings_.add("P2 refused or left asleep while its locks were free", order_.describe(id));
    }
  }

 private:
  template <class Visit>
  void for_each_lock(const Record& record, Visit visit) {
    for (int index = 0; index < kLocks; ++index) {
      if ((record.detail >> index & 1) != 0) visit(index, locks_[{record.object, index}]);
    }
  }

  void inspected(EventId id, const Process& process, const Record& record) {
    const Snapshot seen = Snapshot::unpack(record.value, record.extra);
    if (tenure_ && record.detail != 0) tenure_->seen = seen;
    if (!seen.possible(record.detail))
      return findings_.add("P2 impossible semaphore values", order_.describe(id));
    if (process.header.role == Role::Auditor && seen.witness != kWitnessAtRest) {
      findings_.add("P2 an undo was never applied", order_.describe(id));
    }
    for (int index = 0; index < kLocks; ++index) {
      Lock& lock = locks_[{record.object, index}];
      const uint64_t version = uint64_t{2} * seen.tickets[index] - 1 + seen.locks[index];
      lock.state.read(version, id);
      lock.seen.emplace_back(version, order_[id].end);
    }
  }

  void close() {
    if (!tenure_) return;
    const Tenure tenure = *std::exchange(tenure_, std::nullopt);
    const Event acquire = order_[tenure.acquire];
    const EventId back = tenure.release ? *tenure.release : order_.after_death(*acquire.process);
    for_each_lock(*acquire.record, [&](int index, Lock& lock) {
      const uint64_t ticket = tenure.seen ? tenure.seen->tickets[index] : 0;
      if (ticket == 0) {
        lock.state.maybe_write(acquire.start);
        lock.state.maybe_write(acquire.start);
      } else {
        lock.state.write(2 * ticket - 1, tenure.acquire);
        lock.state.write(2 * ticket, back);
        lock.tickets.push_back(ticket);
      }
      if (order_[back].end == kNever) {
        lock.abandoned.push_back({ticket, acquire.start, tenure.release ? nullptr : acquire.process});
      } else {
        lock.possibly_held.add(acquire.start, order_[back].end);
      }
    });
  }

  // A dead holder had the lock until someone saw a later state. If it never learnt its ticket, it can
  // only have had one that nobody else did.
  void bound_abandoned(Lock& lock) {
    std::ranges::sort(lock.seen);
    for (size_t i = lock.seen.size(); i-- > 1;) {
      lock.seen[i - 1].second = std::min(lock.seen[i - 1].second, lock.seen[i].second);
    }
    std::ranges::sort(lock.tickets);
    uint64_t last_unclaimed = lock.seen.empty() ? 0 : (lock.seen.back().first + 1) / 2;
    while (last_unclaimed > 0 && std::ranges::binary_search(lock.tickets, last_unclaimed)) --last_unclaimed;
    for (const auto& [known, start, undone] : lock.abandoned) {
      const uint64_t ticket = known != 0 ? known : last_unclaimed;
      const auto later = std::ranges::lower_bound(lock.seen, std::pair(2 * ticket, Nanos{0}));
      const Nanos free_by = later == lock.seen.end() ? kNever : later->second;
      lock.possibly_held.add(start, free_by);
      if (known != 0 && undone != nullptr) order_.note_undo_seen(*undone, free_by);
    }
  }

  Order& order_;
  Findings& findings_;
  std::map<std::pair<uint32_t, int>, Lock> locks_;
  std::optional<Tenure> tenure_;
  std::vector<EventId> refused_;
};

}  // namespace

void check_locks(Order& order, Findings& findings) {
  Locks locks(order, findings);
  order.for_each_call(
      [&](EventId id, const Process& process, const Record& record) { locks.note(id, process, record); });
  locks.finish();
}

}  // namespace history
