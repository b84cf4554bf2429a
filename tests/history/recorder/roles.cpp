#include "history/recorder/roles.h"

#include <cmath>
#include <cstdio>
#include <numeric>
#include <random>

#include "history/recorder/calls.h"
#include "history/recorder/memory.h"
#include "history/recorder/shares.h"

namespace history {
namespace {

constexpr uint32_t kTeam = 4;  // processes in a litmus test, and in a race for a key
constexpr Nanos kRoundLength = 2 * kSecond;
constexpr uint32_t kCounters = 2;  // atomic words of a hot page; the rest have one writer each
constexpr uint32_t kOwnedWords = kWordsPerPage - kCounters - 1;

uint32_t first_page_of_round(Nanos time) { return time / kRoundLength % kRounds * kPagesPerRound; }

// Sleeps to the next multiple of `period`, so that processes on different nodes act together.
Nanos next_tick(Nanos period) {
  const Nanos tick = (now() / period + 1) * period;
  sleep_until(tick);
  return tick;
}

class Player {
 public:
  Player(const Load& load, Journal& journal, uint32_t index)
      : load_(load), plan_(journal.header().plan), index_(index), calls_(journal), memory_(journal) {}

  // Arrivals are Poisson, and a process that falls behind catches up on at most 100 ms.
  void mixer() {
    const std::array rates{30'000 * load_.calls, 40'000 * load_.calls, 3000 * load_.pages,
                           1000 * load_.pages};
    std::discrete_distribution<int> choose(rates.begin(), rates.end());
    std::exponential_distribution<double> gap(std::reduce(rates.begin(), rates.end()) / plan_.mixers());
    for (Nanos due = now(); !stopping(); sleep_until(due)) {
      const int choice = choose(random_);
      if (choice == 0) lock_something();
      if (choice == 1) calls_.send(skewed(plan_.queues), 1 + below(kTypes), one_in(16) ? 0 : kNoWait);
      if (choice == 2) use_private_page();
      if (choice == 3) use_hot_page();
      due = std::max(due, now() - 100 * kMillisecond) + static_cast<Nanos>(gap(random_) * kSecond);
    }
  }

  void receiver() {
    const uint32_t queue = index_ % plan_.queues;
    while (!stopping()) {
      if (one_in(8)) {
        calls_.receive(queue, static_cast<int>(below(2 * kTypes + 1)) - kTypes, kNoWait);
      } else {
        calls_.receive(queue, one_in(4) ? -kTypes : 0, 0);
      }
      if (load_.receiver_pause_ms != 0) sleep_until(now() + load_.receiver_pause_ms * kMillisecond);
    }
  }

  // Half wait for one type on a watched queue, and half for a gate whose holder lives.
  void sleeper() {
    const uint32_t rank = index_ / 2;
    if (index_ % 2 == 0 || plan_.gates == 0) {
      const uint32_t watched = plan_.queues / plan_.sample;
      const uint32_t queue = rank % watched * plan_.sample + plan_.sample - 1;
      while (!stopping()) calls_.receive(queue, 1 + below(kTypes), 0);
      return;
    }
    const uint32_t gate = plan_.sets + (rank + 1) % plan_.gates;  // if every node has one, not its own
    while (!stopping() && calls_.inspect(gate, 0).tickets[0] == 0) sleep_until(now() + 200 * kMillisecond);
    while (!stopping()) {
      const uint32_t locks = 1 + below(kAllLocks);
      if (!calls_.acquire(gate, locks, 0)) continue;
      calls_.inspect(gate, locks);
      calls_.release(gate, locks);
      sleep_until(now() + kSecond);
    }
  }

  // It makes no call while it holds the gate, so only a freeze or a fence stops it. Its loads show how
  // long it lived, and whether its copy of the beacon outlived its lease.
  void holder() {
    const uint32_t gate = plan_.sets + index_;
    while (!calls_.acquire(gate, kAllLocks, 0)) {
      if (stopping()) return;
    }
    calls_.inspect(gate, kAllLocks);
    memory_.load({kBeaconPage, 0});
    std::puts("holding");
    std::fflush(stdout);
    for (; !stopping(); sleep_until(now() + 5 * kMillisecond)) memory_.load({kBeaconPage, 0});
    calls_.release(gate, kAllLocks);
  }

  void bumper() {
    for (; !stopping(); next_tick(kSecond)) memory_.increment({kBeaconPage, 0});
  }

  // Store buffering (0 and 1), independent reads of independent writes (2 and 3), message passing
  // (0, then 2) and coherence (successive ticks). A forbidden outcome is a cycle for the checker.
  void litmus() {
    const Nanos tick = (load_.pages < 1 ? 20 : 5) * kMillisecond;  // the faster pace gets the pages pinned
    while (!stopping()) {
      const uint32_t page = first_page_of_round(next_tick(tick)) + kHotPages;
      const Word x{page, 0};
      const Word y{page + 1, 0};
      const Word data{page + 2, 0};
      if (index_ == 0) {
        memory_.store_both_own(data, x);
        memory_.load(y);
      } else if (index_ == 1) {
        memory_.store_own(y);
        memory_.load(x);
      } else if (index_ == 2) {
        memory_.load_both(x, one_in(2) ? y : data);
      } else {
        memory_.load_both(y, x);
      }
    }
  }

  // All create one key together, look it up a tick later, and remove it together a tick after that.
  void racer() {
    constexpr Nanos kTick = 100 * kMillisecond;
    std::array<std::optional<int>, kRacedKeys> ids;
    while (!stopping()) {
      const Nanos tick = next_tick(kTick) / kTick;
      const auto key = [&](int age) { return static_cast<uint32_t>((tick - age) % kRacedKeys); };
      if (load_.racers_per_seat > 1 && one_in(2)) {
        look_on(one_in(2) ? key(0) : key(2));
        continue;
      }
      if (const auto id = calls_.create(key(0))) ids[key(0)] = id;
      if (const auto id = calls_.find(key(1))) ids[key(1)] = id;
      if (const auto id = ids[key(2)]) {
        if (one_in(2)) calls_.stat(key(2), *id);
        if (!one_in(4)) calls_.remove(key(2), *id);
        calls_.stat(key(2), *id);
        calls_.find(key(2));
      }
    }
  }

  // A node's first prober reads cold pages, if there are any.
  void prober() {
    const bool reads = index_ % load_.probers_per_node == 0 && plan_.cold_pages != 0;
    std::vector<uint32_t> unread(reads ? plan_.cold_pages : 0);
    std::iota(unread.begin(), unread.end(), 0);
    std::ranges::shuffle(unread, random_);
    for (; !stopping(); sleep_until(now() + 5 * kMillisecond)) {
      if (unread.empty()) {
        calls_.probe();
      } else {
        memory_.probe(unread.back());
        unread.pop_back();
      }
    }
  }

  void auditor() {
    const auto mine = [&](uint32_t count) { return share_of(plan_, index_, count); };
    for (const uint32_t set : mine(plan_.sets + plan_.gates)) calls_.inspect(set, 0);
    for (const uint32_t queue : mine(plan_.queues)) {
      for (int left = 0; left <= plan_.queue_capacity() && calls_.receive(queue, 0, kNoWait);) ++left;
    }
    for (const uint32_t key : mine(kRacedKeys)) calls_.find(key);
    for (const uint32_t page : mine(plan_.pages())) {
      const bool hot = page < kBeaconPage && page % kPagesPerRound < kHotPages;
      const uint32_t words = hot ? kCounters + std::min(plan_.workers(), kOwnedWords) : 1;
      for (uint32_t word = 0; word < words && memory_.load({page, word});) ++word;
    }
  }

 private:
  uint32_t below(uint32_t limit) { return std::uniform_int_distribution<uint32_t>(0, limit - 1)(random_); }
  bool one_in(uint32_t chances) { return below(chances) == 0; }
  uint32_t skewed(uint32_t limit) {
    const double draw = std::pow(std::uniform_real_distribution<>()(random_), 1.3);
    return std::min<uint32_t>(limit * draw, limit - 1);
  }

  // While others create or remove it. An answer that was meant for an earlier lookup would be stale.
  void look_on(uint32_t key) {
    for (int left = 8; left > 0; --left) {
      calls_.find(key);
      sleep_until(now() + below(3 * kMillisecond));
    }
  }

  void lock_something() {
    const uint32_t set = skewed(plan_.sets);
    const uint32_t locks = 1 + below(kAllLocks);
    if (one_in(32)) calls_.inspect(set, 0);
    const uint32_t draw = below(10);
    if (!calls_.acquire(set, locks, draw == 0 ? kNoWait : draw == 1 ? kTimed : 0)) return;
    if (plan_.watches_set(set) || one_in(8)) calls_.inspect(set, locks);
    const double update_share = load_.pages / load_.calls / 32;
    if ((locks & 1) != 0 && std::uniform_real_distribution<>()(random_) < update_share) {
      memory_.update({plan_.guarded_page(set), 0});
    }
    calls_.release(set, locks);
  }

  void use_private_page() {
    if (one_in(3)) {
      memory_.load({plan_.private_page(one_in(4) ? index_ : below(plan_.workers())), 0});
    } else {
      memory_.store_own({plan_.private_page(index_), 0});
    }
  }

  void use_hot_page() {
    const uint32_t page = first_page_of_round(now()) + below(kHotPages);
    const uint32_t draw = below(10);
    if (draw < 3) {
      memory_.load({page, below(kCounters)});
    } else if (draw < 5) {
      memory_.load({page, kCounters + below(std::min(plan_.workers(), kOwnedWords))});
    } else if (draw < 7 && index_ < kOwnedWords) {
      memory_.store_own({page, kCounters + index_});
    } else {
      memory_.increment({page, below(kCounters)});
    }
  }

  const Load& load_;
  const Plan plan_;
  const uint32_t index_;
  Calls calls_;
  Memory memory_;
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace

std::vector<Part> parts_of_node(const Plan& plan, const Load& load, uint32_t node) {
  std::vector<Part> parts;
  const auto add_many = [&](Role role, uint32_t count, uint32_t stride) {
    for (uint32_t i = 0; i < count; ++i) parts.push_back({role, node * stride + i});
  };
  add_many(Role::Mixer, plan.workers_per_node - plan.receivers_per_node(), plan.workers_per_node);
  add_many(Role::Receiver, plan.receivers_per_node(), plan.receivers_per_node());
  add_many(Role::Sleeper, load.sleepers_per_node, load.sleepers_per_node);
  add_many(Role::Prober, load.probers_per_node, load.probers_per_node);
  for (uint32_t gate = 0; gate < plan.gates; ++gate) {
    if (load.holders[gate] == node) parts.push_back({Role::Holder, gate});
  }
  if (plan.gates != 0 && node == (load.holders[0] + 1) % plan.nodes) parts.push_back({Role::Bumper, 0});
  for (uint32_t member = 0; member < kTeam; ++member) {
    if (member * plan.nodes / kTeam == node && load.pages > 0) parts.push_back({Role::Litmus, member});
    if (plan.nodes - 1 - member * plan.nodes / kTeam == node) {
      parts.insert(parts.end(), load.racers_per_seat, {Role::Racer, member});
    }
  }
  return parts;
}

void play(Part part, const Load& load, Journal& journal) {
  constexpr std::array kByRole{&Player::mixer,  &Player::receiver, &Player::sleeper,
                               &Player::holder, &Player::bumper,   &Player::litmus,
                               &Player::racer,  &Player::prober,   &Player::auditor};
  Player player(load, journal, part.index);
  (player.*kByRole.at(static_cast<size_t>(part.role)))();
}

}  // namespace history
