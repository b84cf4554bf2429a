// Lent keys: what they save, what they cost, and how long they outlast a fault.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

using sysv::Kind;

constexpr int32_t kBurst = sysv::KeyBorrower::kMissesToBorrow;
constexpr Duration kLoanHop = 1ms;
constexpr Duration kSlack = 300ms;

sysv::Request open(int32_t key) { return get(Kind::Set, key, 1, 0); }
uint64_t hits_of(const Process& process) { return process.programs().caller().keys().hits(); }

// Leaves key 1 in a loan that answers, and returns its id.
int32_t lend(Stage& s, Process& creator, Process& borrower) {
  for (int32_t key = 1; key <= kBurst; ++key) s.call(creator, get(Kind::Set, key, 1, kCreate));
  for (int32_t key = 1; key <= kBurst; ++key) s.call(borrower, open(key));
  s.sim.run_for(100ms);
  const int64_t id = s.call(borrower, open(1)).value;
  s.expect(hits_of(borrower) == 1);
  return static_cast<int32_t>(id);
}

void cut_off_node_stops_answering_gets(Simulation& sim) {
  Stage s(sim);
  Process& borrower = s.stranger();
  const int32_t id = lend(s, s.stranger(), borrower);
  const Action heal = s.faults.isolate({machine_of(borrower)});
  sim.run_for(250ms);
  const Stage::Answer answer = s.begin_to_sleep(borrower, open(1));
  heal();
  s.expect(s.finish(answer).value == id);
}

void dead_borrower_delays_a_removal_for_its_term(Simulation& sim) {
  Stage s(sim, {.lease = 10s});
  Process& remover = s.stranger();
  Process& borrower = s.stranger();
  const int32_t id = lend(s, remover, borrower);
  const Instant lent = sim.now();
  s.faults.crash(machine_of(borrower));
  s.expect(s.call(remover, control(Kind::Set, id, IPC_RMID)).value == 0);
  s.expect(sim.now() - lent < sysv::loan_term(s.cluster.map().settings) + kSlack);
}

// The new head cannot tell the age of a loan, so the old one must have forgotten it.
void old_loan_delays_nothing_after_a_failover(Simulation& sim) {
  Stage s(sim, {.lease = 10s});
  Process& remover = s.stranger();
  Process& borrower = s.spawn(s.head());
  const int32_t id = lend(s, remover, borrower);
  const Duration term = sysv::loan_term(s.cluster.map().settings);
  sim.run_for(term + kSlack);
  const Instant crashed = sim.now();
  s.faults.crash(machine_of(borrower));
  s.expect(s.call(remover, control(Kind::Set, id, IPC_RMID)).value == 0);
  s.expect(sim.now() - crashed < term);
}

// The borrower is made to believe that it hears the majority, so that only the term protects the removal.
void unheard_recall_waits_out_the_term(Simulation& sim) {
  Stage s(sim, {.lease = 10s});
  Process& remover = s.stranger();
  Process& borrower = s.stranger();
  const int32_t id = lend(s, remover, borrower);
  s.faults.isolate({machine_of(borrower)});
  const Stage::Answer removal = s.begin(remover, control(Kind::Set, id, IPC_RMID));
  sim.run_for(sim.random().between(100ms, 1s));
  if (sim.random().percent(50) && s.head() != machine_of(remover) && s.head() != machine_of(borrower))
    s.faults.crash(s.head());
  borrower.programs().caller().keys().vouch_until(kNever);
  for (bool answered = true; answered;) {
    const bool was_removed = removal->has_value();
    const Stage::Answer answer = s.begin(borrower, open(1));
    sim.run_for(5ms);
    answered = answer->has_value();
    s.expect(!answered || !was_removed);
  }
  s.expect(hits_of(borrower) > 1 && s.finish(removal).value == 0);
}

Blueprint distant_machines() {
  return {.machines = 10,
          .settings = {.object_shards = 64, .page_shards = 1},
          .weather = {.delay = kLoanHop, .jitter = 1us}};
}

// Runs the routine on every machine, and returns the time until the last has ended.
Duration run_everywhere(Stage& s, int each, const Process::Routine& routine) {
  std::vector<Process*> processes;
  for (const int machine : s.cluster.everyone()) {
    for (int i = 0; i < each; ++i) processes.emplace_back(&s.spawn(machine))->run(routine);
  }
  const Instant began = s.sim.now();
  s.await([&] { return std::ranges::all_of(processes, &Process::exited); });
  return s.sim.now() - began;
}

void open_storms_go_at_the_pace_of_creation(Simulation& sim) {
  constexpr int32_t kKeys = 400;
  Stage s(sim, distant_machines());
  std::map<int32_t, int64_t> ids;
  const auto open_all = [&](Process& process) -> Task {
    for (int32_t key = 1; key <= kKeys; ++key) {
      const sysv::Result id = co_await process.call(get(Kind::Set, key, 1, IPC_CREAT | 0600));
      s.expect(id.value >= 0 && ids.try_emplace(key, id.value).first->second == id.value);
    }
  };
  for (const double most_hops : {3.5, 1.0}) {
    const double hops = seconds(run_everywhere(s, 3, open_all)) / seconds(kKeys * kLoanHop);
    sim.require(hops < most_hops, "a key took {} hops", hops);
    sim.run_for(4s);
  }
}

// Each object is opened by enough others to be lent, and is then removed.
void short_lived_objects_are_seldom_lent(Simulation& sim) {
  constexpr int32_t kRounds = 1000;
  Stage s(sim, distant_machines());
  Process& owner = s.spawn(9);
  const std::array openers{&s.spawn(6), &s.spawn(7), &s.spawn(8)};
  int slow_removals = 0;
  for (int32_t key = 1; key <= kRounds; ++key) {
    const auto id = static_cast<int32_t>(s.call(owner, get(Kind::Set, key, 1, kCreate)).value);
    for (Process* opener : openers) s.expect(s.call(*opener, open(key)).value == id);
    const Instant began = sim.now();
    std::optional<Duration> took;
    owner.call(control(Kind::Set, id, IPC_RMID)).then([&](const sysv::Result& result) {
      s.expect(result.value == 0);
      took = sim.now() - began;
    });
    s.await([&] { return took.has_value(); });
    slow_removals += *took / kLoanHop > 3 ? 1 : 0;
  }
  sim.note("{} removals were slow", slow_removals);
  sim.require(slow_removals < kRounds / 25, "{} removals were slow", slow_removals);
}

}  // namespace

std::vector<Scenario> loan_scenarios() {
  return {
      {"cut-off-node-stops-answering-gets", cut_off_node_stops_answering_gets},
      {"dead-borrower-delays-a-removal-for-its-term", dead_borrower_delays_a_removal_for_its_term},
      {"old-loan-delays-nothing-after-a-failover", old_loan_delays_nothing_after_a_failover},
      {"unheard-recall-waits-out-the-term", unheard_recall_waits_out_the_term},
      {"open-storms-go-at-the-pace-of-creation", open_storms_go_at_the_pace_of_creation},
      {"short-lived-objects-are-seldom-lent", short_lived_objects_are_seldom_lent},
  };
}

}  // namespace keyspan::sim
