// P3. Every message is unique, so a queue is linearizable if no message is invented, repeated, lost or
// overtaken, and it was really empty or full whenever it said so.

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "history/checker/checks.h"
#include "history/checker/spans.h"

namespace history {
namespace {

constexpr char kOrder[] = "P3 repeated or reordered message";
constexpr char kLost[] = "P3 a message was lost, or went to a dead receiver";

struct Message {
  EventId send;
  int type;
  std::optional<EventId> receive;
};

// A receive whose process died in it. It accounts for one message whose text can have reached its machine, so
// both calls must have begun while that machine could still hear.
struct DeadReceiver {
  Nanos heard_until;
  int selector;
  std::optional<size_t> took;
};

class Queue {
 public:
  Queue(const History& history, Order& order, Findings& findings)
      : history_(history), order_(order), findings_(findings) {}

  void note(EventId id, const Process& process, const Record& record) {
    if (record.kind == Kind::Send) {
      if (record.error == 0) messages_.push_back({id, record.detail});
      if (record.error == EAGAIN || record.error == EINTR) found_full_.push_back(id);
    } else if (record.returned()) {
      if (record.error == 0) receives_.push_back(id);
      if (record.error == ENOMSG || record.error == EINTR) found_empty_.push_back(id);
    } else {
      const Nanos heard_until =
          history_.faults.end_of_hearing(process.header.node, process.header.began) + history_.assumed.skew;
      if (order_[id].start <= heard_until) dead_.push_back({heard_until, record.detail});
    }
  }

  void check() {
    pair_up();
    check_losses();
    check_sender_order();
    check_overtaking();
    check_empty();
    check_full();
  }

 private:
  std::string both(EventId first, const char* relation, EventId second) const {
    return fmt::format("{}\n      {} {}", order_.describe(first), relation, order_.describe(second));
  }

  void pair_up() {
    absl::flat_hash_map<uint64_t, Message*> by_name;
    for (Message& message : messages_) by_name[order_[message.send].record->value] = &message;
    for (const EventId id : receives_) {
      const Record& record = *order_[id].record;
      const auto found = by_name.find(record.value);
      if (found == by_name.end() || static_cast<uint64_t>(found->second->type) != record.extra ||
          !selects(record.detail, found->second->type)) {
        findings_.add("P3 damaged or unwanted message", order_.describe(id));
      } else if (Message& message = *found->second; message.receive) {
        findings_.add(kOrder, both(id, "repeats", *message.receive));
      } else {
        message.receive = id;
        order_.before(message.send, id);
      }
    }
  }

  // Finds a dead receiver for the message, moving others along if need be (an augmenting path).
  bool place(size_t index, std::vector<bool>& tried) {
    const Message& message = messages_[index];
    for (size_t i = 0; i < dead_.size(); ++i) {
      DeadReceiver& dead = dead_[i];
      if (tried[i] || !selects(dead.selector, message.type) || order_[message.send].start > dead.heard_until)
        continue;
      tried[i] = true;
      if (!dead.took || place(*dead.took, tried)) {
        dead.took = index;
        return true;
      }
    }
    return false;
  }

  void check_losses() {
    for (size_t index = 0; index < messages_.size(); ++index) {
      const Message& message = messages_[index];
      if (message.receive || !order_[message.send].record->returned()) continue;
      std::vector<bool> tried(dead_.size());
      if (!place(index, tried)) findings_.add(kLost, order_.describe(message.send));
    }
  }

  // Needs no clock. The messages are still in program order.
  void check_sender_order() {
    std::map<std::pair<const Process*, int>, EventId> last_received;  // by sender and type
    for (const Message& message : messages_) {
      if (!message.receive) continue;
      const Process* sender = order_[message.send].process;
      for (int type = 1; type <= kTypes; ++type) {
        const auto earlier = last_received.find({sender, type});
        if (earlier != last_received.end() && must_follow(message, type))
          order_.before(earlier->second, *message.receive);
      }
      last_received[{sender, message.type}] = *message.receive;
    }
  }

  // Whether the message's receiver would have preferred an older one of this type.
  bool must_follow(const Message& message, int type) const {
    const int selector = order_[*message.receive].record->detail;
    return type == message.type || selector == 0 || (selector < 0 && type < message.type);
  }

  void check_overtaking() {
    for (int type = 1; type <= kTypes; ++type) {
      std::vector<std::pair<Nanos, EventId>>
          sent;  // by when, and the last receive to start among those so far
      for (const Message& message : messages_) {
        if (message.receive && message.type == type)
          sent.emplace_back(order_[message.send].end, *message.receive);
      }
      std::ranges::sort(sent);
      for (size_t i = 1; i < sent.size(); ++i) {
        if (order_[sent[i - 1].second].start > order_[sent[i].second].start)
          sent[i].second = sent[i - 1].second;
      }
      for (const Message& message : messages_) {
        if (!message.receive || !must_follow(message, type)) continue;
        const auto later = std::ranges::lower_bound(sent, std::pair(order_[message.send].start, EventId{0}));
        if (later == sent.begin()) continue;
        if (const EventId older = std::prev(later)->second;
            order_[older].start > order_[*message.receive].end) {
          findings_.add(kOrder, both(*message.receive, "overtook the older", older));
        }
      }
    }
  }

  // When the queue certainly held a message that the selector takes.
  const Spans& occupied(int selector) {
    const auto [spans, is_new] = occupied_.try_emplace(selector);
    if (!is_new) return spans->second;
    for (const Message& message : messages_) {
      if (message.receive && selects(selector, message.type)) {
        spans->second.add(order_[message.send].end, order_[*message.receive].start);
      }
    }
    return spans->second;
  }

  void check_empty() {
    constexpr char kRule[] = "P3 a waiting message was overlooked";
    for (const EventId id : found_empty_) {
      if (occupied(order_[id].record->detail).covers(order_.gave_up_after(id), order_[id].end)) {
        findings_.add(kRule, order_.describe(id));
      }
    }
    for (const EventId id : receives_) {
      const Event event = order_[id];
      const int type = static_cast<int>(event.record->extra);
      if (event.record->detail < 0 && type > 1 && type <= kTypes &&
          occupied(1 - type).covers(event.start, event.end)) {
        findings_.add(kRule, order_.describe(id));
      }
    }
  }

  void check_full() {
    std::vector<Nanos> ins;
    std::vector<Nanos> outs;
    ins.reserve(messages_.size());
    outs.reserve(receives_.size());
    for (const Message& message : messages_) ins.push_back(order_[message.send].start);
    for (const EventId id : receives_) outs.push_back(order_[id].end);
    std::ranges::sort(ins);
    std::ranges::sort(outs);
    for (const EventId id : found_full_) {
      const auto most = (std::ranges::upper_bound(ins, order_[id].end) - ins.begin()) -
                        (std::ranges::lower_bound(outs, order_.gave_up_after(id)) - outs.begin());
      if (most < history_.plan.queue_capacity())
        findings_.add("P3 refused or left asleep while there was room", order_.describe(id));
    }
  }

  const History& history_;
  Order& order_;
  Findings& findings_;
  std::vector<Message> messages_;
  std::vector<EventId> receives_;
  std::vector<EventId> found_empty_;
  std::vector<EventId> found_full_;
  std::vector<DeadReceiver> dead_;
  std::map<int, Spans> occupied_;
};

// The other queues are checked in total. A call in flight may or may not be in its process's tally.
void check_tallies(const History& history, Findings& findings) {
  int64_t missing = 0;
  uint64_t fingerprints = 0;
  int64_t sends_in_flight = 0;
  int64_t receives_in_flight = 0;
  for (const Process& process : history.processes) {
    const Header& header = process.header;
    missing += static_cast<int64_t>(header.sent.count - header.received.count);
    fingerprints += header.sent.fingerprints - header.received.fingerprints;
    if (header.unwatched.returned()) continue;
    if (header.unwatched.kind == Kind::Send) ++sends_in_flight;
    if (header.unwatched.kind == Kind::Receive) ++receives_in_flight;
  }
  if (missing > receives_in_flight || -missing > sends_in_flight ||
      (sends_in_flight + receives_in_flight == 0 && fingerprints != 0)) {
    findings.add("P3 the unwatched queues do not add up",
                 fmt::format("{} more sent than received, with {} sends and {} receives in flight", missing,
                             sends_in_flight, receives_in_flight));
  }
}

}  // namespace

void check_queues(const History& history, Order& order, Findings& findings) {
  std::map<uint32_t, Queue> queues;
  order.for_each_call([&](EventId id, const Process& process, const Record& record) {
    if (record.kind != Kind::Send && record.kind != Kind::Receive) return;
    queues.try_emplace(uint32_t{record.object}, history, order, findings)
        .first->second.note(id, process, record);
  });
  for (auto& [name, queue] : queues) queue.check();
  check_tallies(history, findings);
}

}  // namespace history
