// Voters that restart, and what the cluster makes of their disks.

#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

void voters_return_with_old_disks(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  for (int voter : {0, 1, 2}) {
    s.faults.crash(voter, sim.random().one_of({DiskFate::Old, DiskFate::Empty}))();
    s.await([&] { return s.cluster.calm_for(1s); });
  }
  s.expect(s.call(caller, get_value(set, 0)).value == 3);
}

void whole_council_restarts(Simulation& sim) {
  Stage s(sim);
  Process &holder = s.stranger(), &other = s.stranger();
  const int32_t set = s.make_set(other, 1);
  s.call(holder, operate(set, op(0, -1, SEM_UNDO)));
  const bool keeps_a_copy = s.head() > 2 || s.tail() > 2;
  for (int voter : {0, 1, 2}) sim.after(sim.random().spread(1ms, 10s), s.faults.crash(voter));
  s.await([&] { return s.cluster.living().size() == s.cluster.everyone().size() && holder.can_act(); });
  s.expect(!keeps_a_copy || s.call(other, get_value(set, 0)).value == 0);
}

void lost_council_needs_an_operator(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  const bool keeps_a_copy = s.head() > 2 || s.tail() > 2;
  for (int voter : {0, 1, 2}) sim.after(1s, s.faults.crash(voter, DiskFate::Empty));
  sim.run_for(15s);
  s.expect(caller.alive() && !caller.can_act());
  s.cluster.tell_council({machine_of(caller)},
                         [](council::Participant& council) { council.force_recovery(); });
  s.await([&] { return caller.can_act(); });
  s.expect(!keeps_a_copy || s.call(caller, get_value(set, 0)).value == 3);
}

// The new agents are back before any survivor's renewal is due, and must not take this for a first start.
void wiped_council_returns_at_once(Simulation& sim) {
  Stage s(sim, {}, 4);
  Process& survivor = s.spawn(3);
  for (int voter : {0, 1, 2}) s.faults.crash(voter, DiskFate::Empty)();
  sim.run_for(10s);
  s.expect(survivor.alive() && s.cluster.leader() < 0);
}

// The dead voter and its successor both return later.
void newcomer_dies_as_it_is_seated(Simulation& sim) {
  Stage s(sim);
  const int leader = s.cluster.leader();
  Process& caller = s.spawn(leader);
  const int32_t set = s.make_set(caller, 3);
  const auto voters = [&] { return s.cluster.agent(leader)->node().council().status().voters; };
  sim.after(10s, s.faults.crash((leader + 1) % 3));
  s.await([&] { return voters().size() == 4; });
  sim.after(10s, s.faults.crash(machine_at(voters().back().address)));
  sim.run_for(10s);
  s.await_health();
  s.expect(caller.alive() && s.call(caller, get_value(set, 0)).value == 3);
}

// A new agent knows only the voters, and those reach the leader only through others themselves.
void applicant_finds_a_way_round(Simulation& sim) {
  Stage s(sim);
  const int leader = s.cluster.leader();
  const Group one{(leader + 1) % 3};
  const Group other{(leader + 2) % 3};
  const int applicant = machine_of(s.stranger());
  s.faults.cut(one, other, true);
  s.faults.cut({leader}, one, false);
  sim.run_for(3s);
  s.faults.cut({leader}, other, false);
  s.faults.cut({leader}, {applicant}, true);
  s.faults.crash(applicant)();
  s.await([&] { return s.cluster.programs(applicant) != nullptr; });
}

void reboot_starts_empty(Simulation& sim) {
  Stage s(sim);
  s.call(s.stranger(), get(sysv::Kind::Set, 7, 1, kCreate));
  for (int machine : s.cluster.everyone()) sim.after(sim.random().between(0s, 5s), s.faults.crash(machine));
  sim.run_for(5s);
  s.await([&] { return s.cluster.calm_for(1s); });
  s.expect(s.call(s.stranger(), get(sysv::Kind::Set, 7, 1, 0)).value == -ENOENT);
}

// The survivor holds no shard, but its programs have seen the old cluster.
void reboot_waits_for_a_leased_node(Simulation& sim) {
  Stage s(sim);
  Process& survivor = s.stranger();
  const int32_t set = s.make_set(survivor, 1);
  const Action heal = s.faults.isolate({machine_of(survivor)});
  for (int machine : s.cluster.except({machine_of(survivor)})) s.faults.crash(machine)();
  sim.run_for(10s);
  heal();
  s.expect(s.call(survivor, get_value(set, 0)).value < 0 && s.cluster.audit().objects_lost());
}

// The other machines are back, with no shard, before the holders stop. What does a call on one of them give?
int64_t outlive_the_holders(Simulation& sim, bool has_seen_the_set) {
  Stage s(sim);
  const int64_t set = s.call(s.stranger(), get(sysv::Kind::Set, 7, 1, kCreate)).value;
  Group holders;
  for (const Placement& placement : s.cluster.map().shards) {
    for (const NodeId node : placement.chain) holders.push_back(s.cluster.audit().agent(node).machine());
  }
  const Group newcomers = s.cluster.except(holders);
  for (int machine : newcomers) {
    s.faults.crash(machine)();
    s.await([&] { return s.cluster.calm_for(1s); });
  }
  Process& caller = s.spawn(newcomers.back());
  if (has_seen_the_set) s.expect(s.call(caller, get(sysv::Kind::Set, 7, 1, 0)).value >= 0);
  for (int machine : s.cluster.except(newcomers))
    sim.after(sim.random().between(0s, 5s), s.faults.crash(machine));
  const int64_t in_flight = s.call(caller, get(sysv::Kind::Set, 7, 1, 0)).value;
  // The end of a session fails its calls by itself. Only a later call shows what the council has recorded.
  s.expect(s.call(caller, get(sysv::Kind::Set, 7, 1, 0)).value == in_flight);
  // The caller may have been told the old id by other means.
  s.expect(s.call(caller, get(sysv::Kind::Set, 7, 1, kCreate)).value != set);
  return in_flight;
}

void newcomers_see_a_reboot(Simulation& sim) {
  sim.require(outlive_the_holders(sim, false) == -ENOENT, "the key is not free");
}

void newcomer_that_saw_an_object_sees_its_loss(Simulation& sim) {
  sim.require(outlive_the_holders(sim, true) == -EIO, "the loss is hidden");
}

// Substitutes take the council's seats while its machines are reinstalled one by one, behind a cut.
void lose_council_behind_a_cut(
    Stage& s, const std::function<void(int voter)>& replace_disk, const Action& then = [] {}) {
  Process& survivor = s.stranger();
  const Group council{0, 1, 2};
  s.cluster.audit().allow_new_cluster();
  for (int machine : s.cluster.everyone()) s.cluster.allow_removal(s.cluster.agent(machine)->id());
  for (int voter : council) {
    s.faults.crash(voter);
    s.sim.run_for(voter == 2 ? s.sim.random().spread(1ms, 5s) : 5s);
  }
  s.faults.isolate(council);
  for (int voter : council) {
    replace_disk(voter);
    s.cluster.start(voter);
  }
  then();
  s.await([&] { return s.cluster.programs(0) != nullptr; });
  s.expect(!survivor.can_act());
  s.expect(!s.sim.run_until([&] { return survivor.can_act(); }, 10s));
}

bool council_serves(const Stage& s) { return s.cluster.programs(0) != nullptr; }

void found(Stage& s, int machine) {
  s.await([&] { return s.cluster.agent(machine)->node().council().status().awaits_founding; });
  s.cluster.tell_council({machine}, &council::Participant::found);
}

// Even if an operator wrongly founds a second cluster, the two never run together.
void wiped_council_stops_the_old_cluster(Simulation& sim) {
  Stage s(sim);
  lose_council_behind_a_cut(
      s, [&](int voter) { s.cluster.hardware(voter).disk.wipe(); },
      [&] {
        s.expect(!sim.run_until([&] { return council_serves(s); }, 20s));
        found(s, 0);
      });
}

// The copies are from a time when the three were the whole cluster, so they name nobody to wait for.
void restored_council_stops_the_old_cluster(Simulation& sim) {
  Stage s(sim, {}, 10, 7);
  std::array<Disk::Records, 3> copies;
  for (int voter : {0, 1}) copies[voter] = s.cluster.hardware(voter).disk.records();
  s.start_spares();
  lose_council_behind_a_cut(s, [&](int voter) { s.cluster.hardware(voter).disk.restore(copies[voter]); });
}

// The node that is cut off with them has a map as old as their disks, and was expelled since.
void restored_council_does_not_revive_a_minority(Simulation& sim) {
  Stage s(sim);
  Process& stale = s.stranger();
  const Group council{0, 1, 2};
  std::array<Disk::Records, 3> copies;
  for (int voter : council) copies[voter] = s.cluster.hardware(voter).disk.records();
  const Action heal = s.faults.isolate({machine_of(stale)});
  s.await([&] { return s.is_expelled(stale); });
  for (int voter : council) s.faults.crash(voter);
  s.faults.isolate({0, 1, 2, machine_of(stale)});
  heal();
  for (int voter : council) {
    s.cluster.hardware(voter).disk.restore(copies[voter]);
    s.cluster.start(voter);
  }
  s.expect(!sim.run_until([&] { return stale.can_act() || s.cluster.programs(0) != nullptr; }, 20s));
}

void wiped_council_waits_behind_a_cut(Simulation& sim) {
  Stage s(sim);
  Process& survivor = s.stranger();
  const int32_t set = s.make_set(survivor, 3);
  for (int voter : {0, 1, 2}) {
    s.await_health();
    sim.run_for(5s);
    s.faults.crash(voter);
  }
  const Action heal = s.faults.isolate({0, 1, 2});
  for (int voter : {0, 1, 2}) {
    s.cluster.hardware(voter).disk.wipe();
    s.cluster.start(voter);
  }
  s.expect(!sim.run_until([&] { return council_serves(s); }, 20s));
  heal();
  s.await([&] { return survivor.can_act(); });
  s.expect(s.call(survivor, get_value(set, 0)).value == 3);
}

void wiped_cluster_waits_to_be_founded(Simulation& sim) {
  Stage s(sim, {}, 5);
  for (int machine : s.cluster.everyone())
    sim.after(sim.random().between(1ms, 2s), s.faults.crash(machine, DiskFate::Empty));
  s.expect(!sim.run_until([&] { return council_serves(s); }, 20s));
  found(s, sim.random().pick(s.cluster.everyone()));
  s.await_health();
}

// Their drains begin in any order, and may overlap.
void retire(Stage& s, const Group& machines) {
  const Duration spread = s.sim.random().spread(1ms, 30s);
  for (int machine : machines)
    s.sim.after(s.sim.random().between(0ns, spread), [&s, machine] { s.faults.drain(machine); });
  s.sim.run_for(spread);
  s.await([&] {
    return std::ranges::none_of(machines, [&](int machine) { return s.cluster.agent(machine) != nullptr; });
  });
}

// With two nodes left, one of the retired keeps its seat.
void cluster_outlives_its_listed_machines(Simulation& sim) {
  const int machines = sim.random().one_of({5, 6, 9});
  Stage s(sim, {}, machines);
  Process& caller = s.spawn(machines - 1);
  const int32_t set = s.make_set(caller, 3);
  retire(s, sim.random().one_of({Group{0, 1, 2}, s.cluster.except({machines - 2, machines - 1})}));
  s.expect(!sim.run_until([&] { return !caller.can_act(); }, 10s));
  s.start_spares();
  s.expect(s.call(caller, get_value(set, 0)).value == 3);
}

// Those that have begun a recovery end, and their units start them again.
void await_return_of_the_listed(Stage& s) {
  for (int voter : {0, 1, 2}) s.cluster.allow_removal(s.cluster.agent(voter)->id());
  s.sim.run_for(3s);
  s.start_spares();
}

// Each has the folder that it left, an empty one, or a copy from when the three were the voters.
void retired_council_returns_behind_a_cut(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  std::array<Disk::Records, 3> copies;
  for (int voter : {0, 1, 2}) copies[voter] = s.cluster.hardware(voter).disk.records();
  retire(s, {0, 1, 2});
  const Action heal = s.faults.isolate({0, 1, 2});
  for (int voter : {0, 1, 2}) {
    const DiskFate fate =
        sim.random().one_of({DiskFate::Kept, DiskFate::Empty, DiskFate::Old, DiskFate::Old});
    if (fate == DiskFate::Empty) s.cluster.hardware(voter).disk.wipe();
    if (fate == DiskFate::Old) s.cluster.hardware(voter).disk.restore(copies[voter]);
    s.cluster.start(voter);
  }
  s.expect(!sim.run_until([&] { return council_serves(s) || !caller.can_act(); }, 20s));
  heal();
  await_return_of_the_listed(s);
  s.expect(s.call(caller, get_value(set, 0)).value == 3 && s.call(s.spawn(0), get_value(set, 0)).value == 3);
}

// The restored three and the members on their side are most of the cluster, but the voters are on the other.
void restored_council_does_not_split_its_successors(Simulation& sim) {
  Stage s(sim);
  std::array<Disk::Records, 3> copies;
  for (int voter : {0, 1, 2}) copies[voter] = s.cluster.hardware(voter).disk.records();
  retire(s, {0, 1, 2});
  sim.run_for(3s);
  Group voters;
  for (const council::Voter& voter : s.cluster.agent(s.cluster.leader())->node().council().status().voters)
    voters.push_back(machine_at(voter.address));
  const Action heal = s.faults.isolate(s.cluster.except(voters));
  for (int voter : {0, 1, 2}) {
    s.cluster.hardware(voter).disk.restore(copies[voter]);
    s.cluster.start(voter);
  }
  s.expect(!sim.run_until([&] { return council_serves(s); }, 20s));
  heal();
  await_return_of_the_listed(s);
}

void reboot_after_the_listed_machines_retired(Simulation& sim) {
  Stage s(sim, {}, sim.random().one_of({5, 7}));
  retire(s, {0, 1, 2});
  for (int machine : s.cluster.living()) s.faults.crash(machine);
  s.start_spares();
}

}  // namespace

std::vector<Scenario> council_scenarios() {
  return {
      {"voters-return-with-old-disks", voters_return_with_old_disks},
      {"whole-council-restarts", whole_council_restarts},
      {"lost-council-needs-an-operator", lost_council_needs_an_operator},
      {"wiped-council-returns-at-once", wiped_council_returns_at_once},
      {"newcomer-dies-as-it-is-seated", newcomer_dies_as_it_is_seated},
      {"applicant-finds-a-way-round", applicant_finds_a_way_round},
      {"reboot-starts-empty", reboot_starts_empty},
      {"reboot-waits-for-a-leased-node", reboot_waits_for_a_leased_node},
      {"newcomers-see-a-reboot", newcomers_see_a_reboot},
      {"newcomer-that-saw-an-object-sees-its-loss", newcomer_that_saw_an_object_sees_its_loss},
      {"wiped-council-stops-the-old-cluster", wiped_council_stops_the_old_cluster},
      {"restored-council-stops-the-old-cluster", restored_council_stops_the_old_cluster},
      {"restored-council-does-not-revive-a-minority", restored_council_does_not_revive_a_minority},
      {"wiped-council-waits-behind-a-cut", wiped_council_waits_behind_a_cut},
      {"wiped-cluster-waits-to-be-founded", wiped_cluster_waits_to_be_founded},
      {"cluster-outlives-its-listed-machines", cluster_outlives_its_listed_machines},
      {"retired-council-returns-behind-a-cut", retired_council_returns_behind_a_cut},
      {"restored-council-does-not-split-its-successors", restored_council_does_not_split_its_successors},
      {"reboot-after-the-listed-machines-retired", reboot_after_the_listed_machines_retired},
  };
}

}  // namespace keyspan::sim
