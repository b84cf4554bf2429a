// P1. An id is a register: 1 once created, 2 once removed. The lives of one key's ids may not overlap.

#include "history/checker/checks.h"
#include "history/checker/spans.h"

namespace history {
namespace {

constexpr char kOneWinner[] = "P1 not exactly one creator or remover";
constexpr char kLookup[] = "P1 key not linearizable";

struct Object {
  Register state;
  std::optional<EventId> creation;
  EventId first_seen = 0;
  Nanos alive_by = kNever;  // the earliest end of a call that found it alive
  Nanos alive_until = 0;    // the latest start of one
  Nanos gone_by = kNever;
  bool may_be_removed = false;

  void seen_alive(EventId id, const Event& event) {
    if (event.end < alive_by) first_seen = id;
    alive_by = std::min(alive_by, event.end);
    alive_until = std::max(alive_until, event.start);
  }
};

struct Key {
  std::map<uint64_t, Object> objects;
  std::vector<EventId> creations_in_flight;
  std::vector<EventId> found_present;
  std::vector<EventId> found_absent;
};

void note(Key& key, EventId id, const Event& event) {
  const Record& record = *event.record;
  const bool by_key = record.kind == Kind::Create || record.kind == Kind::Find;
  if (by_key && !record.succeeded()) {
    if (record.error == EEXIST) key.found_present.push_back(id);
    if (record.error == ENOENT) key.found_absent.push_back(id);
    if (!record.returned() && record.kind == Kind::Create) key.creations_in_flight.push_back(id);
    return;
  }
  Object& object = key.objects[record.value];
  if (record.kind == Kind::Remove && record.error == 0) object.may_be_removed = true;
  if (!record.returned()) {
    if (record.kind == Kind::Remove) object.state.maybe_write(event.start);
    return;
  }
  if (record.error != 0 || record.kind == Kind::Remove) object.gone_by = std::min(object.gone_by, event.end);
  if (record.error != 0) return object.state.read(2, id);
  object.seen_alive(id, event);
  if (record.kind == Kind::Create) object.creation = id;
  if (record.kind == Kind::Create || record.kind == Kind::Remove) {
    object.state.write(record.kind == Kind::Create ? 1 : 2, id);
  } else {
    object.state.read(1, id);
  }
}

void check_key(Key& key, Order& order, Findings& findings) {
  Nanos first_in_flight = kNever;
  for (const EventId id : key.creations_in_flight)
    first_in_flight = std::min(first_in_flight, order[id].start);
  size_t spare_creations = key.creations_in_flight.size();
  Spans certainly_taken;
  Spans possibly_taken;
  for (auto& [id, object] : key.objects) {
    if (!object.creation && spare_creations > 0) {
      --spare_creations;
      object.state.maybe_write(first_in_flight);
    }
    object.state.constrain(order, kOneWinner, findings);
    if (!object.may_be_removed) object.alive_until = kNever;
    possibly_taken.add(object.creation ? order[*object.creation].start : first_in_flight, object.gone_by);
    if (object.alive_by >= object.alive_until) continue;
    if (certainly_taken.touches(object.alive_by, object.alive_until)) {
      findings.add(kOneWinner, "the key had another object beside " + order.describe(object.first_seen));
    }
    certainly_taken.add(object.alive_by, object.alive_until);
  }
  if (spare_creations > 0) possibly_taken.add(first_in_flight, kNever);
  for (const auto& [id, object] : key.objects) {
    if (object.alive_by >= object.alive_until &&
        certainly_taken.covers(object.alive_until, object.alive_by)) {
      findings.add(kOneWinner, "the key had another object beside " + order.describe(object.first_seen));
    }
  }
  for (const EventId id : key.found_absent) {
    if (certainly_taken.covers(order[id].start, order[id].end)) findings.add(kLookup, order.describe(id));
  }
  for (const EventId id : key.found_present) {
    if (!possibly_taken.touches(order[id].start, order[id].end)) findings.add(kLookup, order.describe(id));
  }
}

}  // namespace

void check_keys(Order& order, Findings& findings) {
  std::map<uint32_t, Key> keys;
  order.for_each_call([&](EventId id, const Process&, const Record& record) {
    if (record.kind >= Kind::Create && record.kind <= Kind::Remove) note(keys[record.object], id, order[id]);
  });
  for (auto& [name, key] : keys) check_key(key, order, findings);
}

}  // namespace history
