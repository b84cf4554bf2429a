#include "history/checker/order.h"

#include <fmt/format.h>

#include <numeric>

namespace history {
namespace {

constexpr char kIndent[] = "\n      ";

std::string rule_for(const Event& event) {
  if (event.record == nullptr) return "P2 undo before its process stopped";
  if (event.record->is_access()) return "P4 stale or early value";
  switch (event.record->kind) {
    case Kind::Acquire:
    case Kind::Release:
    case Kind::Inspect:
      return "P2 set not linearizable";
    case Kind::Send:
    case Kind::Receive:
      return "P3 queue not linearizable";
    default:
      return "P1 id not linearizable";
  }
}

}  // namespace

Order::Order(const History& history) : history_(history) {
  for (const Process& process : history.processes) {
    std::optional<EventId> previous;
    for (const Record& record : process.records) {
      if (!record.watched()) continue;
      const EventId id = calls_++;
      events_.push_back(
          {record.start, record.returned() ? record.end + history.assumed.skew : kNever, &process, &record});
      if (previous) before(*previous, id);
      if (record.returned()) previous = id;
      if (!record.returned() && record.kind == Kind::Send) sends_in_flight_.push_back(id);
    }
    if (previous) last_returned_[&process] = *previous;
  }
}

EventId Order::after_death(const Process& process) {
  const EventId id = events_.size();
  events_.push_back({.start = process.last_sign_of_life(), .process = &process});
  if (const auto last = last_returned_.find(&process); last != last_returned_.end()) before(last->second, id);
  return id;
}

EventId Order::unknown_call(Nanos start) {
  events_.push_back({.start = start});
  return events_.size() - 1;
}

void Order::note_undo_seen(const Process& process, Nanos by) {
  const Header& dead = process.header;
  const Fault* cause = history_.faults.first_danger(dead.node, dead.began);
  if (cause == nullptr || !cause->is_fatal()) return;
  for (const EventId id : sends_in_flight_) {
    Event& send = events_[id];
    const Header& sender = send.process->header;
    if (sender.node == dead.node && sender.life == dead.life) send.end = std::min(send.end, by);
  }
}

Nanos Order::gave_up_after(EventId id) const {
  const Event& event = events_[id];
  const Nanos patience = history_.assumed.wake_within + history_.assumed.skew;
  const bool calm = history_.faults.longest_calm(event.end - patience, event.end) == patience;
  return calm ? std::max(event.start, event.end - patience) : event.start;
}

std::string Order::describe(EventId id) const {
  const Event& event = events_[id];
  if (event.record != nullptr) return history::describe(*event.process, *event.record);
  return fmt::format("[{:.6f}..] {}", static_cast<double>(event.start) / kSecond,
                     event.process != nullptr ? "the undo of " + history::describe(*event.process)
                                              : "a write by a call in flight");
}

// Walks the events in an order that respects the edges, and gives each the earliest moment that it can have.
void Order::check(Findings& findings) const {
  std::vector<std::pair<EventId, EventId>> edges = edges_;
  std::ranges::sort(edges);
  std::vector<size_t> first_edge(events_.size() + 1);
  std::vector<uint32_t> unmet(events_.size());
  for (const auto& [from, to] : edges) {
    ++first_edge[from + 1];
    ++unmet[to];
  }
  std::partial_sum(first_edge.begin(), first_edge.end(), first_edge.begin());

  std::vector<EventId> latest_start(events_.size());  // among the event and all that precede it
  std::iota(latest_start.begin(), latest_start.end(), 0);
  std::vector<EventId> through = latest_start;  // the direct predecessor that passed it on
  std::vector<EventId> ready;
  for (EventId id = 0; id < events_.size(); ++id) {
    if (unmet[id] == 0) ready.push_back(id);
  }
  size_t placed = 0;
  for (; !ready.empty(); ++placed) {
    const EventId id = ready.back();
    ready.pop_back();
    if (const EventId cause = latest_start[id]; events_[cause].start > events_[id].end) {
      const Event& via = events_[through[id]];
      const bool by_undo = via.record == nullptr && via.process != nullptr;
      findings.add(rule_for(by_undo ? via : events_[id]),
                   describe(id) + kIndent + "must follow " + describe(through[id]) +
                       (cause == through[id] ? "" : kIndent + ("and so " + describe(cause))));
      latest_start[id] = id;
    }
    for (size_t edge = first_edge[id]; edge < first_edge[id + 1]; ++edge) {
      const EventId next = edges[edge].second;
      if (events_[latest_start[id]].start > events_[latest_start[next]].start) {
        latest_start[next] = latest_start[id];
        through[next] = id;
      }
      if (--unmet[next] == 0) ready.push_back(next);
    }
  }
  if (placed != events_.size()) report_cycle(unmet, findings);
}

// Every event that was not placed follows another such event, so walking back finds a cycle.
void Order::report_cycle(const std::vector<uint32_t>& unmet, Findings& findings) const {
  const auto same_process = [&](EventId a, EventId b) { return events_[a].process == events_[b].process; };
  std::vector<EventId> previous(events_.size());
  EventId id = 0;
  for (const auto& [from, to] : edges_) {  // program order comes first, so other edges are preferred
    if (unmet[from] != 0) previous[id = to] = from;
  }
  for (std::vector<bool> seen(events_.size()); !seen[id]; id = previous[id]) seen[id] = true;

  constexpr int kMaxShown = 16;
  std::string evidence = "each of these must follow the next, and the last the first:";
  EventId later = id;
  for (int shown = 0; shown < kMaxShown;) {
    const EventId step = previous[later];
    if (!same_process(step, later) || !same_process(step, previous[step]) || step == id) {
      evidence += kIndent + describe(step);
      ++shown;
    }
    later = step;
    if (later == id) break;
  }
  findings.add("P0 no single order explains the results", evidence);
}

void Register::constrain(Order& order, const std::string& rule, Findings& findings) {
  std::ranges::sort(uses_);
  uint64_t version = 0;
  std::optional<EventId> writer;
  std::vector<EventId> readers;
  for (const Use& use : uses_) {
    if (use.version != version) {
      const uint64_t unexplained = use.version - version - (use.is_read ? 0 : 1);
      const bool explained = unexplained <= maybe_;
      if (!explained) {
        findings.add(rule, fmt::format("{} writes that nobody made precede {}", unexplained - maybe_,
                                       order.describe(use.event)));
      }
      maybe_ -= std::min(maybe_, unexplained);
      const EventId next = use.is_read ? order.unknown_call(explained ? first_maybe_ : 0) : use.event;
      if (writer) order.before(*writer, next);
      for (const EventId reader : readers) order.before(reader, next);
      readers.clear();
      writer = next;
      version = use.version;
    } else if (!use.is_read) {
      findings.add(rule, order.describe(use.event) + kIndent + "made the same state as " +
                             (writer ? order.describe(*writer) : "the set-up"));
    }
    if (!use.is_read) continue;
    if (writer) order.before(*writer, use.event);
    readers.push_back(use.event);
  }
}

}  // namespace history
