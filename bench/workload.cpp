#include "bench/workload.h"

#include "bench/check.h"

namespace keyspan::bench {
namespace {

constexpr size_t kMostHeld = 3;

uint64_t weight(int set, int counter) { return fingerprint(uint64_t{kCountersPerSet} * set + counter); }

// Derives the filler from the header, so that a receiver can check every byte.
Letter filled(Letter letter, uint64_t seed) {
  uint64_t state = seed;
  for (uint64_t field :
       {uint64_t{letter.sender}, uint64_t{letter.queue}, letter.type, letter.sequence, letter.sent_ns}) {
    state = fingerprint(state + field);
  }
  for (uint64_t& word : letter.filler) word = state++;
  return letter;
}

// Shares objects out among the team.
template <typename Action>
void for_my_objects(const Team& team, int count, Action action) {
  for (int i = team.rank(); i < count; i += team.size()) action(i);
}

}  // namespace

Workload::Workload(Run& run, std::unique_ptr<Store> store, int sets, int queues)
    : run_(run),
      store_(std::move(store)),
      sets_(sets),
      queues_(queues),
      pick_set_(sets),
      pick_queue_(queues) {
  for_my_objects(run_.team, sets_, [&](int set) { store_->create_set(set); });
  for_my_objects(run_.team, queues_, [&](int queue) { store_->create_queue(queue); });
  run_.team.barrier();
  store_->open_all();
}

int Workload::own(int drawn, int count) const {
  if (!run_.options.own_objects) return drawn;
  const int share = std::max(count / run_.team.size(), 1);
  return (drawn % share * run_.team.size() + run_.team.rank()) % count;
}

void Workload::semop() {
  if (held_.size() == kMostHeld) {
    store_->adjust(held_.front(), +1);
    held_.pop_front();
    return;
  }
  int first = static_cast<int>(run_.random() % kCountersPerSet);
  held_.push_back({own(pick_set_(run_.random), sets_),
                   {first, (first + 1) % kCountersPerSet, (first + 3) % kCountersPerSet}});
  store_->adjust(held_.back(), -1);
}

Letter Workload::send() {
  int queue = own(pick_queue_(run_.random), queues_);
  return send(queue, 1 + run_.random() % kTypes);
}

Letter Workload::send(int queue, uint64_t type) {
  Letter letter = filled({.sender = static_cast<uint32_t>(run_.team.rank()),
                          .queue = static_cast<uint32_t>(queue),
                          .type = type,
                          .sequence = ++sent_,
                          .sent_ns = static_cast<uint64_t>(wall_clock().count())},
                         run_.seed);
  store_->send(letter);
  in_transit_ += letter.filler[0];
  return letter;
}

Letter Workload::receive(int queue, uint64_t type) {
  Letter letter = store_->receive(queue, type);
  expect(letter == filled(letter, run_.seed), "a message arrives intact");
  expect(letter.queue == static_cast<uint32_t>(queue) && letter.type == type,
         "a message matches the request");
  uint64_t& last = last_sequence_[{letter.sender, letter.queue, type}];
  expect(letter.sequence > last, "one sender's messages arrive in order");
  last = letter.sequence;
  in_transit_ -= letter.filler[0];
  return letter;
}

void Workload::audit() {
  run_.team.barrier();
  uint64_t unexplained = 0;
  for (const Triple& triple : held_) {
    for (int counter : triple.counters) unexplained += weight(triple.set, counter);
  }
  for_my_objects(run_.team, sets_, [&](int set) {
    Counters counters = store_->read(set);
    for (int i = 0; i < kCountersPerSet; ++i) unexplained -= (kInitialCount - counters[i]) * weight(set, i);
    store_->remove_set(set);
  });
  for_my_objects(run_.team, queues_, [&](int queue) { store_->remove_queue(queue); });
  Tally all = run_.team.total({.sums = {{"counters", unexplained}, {"letters", in_transit_}}});
  if (!run_.leads()) return;
  expect(all.sums["counters"] == 0, "the counters lack exactly what is held");
  expect(all.sums["letters"] == 0, "each message arrives once");
}

}  // namespace keyspan::bench
