// Lasting cuts that leave everyone a lease, and voters that fail while the seats change.

#include <fmt/ranges.h>

#include "sim/crew.h"
#include "sim/runs.h"
#include "sim/stage.h"

namespace keyspan::sim {
namespace {

// Several rounds of expulsion and return.
constexpr Duration kLasting = 60s;

// Whether every one of these machines still runs the incarnation that it runs now.
std::function<bool()> watch_incarnations(Cluster& cluster, const Group& group) {
  std::vector<Origin> origins;
  for (int machine : group)
    origins.push_back({cluster.programs(machine)->incarnation(), cluster.agent(machine)->id()});
  return [&cluster, origins] {
    return std::ranges::none_of(
        origins, [&](const Origin& origin) { return cluster.map().standing(origin) == Standing::Expelled; });
  };
}

// Its renewals go out through one node and are answered directly, so it is suspected and cleared over and
// over. No connection works, so it cannot give its copy of a page back.
void node_with_only_one_way_links_is_expelled(Simulation& sim) {
  Stage s(sim);
  Process &reader = s.stranger(), &writer = s.stranger();
  const SegmentInfo segment = s.share({&reader, &writer});
  s.load(reader, segment);
  const int lone = machine_of(reader);
  const int leader = s.cluster.leader();
  // A recall and its answer must not happen to need just the two links that work.
  const int home = s.cluster.audit().agent(s.cluster.map().shards.back().chain.front()).machine();
  const int voter = (leader + ((leader + 1) % 3 == home ? 2 : 1)) % 3;
  const auto others_stay = watch_incarnations(s.cluster, s.cluster.except({lone}));
  s.faults.cut(s.cluster.except({lone, leader}), {lone}, false);
  s.faults.cut({lone}, s.cluster.except({lone, voter}), false);
  const Instant began = sim.now();
  s.store(writer, segment, 1);
  s.expect(!reader.can_act() && others_stay() && sim.now() < began + 25s);
}

// The leader is one end of every complaint.
void leader_behind_a_firewall_hands_over(Simulation& sim) {
  Stage s(sim);
  const int leader = s.cluster.leader();
  Process &reader = s.spawn(leader), &writer = s.stranger();
  const SegmentInfo segment = s.share({&reader, &writer});
  s.load(reader, segment);
  const auto others_stay = watch_incarnations(s.cluster, s.cluster.except({leader}));
  s.faults.block_connections(leader, true);
  s.store(writer, segment, 1);
  s.expect(!reader.can_act() && s.cluster.leader() != leader);
  sim.run_for(kLasting);
  s.expect(others_stay());
}

// The leader reaches one voter, and one node that reaches nobody else. That node's opponents are cut from
// the leader, but they are the healthy ones.
void leaders_only_friend_is_blamed(Simulation& sim) {
  Stage s(sim);
  const int leader = s.cluster.leader();
  Process &reader = s.stranger(), &writer = s.stranger();
  const int lone = machine_of(reader);
  const SegmentInfo segment = s.share({&reader, &writer});
  s.load(reader, segment);
  const auto others_stay = watch_incarnations(s.cluster, s.cluster.except({leader, lone}));
  s.faults.cut({lone}, s.cluster.except({lone, leader}), true);
  s.faults.cut({leader}, s.cluster.except({lone, leader, (leader + 1) % 3}), true);
  s.store(writer, segment, 1);
  sim.run_for(kLasting);
  s.expect(others_stay());
}

// Pings pass, so the path is not silent. When the firewall opens, the relay is no longer needed.
void firewall_between_two_nodes_is_bypassed(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t queue = s.make_queue(caller);
  const auto all_stay = watch_incarnations(s.cluster, s.cluster.everyone());
  const auto sends_within = [&](Duration limit) {
    const Instant began = sim.now();
    const std::string text(8000, 'x');
    s.expect(s.call(caller, send(queue, 1, text)).value == 0 && sim.now() < began + limit);
    s.expect(text_of(s.call(caller, receive(queue, 0))) == text);
  };
  Fabric& fabric = s.cluster.fabric();
  const Fabric::Cut wall = fabric.cut({machine_of(caller)}, {s.head()}, {Topic::Council, Topic::Links});
  sends_within(6s);
  for (int round = 0; round < 40; ++round, sim.run_for(1s)) sends_within(1s);
  fabric.heal(wall);
  sim.run_for(4s);
  s.expect(all_stay());
  fabric.cut({machine_of(caller)}, s.cluster.except({s.head()}),
             {Topic::Council, Topic::Links, Topic::DataPackets});
  sends_within(1s);
}

// Most of the machines reach each other and hold the council's quorum. Any other path may be cut for good.
void connected_majority_is_never_expelled(Simulation& sim) {
  Random& random = sim.random();
  Blueprint plan{.machines = static_cast<int>(random.between(4, 9))};
  plan.voters = plan.machines >= 5 && random.percent(40) ? 5 : 3;
  plan.settings.object_shards = plan.settings.page_shards = 4;
  plan.weather.delay = random.spread(20us, 3ms);
  Cluster cluster(sim, plan);
  cluster.boot(100ms);
  Crew crew(cluster);
  crew.tempo().longest_pause = 1s;
  crew.add(make_page_workload(cluster, crew.tempo()));
  crew.add(make_semaphore_workload(cluster, crew.tempo()));
  crew.start();
  sim.run_until([&] { return cluster.calm_for(2s); }, kLasting);

  Group core = cluster.everyone();
  for (int tries = 0; tries < plan.machines; ++tries) {
    Group fewer = core;
    std::erase(fewer, tries == 0 && random.percent(50) ? cluster.leader() : random.pick(core));
    if (2 * std::ssize(fewer) > plan.machines && cluster.holds_quorum(fewer)) core = fewer;
  }
  const auto core_stays = watch_incarnations(cluster, core);
  Faults faults(cluster);
  std::vector<Action> heals;
  const int density = random.one_of({40, 60, 80});
  for (int outsider : cluster.except(core)) {
    for (int other : cluster.except({outsider})) {
      if (random.percent(density)) heals.push_back(faults.cut({outsider}, {other}, false));
      if (random.percent(density)) heals.push_back(faults.cut({other}, {outsider}, false));
    }
  }
  sim.note("nodes {} reach each other", fmt::join(core, ", "));
  sim.require(!sim.run_until([&] { return !core_stays(); }, kLasting),
              "council: a node of the connected majority was expelled");
  for (const Action& heal : heals) heal();
  // A verdict may still be on its way.
  sim.require(sim.run_until([&] { return cluster.calm_for(2s); }, kLasting),
              "recovery: the cluster never calmed");
  crew.finish();
}

// No two voters have a direct path, and an outage has ended the last leader and every detour.
void voters_elect_through_other_members(Simulation& sim) {
  Stage s(sim);
  Process& caller = s.stranger();
  const int32_t set = s.make_set(caller, 3);
  const Action heal = s.faults.outage();
  for (int voter : {0, 1, 2}) s.faults.cut({voter}, {(voter + 1) % 3}, true);
  sim.run_for(5s);
  heal();
  s.await([&] { return caller.can_act(); });
  s.expect(s.call(caller, get_value(set, 0)).value == 3);
}

// Neither the dead voter nor its successor ever returns. The other two are a quorum throughout.
void newcomer_dies_for_good_as_it_is_seated(Simulation& sim) {
  Stage s(sim);
  const int leader = s.cluster.leader();
  Process& caller = s.spawn(leader);
  const int32_t set = s.make_set(caller, 3);
  const auto newest_voter = [&] {
    return machine_at(s.cluster.agent(leader)->node().council().status().voters.back().address);
  };
  s.faults.crash((leader + 1) % 3);
  s.await([&] { return newest_voter() > 2; });
  const int newcomer = newest_voter();
  if (sim.random().percent(50)) sim.run_for(sim.random().spread(10us, 50ms));
  s.faults.crash(newcomer);
  s.expect(!sim.run_until([&] { return !caller.can_act(); }, 10s));
  s.await_health();
  s.expect(s.call(caller, get_value(set, 0)).value == 3);
}

// The voter that was taken for dead comes back and gets the swap, which the third never saw. It or the
// newcomer must lead next.
void leader_dies_in_the_middle_of_a_swap(Simulation& sim) {
  Stage s(sim);
  const int leader = s.cluster.leader();
  const Group third{(leader + 2) % 3};
  Process& caller = s.spawn(third.front());
  const int32_t set = s.make_set(caller, 3);
  const auto voters = [&](int machine) { return s.cluster.agent(machine)->node().council().status().voters; };
  const Action heal = s.faults.isolate({(leader + 1) % 3});
  // On a fast network the swap is over between two looks of await().
  for (const Instant end = sim.now() + 5s; voters(leader).size() != 4; sim.run_for(20us))
    s.expect(sim.now() < end);
  const Action heal_third = s.faults.isolate(third);
  s.faults.cut({machine_at(voters(leader).back().address)}, {leader}, false);
  heal();
  sim.run_for(sim.random().spread(1ms, 400ms));
  sim.after(10s, s.faults.crash(leader));
  heal_third();
  s.await([&] { return s.cluster.leader() >= 0 && s.cluster.leader() != leader; });
  s.await_health();
  s.expect(s.call(s.spawn(third.front()), get_value(set, 0)).value == 3);
  s.await([&] { return voters(third.front()).size() == 3; });
}

}  // namespace

std::vector<Scenario> cut_scenarios() {
  return {
      {"node-with-only-one-way-links-is-expelled", node_with_only_one_way_links_is_expelled},
      {"leader-behind-a-firewall-hands-over", leader_behind_a_firewall_hands_over},
      {"leaders-only-friend-is-blamed", leaders_only_friend_is_blamed},
      {"firewall-between-two-nodes-is-bypassed", firewall_between_two_nodes_is_bypassed},
      {"connected-majority-is-never-expelled", connected_majority_is_never_expelled},
      {"voters-elect-through-other-members", voters_elect_through_other_members},
      {"leader-dies-in-the-middle-of-a-swap", leader_dies_in_the_middle_of_a_swap},
      {"newcomer-dies-for-good-as-it-is-seated", newcomer_dies_for_good_as_it_is_seated},
  };
}

}  // namespace keyspan::sim
