// Decides whether all recorded calls fit into one order.
//
// The workload makes every result name its place in its object's history, so nothing is searched.
// The checks add what must precede what; each process adds its program order. The history is
// linearizable if these edges have no cycle, which needs no clock, and each call can be given a moment
// between its start and its end that respects them.
#pragma once

#include <compare>
#include <vector>

#include "history/checker/history.h"

namespace history {

using EventId = uint32_t;

struct Event {
  Nanos start = 0;
  Nanos end = kNever;  // late by the skew, so that end < start means "certainly before"
  const Process* process = nullptr;
  const Record* record = nullptr;  // null for an undo, or a write by some call in flight
};

class Order {
 public:
  explicit Order(const History& history);

  // Calls visit(EventId, const Process&, const Record&) for each watched call, in program order.
  template <class Visit>
  void for_each_call(Visit visit) const {
    for (EventId id = 0; id < calls_; ++id) visit(id, *events_[id].process, *events_[id].record);
  }

  Event operator[](EventId id) const { return events_[id]; }
  std::string describe(EventId id) const;

  void before(EventId first, EventId second) { edges_.emplace_back(first, second); }

  // Something that happened after the process could no longer act.
  EventId after_death(const Process& process);
  EventId unknown_call(Nanos start);

  // Someone had seen the process's undo by then. If its whole node died, the sends that were in flight there
  // had happened by then or never did.
  void note_undo_seen(const Process& process, Nanos by);

  // A sleeper that gave up saw, at some moment from this one to its end, that it could not go on.
  Nanos gave_up_after(EventId id) const;

  void check(Findings& findings) const;

 private:
  void report_cycle(const std::vector<uint32_t>& unmet, Findings& findings) const;

  const History& history_;
  std::vector<Event> events_;
  EventId calls_ = 0;
  std::map<const Process*, EventId> last_returned_;
  std::vector<EventId> sends_in_flight_;
  std::vector<std::pair<EventId, EventId>> edges_;
};

// Anything whose states are numbered 0, 1, 2... and whose readers and writers know the numbers.
class Register {
 public:
  void read(uint64_t version, EventId event) { uses_.push_back({version, true, event}); }
  void write(uint64_t version, EventId event) { uses_.push_back({version, false, event}); }

  // A write, by a process that died, that may have happened at any time from `start`.
  void maybe_write(Nanos start) {
    ++maybe_;
    first_maybe_ = std::min(first_maybe_, start);
  }

  // Adds its edges. Breaks `rule` if a version has two writers, or none that could have written it.
  void constrain(Order& order, const std::string& rule, Findings& findings);

 private:
  struct Use {
    uint64_t version;
    bool is_read;
    EventId event;

    auto operator<=>(const Use&) const = default;
  };

  std::vector<Use> uses_;
  uint64_t maybe_ = 0;
  Nanos first_maybe_ = kNever;
};

}  // namespace history
