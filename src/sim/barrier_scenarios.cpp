// How many hops a barrier takes in each usual idiom, and the races of the zero permit.

#include "sim/runs.h"
#include "sim/stage.h"
#include "sysv/address.h"

namespace keyspan::sim {
namespace {

constexpr int kLateRounds = 2;  // at the end, in which the last rank arrives late

struct Shape {
  int machines = 8;
  int ranks = 48;
  Duration hop = 10ms;  // long enough that nothing else counts
  Duration packet_cost{};
};

// No rank starts on the objects' chain. Rank 0 is the master, where there is one.
class Barrier : Stage {
 public:
  using Idiom = Task (Barrier::*)(Process&, int rank, int round);

  struct Hops {
    double others =
        0;            // from the last rank's arrival, when all the others are waiting, until they have passed
    double last = 0;  // and until it has
    double period = 0;  // of rounds that follow each other at once
  };

  Barrier(Simulation& sim, const Shape& shape)
      : Stage(sim,
              {.machines = shape.machines + 2,
               .settings = {.object_shards = static_cast<uint16_t>(shape.machines + 24), .page_shards = 1},
               .weather = {.delay = shape.hop, .jitter = 1us}}),
        shape_(shape),
        ranks_(shape.ranks),
        machines_(cluster.except({head(), tail()})),
        set_(make(sysv::Kind::Set)),
        queue_(make(sysv::Kind::Queue)) {
    call(spawn(head()), set_value(set_, lock(), 1));
    for (const int machine : cluster.everyone()) cluster.hardware(machine).packet_cost = shape.packet_cost;
  }

  // Times the last of the `rounds`. The others open paths, and may move the head.
  Hops time(Idiom idiom, int rounds) {
    if (idiom == &Barrier::zero) call(spawn(head()), set_value(set_, 0, ranks_));
    for (int rank = 0; rank < ranks_; ++rank) {
      spawn(machines_[rank % machines_.size()]).run([=, this](Process& process) {
        return take_part(process, idiom, rank, rounds);
      });
    }
    sim.require(sim.run_until([&] { return passed_ == ranks_; }, 10min), "{} ranks passed", passed_);
    sim.note("{:.2f} hops until the others wake, {:.2f} until the last arrival passes, {:.2f} a round",
             hops_.others, hops_.last, hops_.period);
    return hops_;
  }

  void expect_at_most(Idiom idiom, int rounds, const Hops& most) {
    const Hops hops = time(idiom, rounds);
    for (const auto part : {&Hops::others, &Hops::last, &Hops::period})
      sim.require(hops.*part < most.*part * 1.01 + 0.2, "{:.2f} hops, not {}", hops.*part, most.*part);
  }

  Task master(Process& process, int rank, int round) {
    co_await change(process, 2, rank == 0 ? 1 - ranks_ : 1);
    co_await change(process, round % 2, rank == 0 ? ranks_ - 1 : -1);
  }

  Task gates(Process& process, int rank, int /*round*/) {
    if (rank != 0) {
      co_await change(process, 0, 1);
      co_return co_await change(process, rank, -1);
    }
    for (int other = 1; other < ranks_; ++other) co_await change(process, 0, -1);
    for (int other = 1; other < ranks_; ++other) co_await change(process, other, 1);
  }

  Task messages(Process& process, int rank, int /*round*/) {
    if (rank != 0) {
      co_await succeed(process, send(queue_, 1, ""));
      co_return co_await succeed(process, receive(queue_, 1 + rank));
    }
    for (int other = 1; other < ranks_; ++other) co_await succeed(process, receive(queue_, 1));
    for (int other = 1; other < ranks_; ++other) co_await succeed(process, send(queue_, 1 + other, ""));
  }

  Task zero(Process& process, int rank, int round) {
    if (rank == 0) co_await change(process, (round + 1) % 3, ranks_);
    co_await change(process, round % 3, -1);
    co_await change(process, round % 3, 0);
  }

  // Its count would be in a page, whose cost is left out.
  Task turnstile(Process& process, int /*rank*/, int round) {
    co_await change(process, lock(), -1, SEM_UNDO);
    if (++arrived_ % ranks_ == 0) co_await change(process, round % 2, ranks_);
    co_await change(process, lock(), 1, SEM_UNDO);
    co_await change(process, round % 2, -1);
  }

  Task neighbours(Process& process, int rank, int /*round*/) {
    const int above = (rank + ranks_ - 1) % ranks_;
    const int below = (rank + 1) % ranks_;
    Ops ops{op(2 * above + 1, 1), op(2 * below, 1)};
    co_await succeed(process, operate(set_, ops));
    ops = Ops{op(2 * rank, -1), op(2 * rank + 1, -1)};
    co_await succeed(process, operate(set_, ops));
  }

 private:
  int lock() const { return 2 * ranks_ + 2; }
  double hops_since(Instant then) const { return seconds(sim.now() - then) / seconds(shape_.hop); }

  // In the first shard.
  int32_t make(sysv::Kind kind) {
    int32_t key = 1;
    while (sysv::shard_of_key(cluster.map().settings, kind, key) != 0) ++key;
    return static_cast<int32_t>(call(spawn(head()), get(kind, key, lock() + 1, kCreate)).value);
  }

  Task succeed(Process& process, sysv::Request request) {
    expect((co_await process.call(std::move(request))).value >= 0);
  }
  Task change(Process& process, int number, int by, int flags = 0) {
    return succeed(process, operate(set_, op(number, by, flags)));
  }

  // It stays, since its end would be traffic.
  Task take_part(Process& process, Idiom idiom, int rank, int rounds) {
    const bool is_last = rank == ranks_ - 1;
    const int first_late = rounds - kLateRounds;
    const int timed = first_late / 4;
    const bool is_serial =
        idiom == &Barrier::gates || idiom == &Barrier::messages || idiom == &Barrier::turnstile;
    const Duration patience = 300ms + (is_serial ? 8 * ranks_ * shape_.hop : 0s);
    Instant began = sim.now();
    for (int round = 0; round < first_late; ++round) {
      if (round == first_late - timed) began = sim.now();
      co_await (this->*idiom)(process, rank, round);
    }
    if (is_last && timed > 0) hops_.period = hops_since(began) / timed;
    for (int round = first_late; round < rounds; ++round) {
      if (is_last) co_await process.sleep(patience);
      if (is_last && round == rounds - 1) arrival_ = sim.now();
      co_await (this->*idiom)(process, rank, round);
    }
    if (arrival_) (is_last ? hops_.last : hops_.others) = hops_since(*arrival_);
    ++passed_;
    co_await process.sleep(24h);
  }

  const Shape shape_;
  const int ranks_;
  const Group machines_;
  const int32_t set_;
  const int32_t queue_;
  int arrived_ = 0;
  int passed_ = 0;
  std::optional<Instant> arrival_;
  Hops hops_;
};

// A call takes 3 hops, or 2 from the head's node. So does the waking of a sleeper by a firm offer; with a
// claim it takes kClaimed.
constexpr int kClaimed = 4;
constexpr int kFirstRounds = kLateRounds;
constexpr int kSettled = 60;
constexpr int kOthers = Shape().ranks - 1;
constexpr Shape kLarge{.machines = 30, .ranks = 900};

void with_master_at_first(Simulation& sim) {
  Barrier(sim, {}).expect_at_most(&Barrier::master, kFirstRounds, {2 * kClaimed, 2 * kClaimed});
}

void with_master(Simulation& sim) { Barrier(sim, {}).expect_at_most(&Barrier::master, kSettled, {6, 6, 6}); }

// So many claims pass down the chain, to spare the head.
void large_with_master(Simulation& sim) {
  Barrier(sim, kLarge).expect_at_most(&Barrier::master, kFirstRounds, {2 * kClaimed + 1, 2 * kClaimed + 1});
}

void at_zero_at_first(Simulation& sim) {
  Barrier(sim, {}).expect_at_most(&Barrier::zero, kFirstRounds, {3, 6});
}

// Only one node can have the permit, so a round is still two calls for the others. Rank 0 makes a third.
void at_zero(Simulation& sim) { Barrier(sim, {}).expect_at_most(&Barrier::zero, kSettled, {3, 3, 6}); }
void large_at_zero(Simulation& sim) { Barrier(sim, kLarge).expect_at_most(&Barrier::zero, 5, {3, 3}); }

// One more hop fans the wakes out, which spares the tail its packets. Two nodes that have yet to meet add
// two.
void at_zero_on_many_nodes(Simulation& sim) {
  const double hops = Barrier(sim, {.machines = 70, .ranks = 70}).time(&Barrier::zero, 5).others;
  sim.require(std::abs(hops - 4) < 0.2 || std::abs(hops - 6) < 0.2, "{:.2f} hops, not 4 or 6", hops);
}

// Two calls by rank 0. Its wait is answered on the spot.
void at_zero_on_one_node(Simulation& sim) {
  Barrier(sim, {.machines = 1, .ranks = 24}).expect_at_most(&Barrier::zero, kSettled, {2, 2, 4});
}

// Each of the master's calls must survive its crash before the next is made. A message takes a hop more if
// the last one's offer is still open.
template <Barrier::Idiom kIdiom, int kWake>
void with_a_call_for_each(Simulation& sim) {
  constexpr int kLastWake = 3 + 2 * (kOthers - 1) + kWake;
  Barrier(sim, {}).expect_at_most(kIdiom, 6, {kLastWake - 1, kLastWake, 4 * kOthers});
}

void at_turnstile(Simulation& sim) {
  Barrier(sim, {}).expect_at_most(&Barrier::turnstile, kFirstRounds, {3 + kClaimed, 9});
}

void of_neighbours(Simulation& sim) {
  Barrier(sim, {}).expect_at_most(&Barrier::neighbours, kSettled, {kClaimed, 6, 6});
}

// Leaves `last` with a permit for a set's one semaphore, which is zero.
int32_t arrive_last(Stage& s, Process& last) {
  Process& first = s.stranger();
  const int32_t set = s.make_set(first, 0);
  for (int round = 0; round < 2; ++round) {
    if (round > 0) s.call(last, operate(set, op(0, 0)));
    s.call(first, operate(set, op(0, 2)));
    s.call(first, operate(set, op(0, -1)));
    const Stage::Answer woken = s.begin_to_sleep(first, operate(set, op(0, 0)));
    s.call(last, operate(set, op(0, -1)));
    s.finish(woken);
  }
  return set;
}

void post_recalls_a_zero_permit(Simulation& sim) {
  Stage s(sim);
  Process &last = s.stranger(), &poster = s.stranger();
  const int32_t set = arrive_last(s, last);
  s.call(poster, operate(set, op(0, 1)));
  s.begin_to_sleep(last, operate(set, op(0, 0)));
}

void unheard_wait_gives_the_last_pid(Simulation& sim) {
  Stage s(sim);
  Process &last = s.stranger(), &other = s.stranger();
  const int32_t set = arrive_last(s, last);
  const Action heal = s.faults.blip(machine_of(last));
  s.expect(s.call(last, operate(set, op(0, 0))).value == 0);
  sim.after(100ms, heal);
  s.expect(s.call(other, operate(set, op(0, 0))).value == 0);
  sim.run_for(2s);
  s.expect(s.call(other, control(sysv::Kind::Set, set, GETPID)).value == other.pid());
}

void zero_permit_lasts_until_its_node_is_expelled(Simulation& sim) {
  Stage s(sim);
  Process &last = s.stranger(), &poster = s.stranger();
  const int32_t set = arrive_last(s, last);
  s.faults.isolate({machine_of(last)});
  s.expect(s.call(poster, operate(set, op(0, 1))).value == 0 && s.is_expelled(last));
}

void zero_permit_survives_a_failover(Simulation& sim) {
  Stage s(sim);
  Process &last = s.stranger(), &other = s.stranger();
  const int32_t set = arrive_last(s, last);
  s.faults.crash(sim.random().percent(50) ? s.head() : s.tail());
  const Instant crash = sim.now();
  s.expect(s.call(last, operate(set, op(0, 0))).value == 0 && sim.now() < crash + 10ms);
  s.expect(s.call(other, control(sysv::Kind::Set, set, GETPID)).value == last.pid());
}

}  // namespace

std::vector<Scenario> barrier_scenarios() {
  return {
      {"barrier-with-master-at-first", with_master_at_first},
      {"barrier-with-master", with_master},
      {"barrier-of-900-with-master", large_with_master},
      {"barrier-at-zero-at-first", at_zero_at_first},
      {"barrier-at-zero", at_zero},
      {"barrier-of-900-at-zero", large_at_zero},
      {"barrier-at-zero-on-70-nodes", at_zero_on_many_nodes},
      {"barrier-at-zero-on-one-node", at_zero_on_one_node},
      {"barrier-with-gates", with_a_call_for_each<&Barrier::gates, 3>},
      {"barrier-with-messages", with_a_call_for_each<&Barrier::messages, 4>},
      {"barrier-at-turnstile", at_turnstile},
      {"barrier-of-neighbours", of_neighbours},
      {"post-recalls-a-zero-permit", post_recalls_a_zero_permit},
      {"unheard-wait-gives-the-last-pid", unheard_wait_gives_the_last_pid},
      {"zero-permit-lasts-until-its-node-is-expelled", zero_permit_lasts_until_its_node_is_expelled},
      {"zero-permit-survives-a-failover", zero_permit_survives_a_failover},
  };
}

void run_barrier_at_scale(Simulation& sim, const Fleet& fleet, bool with_master) {
  const Shape shape{fleet.nodes - 2, 6 * fleet.nodes, 850us, fleet.packet_cost};
  const Barrier::Hops hops =
      Barrier(sim, shape).time(with_master ? &Barrier::master : &Barrier::zero, kSettled * 4);
  fmt::print("{} processes: {:.1f} hops from the last arrival to the last wake, {:.1f} a round\n",
             shape.ranks, std::max(hops.others, hops.last), hops.period);
}

}  // namespace keyspan::sim
