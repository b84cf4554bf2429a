#include "sim/nemesis.h"

#include <fmt/ranges.h>

#include "base/probe.h"

namespace keyspan::sim {
namespace {

constexpr Duration kRecoveryPatience = 90s;
constexpr Duration kAfterEffects = 1500ms;

}  // namespace

Nemesis::Nemesis(Cluster& cluster, Crew& crew)
    : cluster_(cluster),
      crew_(crew),
      sim_(cluster.sim()),
      random_(sim_.random()),
      faults_(cluster),
      lease_(cluster.blueprint().settings.lease),
      reckless_(random_.percent(10)) {
  using N = Nemesis;
  const std::array all{
      &N::crash,           &N::crash,     &N::crash,         &N::crash_twice,  &N::crash_in_turn,
      &N::drain,           &N::join,      &N::stall,         &N::stall,        &N::hurt_warden,
      &N::isolate,         &N::isolate,   &N::isolate_chain, &N::cut_pair,     &N::cut_one_way,
      &N::cut_at_random,   &N::blip,      &N::outage,        &N::foul_weather, &N::reset_connections,
      &N::jump_wall_clock, &N::fill_disk, &N::sicken,        &N::relieve,      &N::block_connections};
  for (int kinds = random_.between(1, 6); kinds > 0; --kinds) repertoire_.push_back(random_.pick(all));
  if (reckless_) repertoire_.push_back(&N::crash_twice);
}

void Nemesis::rage() {
  const Duration longest_gap = random_.one_of<Duration>({lease_ / 4, lease_, 4 * lease_});
  for (int strikes = random_.between(1, 8); strikes > 0; --strikes) {
    wait(random_.percent(20) ? random_.spread(1ms, 300ms) : random_.between(0ns, longest_gap));
    (this->*random_.pick(repertoire_))();
  }
  sim_.run_for(random_.between(0ns, 2 * lease_));
}

void Nemesis::wait(Duration span) {
  crew_.rush_until(sim_.now() + span);
  sim_.run_for(span);
}

void Nemesis::hold(Action end, Duration span, Group confined_to) {
  const auto fault = active_.insert(active_.end(), {std::move(end), std::move(confined_to)});
  sim_.after(span, [this, fault] {
    if (relented_) return;
    fault->end();
    active_.erase(fault);
  });
}

// Many races need a fault that ends just as the lease does.
void Nemesis::hold(Action end, Group confined_to) {
  const Duration span = random_.percent(40) ? random_.between(lease_ * 6 / 10, lease_ * 13 / 10)
                                            : random_.spread(20ms, 6 * lease_);
  hold(std::move(end), span, std::move(confined_to));
}

int Nemesis::victim() {
  const int leader = cluster_.leader();
  return leader >= 0 && random_.percent(25) ? leader : random_.pick(cluster_.living());
}

bool Nemesis::can_spare(int machine) const {
  Group rest = cluster_.living();
  if (std::erase(rest, machine) == 0) return false;
  for (int leaving : draining_) std::erase(rest, leaving);
  const auto is_admitted = [&](int other) {
    const Member* member = cluster_.map().find(cluster_.agent(other)->id());
    return member != nullptr && member->incarnation != kNoIncarnation && cluster_.programs(other) != nullptr;
  };
  if (reckless_) return std::ranges::any_of(rest, is_admitted);  // or it would be a reboot
  return cluster_.holds_every_shard(rest) && cluster_.holds_quorum(rest);
}

void Nemesis::take_down(int machine) {
  if (!can_spare(machine)) return;
  const DiskFate disk =
      reckless_ ? DiskFate::Kept : random_.one_of({DiskFate::Kept, DiskFate::Empty, DiskFate::Old});
  if (cluster_.calm_for(0ns)) lost_logs_ = 0;
  const int way = random_.below(6);
  hold(way == 0   ? faults_.kill_agent(machine)
       : way == 1 ? faults_.stop_agent(machine)
                  : faults_.crash(machine, disk),
       {machine});
  if (disk != DiskFate::Kept && cluster_.hardware(machine).disk.records().empty()) ++lost_logs_;
}

void Nemesis::crash() { take_down(victim()); }

void Nemesis::crash_twice() {
  crash();
  const auto repairing = [&] {
    return std::ranges::any_of(cluster_.map().shards,
                               [](const Placement& shard) { return shard.move.has_value(); });
  };
  if (!sim_.run_until(repairing, lease_)) return;
  if (random_.percent(50)) sim_.run_until([&] { return !repairing(); }, lease_);
  wait(random_.spread(10us, 20ms));
  if (repairing()) KS_PROBE("sim: a second fault came during repair");
  crash();
}

void Nemesis::crash_in_turn() {
  std::erase(repertoire_, &Nemesis::crash_in_turn);
  repertoire_.push_back(&Nemesis::crash);
  for (int machine : cluster_.living()) {
    for (int tries = 0; tries < 20 && !can_spare(machine); ++tries) wait(100ms);
    if (!can_spare(machine)) continue;
    hold(faults_.crash(machine), random_.spread(10ms, 1s), {machine});
    wait(random_.spread(100ms, 2s));
  }
}

void Nemesis::drain() {
  const int machine = victim();
  const int enough = std::max<int>(cluster_.blueprint().voters, cluster_.blueprint().settings.copies);
  if (!draining_.empty() || std::ssize(cluster_.living()) <= enough || !can_spare(machine)) return;
  if (cluster_.programs(machine) == nullptr) return;
  draining_.push_back(machine);
  const Agent* agent = cluster_.agent(machine);
  sim_.every(200ms, [this, agent, end = faults_.drain(machine)]() mutable {
    if (agent->alive() || !end) return;
    std::exchange(end, nullptr)();
    draining_.clear();
  });
}

void Nemesis::join() {
  const Blueprint& blueprint = cluster_.blueprint();
  if (blueprint.spares > 0) cluster_.start(blueprint.machines - random_.between(1, blueprint.spares));
}

void Nemesis::stall() {
  const int machine = victim();
  hold(random_.percent(50) ? faults_.pause(machine) : faults_.stall_agent(machine), {machine});
}

void Nemesis::hurt_warden() {
  const int machine = victim();
  hold(random_.percent(50) ? faults_.stall_warden(machine) : faults_.kill_warden(machine));
}

void Nemesis::isolate() {
  Group group{victim()};
  for (int more = random_.below(cluster_.blueprint().machines / 2 + 1); more > 0; --more)
    group.push_back(victim());
  hold(faults_.isolate(group), group);
}

void Nemesis::isolate_chain() {
  Group group;
  for (NodeId id : random_.pick(cluster_.map().shards).chain)
    group.push_back(cluster_.audit().agent(id).machine());
  hold(faults_.isolate(group), random_.between(lease_, 3 * lease_));
}

void Nemesis::cut_pair() {
  const Group one{victim()};
  const Group other{victim()};
  hold(faults_.cut(one, other, random_.percent(70)), random_.spread(200ms, 20s), one);
}

void Nemesis::cut_one_way() {
  const Group one{victim()};
  const Group rest = cluster_.except(one);
  hold(random_.percent(50) ? faults_.cut(one, rest, false) : faults_.cut(rest, one, false), one);
}

void Nemesis::cut_at_random() {
  const Duration span = random_.spread(500ms, 20s);
  for (int cuts = random_.between(2, int64_t{2} * cluster_.blueprint().machines); cuts > 0; --cuts) {
    const Group one{victim()};
    const Group other{victim()};
    hold(faults_.cut(one, other, random_.percent(50)), span, one);
  }
}

void Nemesis::block_connections() {
  const int machine = victim();
  const bool data_packets_too = random_.percent(50);
  hold(faults_.block_connections(machine, data_packets_too), random_.spread(500ms, 30s));
}

void Nemesis::sicken() { hold(faults_.sicken(victim()), random_.between(4s, 12s)); }
void Nemesis::relieve() { hold(faults_.relieve(victim())); }

void Nemesis::blip() {
  const Duration span = random_.between(10ms, lease_ / 3);
  hold(faults_.blip(victim()), span);
}

void Nemesis::outage() {
  const Duration span = random_.percent(20) ? 30s : random_.spread(100ms, 3 * lease_);
  hold(faults_.outage(), span);
  if (random_.percent(70)) wait(span);
}

void Nemesis::foul_weather() { hold(faults_.foul_weather()); }

void Nemesis::reset_connections() {
  for (int times = random_.between(1, 5); times > 0; --times) {
    hold(faults_.reset_connections(victim()), 1s);
    wait(random_.spread(1ms, 200ms));
  }
}

void Nemesis::jump_wall_clock() { hold(faults_.jump_wall_clock(victim())); }

void Nemesis::fill_disk() {
  if (!reckless_) hold(faults_.fill_disk(victim()));
}

Group Nemesis::choose_abandoned() {
  Group abandoned;
  if (reckless_ || !draining_.empty() || random_.percent(60)) return abandoned;
  for (const Active& fault : active_) {
    Group more = abandoned;
    more.insert(more.end(), fault.confined_to.begin(), fault.confined_to.end());
    Group core = cluster_.living();
    for (int machine : more) std::erase(core, machine);
    const bool most = 2 * core.size() > cluster_.map().members.size();
    if (most && core.size() >= cluster_.map().settings.copies && cluster_.holds_every_shard(core) &&
        cluster_.holds_quorum(core)) {
      abandoned = more;
    }
  }
  return abandoned;
}

// A voter can die just as it is seated, so two empty disks may be half the council's logs.
void Nemesis::operate(int machine) {
  if (std::ranges::any_of(cluster_.map().shards, &Placement::lost)) {
    cluster_.tell_council({machine}, [](council::Participant& council) { council.accept_loss(); });
  }
  Agent* agent = cluster_.agent(machine);
  if (lost_logs_ < 2 || agent == nullptr) return;
  if (agent->node().council().status().waiting_for.find("lost their logs") == std::string::npos) return;
  KS_PROBE("sim: the council needed an operator");
  cluster_.tell_council({machine}, [](council::Participant& council) { council.force_recovery(); });
}

Group Nemesis::relent() {
  const Group abandoned = choose_abandoned();
  relented_ = true;
  const auto is_abandoned = [&](int machine) { return std::ranges::count(abandoned, machine) > 0; };
  sim_.note("the faults end, except on nodes {}", abandoned);
  if (!abandoned.empty()) KS_PROBE("sim: only a core was healed");
  for (const Active& fault : active_) {
    if (fault.confined_to.empty() || !std::ranges::all_of(fault.confined_to, is_abandoned)) fault.end();
  }
  sim_.require(sim_.run_until([&] { return draining_.empty(); }, kRecoveryPatience),
               "recovery: a drain never ended");

  Group core = cluster_.living();
  std::erase_if(core, is_abandoned);
  sim_.every(1s, [this, core] { operate(random_.pick(core)); });
  crew_.confine_to(core);
  // A decision that the faults caused may still be on its way.
  cluster_.await_health(core, kRecoveryPatience);
  sim_.run_for(kAfterEffects);
  cluster_.await_health(core, kRecoveryPatience);
  return core;
}

}  // namespace keyspan::sim
