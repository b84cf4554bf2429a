#include "sim/faults.h"

#include <fmt/ranges.h>

namespace keyspan::sim {
namespace {

// Nothing tells a node that a firewall has opened. It finds out at its next attempt, within this time.
constexpr Duration kLongestRetry = 10s;

}  // namespace

Action Faults::begin(const std::string& name, const Group& at_risk, Action end) {
  sim_.note("FAULT: {}", name);
  cluster_.begin_trouble();
  for (int machine : at_risk) cluster_.audit().excuse(machine);
  return [this, name, end = std::move(end)] {
    sim_.note("ENDS: {}", name);
    end();
    cluster_.end_trouble();
  };
}

Action Faults::crash(int machine, DiskFate disk) {
  const char* after = std::array{"its", "an empty", "an old"}[static_cast<size_t>(disk)];
  Action end = begin(fmt::format("node{} crashes, to return with {} disk", machine, after), {},
                     [this, machine] { cluster_.start(machine); });
  cluster_.agent(machine)->die(false);
  if (disk == DiskFate::Empty) cluster_.hardware(machine).disk.wipe();
  if (disk == DiskFate::Old) cluster_.hardware(machine).disk.roll_back();
  return end;
}

Action Faults::kill_agent(int machine) {
  Action end = begin(fmt::format("the agent of node{} is killed", machine), {},
                     [this, machine] { cluster_.start(machine); });
  cluster_.agent(machine)->die(true);
  return end;
}

Action Faults::stop_agent(int machine) {
  Agent* agent = cluster_.agent(machine);
  Action end = begin(fmt::format("the agent of node{} is stopped", machine), {machine}, [this, agent] {
    agent->die(true);
    cluster_.start(agent->machine());
  });
  agent->stop();
  return end;
}

Action Faults::drain(int machine) {
  Agent* agent = cluster_.agent(machine);
  cluster_.allow_removal(agent->id());
  cluster_.tell_council({machine}, [id = agent->id()](council::Participant& council) { council.drain(id); });
  return begin(fmt::format("node{} drains", machine), {machine}, [this, agent] {
    if (agent->stopping()) agent->die(true);
    cluster_.start(agent->machine());
  });
}

Action Faults::pause(int machine) {
  const auto set = [agent = cluster_.agent(machine), programs = cluster_.programs(machine)](bool paused) {
    agent->set_stalled(paused);
    if (programs == nullptr) return;
    programs->warden().set_stalled(paused);
    programs->set_paused(paused);
  };
  set(true);
  return begin(fmt::format("node{} pauses", machine), {machine}, [set] { set(false); });
}

Action Faults::stall_agent(int machine) {
  Agent* agent = cluster_.agent(machine);
  agent->set_stalled(true);
  return begin(fmt::format("the agent of node{} stalls", machine), {machine},
               [agent] { agent->set_stalled(false); });
}

Action Faults::stall_warden(int machine) {
  const auto set = [programs = cluster_.programs(machine)](bool stalled) {
    if (programs != nullptr) programs->warden().set_stalled(stalled);
  };
  set(true);
  return begin(fmt::format("the warden of node{} stalls", machine), {machine}, [set] { set(false); });
}

Action Faults::kill_warden(int machine) {
  Action end = begin(fmt::format("the warden of node{} is killed", machine), {machine}, [] {});
  if (Programs* programs = cluster_.programs(machine)) programs->end();
  return end;
}

Action Faults::sever(const Group& from, const Group& to, bool both_ways) {
  Fabric& fabric = cluster_.fabric();
  std::vector cuts{fabric.cut(from, to)};
  if (both_ways) cuts.push_back(fabric.cut(to, from));
  return [&fabric, cuts] {
    for (const Fabric::Cut& cut : cuts) fabric.heal(cut);
  };
}

// Two network faults with no calm between them can add up to a long cut of anyone.
Group Faults::at_risk_from_network(const Group& plainly) {
  const bool first =
      last_network_fault_ == Instant::min() || cluster_.calm_for(cluster_.map().settings.lease);
  last_network_fault_ = sim_.now();
  return first ? plainly : cluster_.everyone();
}

Action Faults::isolate(const Group& group) {
  const Group rest = cluster_.except(group);
  return begin(fmt::format("nodes {} are cut off", group),
               at_risk_from_network(cluster_.holds_quorum(rest) ? group : cluster_.everyone()),
               sever(group, rest, true));
}

Action Faults::cut(const Group& from, const Group& to, bool both_ways) {
  Group ends = from;
  ends.insert(ends.end(), to.begin(), to.end());
  return begin(fmt::format("nodes {} cannot reach {}{}", from, to, both_ways ? ", nor the reverse" : ""),
               at_risk_from_network(ends), sever(from, to, both_ways));
}

Action Faults::block_connections(int machine, bool data_packets_too) {
  Topics spared{Topic::Council, Topic::Links};
  if (!data_packets_too) spared.push_back(Topic::DataPackets);
  Fabric& fabric = cluster_.fabric();
  const Fabric::Cut cut = fabric.cut(cluster_.except({machine}), {machine}, spared);
  // The council expels one node of each pair that cannot talk, and may pick either.
  return begin(
      fmt::format("no connection {}reaches node{}", data_packets_too ? "or data packet " : "", machine),
      at_risk_from_network(cluster_.everyone()), [this, &fabric, cut] {
        fabric.heal(cut);
        cluster_.begin_trouble();
        sim_.after(kLongestRetry, [this] { cluster_.end_trouble(); });
      });
}

Action Faults::blip(int machine) {
  return begin(fmt::format("node{} is cut off briefly", machine), at_risk_from_network({}),
               sever({machine}, cluster_.except({machine}), true));
}

Action Faults::outage() {
  return begin("the whole network is down", at_risk_from_network({}),
               sever(cluster_.everyone(), cluster_.everyone(), false));
}

Action Faults::foul_weather() {
  Weather& weather = cluster_.fabric().weather();
  ++foul_spells_;
  weather.datagram_loss = sim_.random().between(2, 15);
  weather.jitter = sim_.random().spread(1ms, 20ms);
  return begin(fmt::format("{}% of datagrams are lost, and jitter is {:.3f} s", weather.datagram_loss,
                           seconds(weather.jitter)),
               at_risk_from_network({}), [this, &weather] {
                 if (--foul_spells_ == 0) weather = cluster_.blueprint().weather;
               });
}

Action Faults::sicken(int machine) {
  Fabric& fabric = cluster_.fabric();
  const int64_t way = sim_.random().below(3);
  fabric.set_bad_link(machine, way == 0 ? 5 : 0, way == 1 ? 15ms : 0ms);
  fabric.set_lag(machine, way == 2 ? 10ms : 0ms);
  return begin(fmt::format("the link of node{} is {}", machine, std::array{"lossy", "full", "long"}[way]),
               at_risk_from_network({}), [&fabric, machine] {
                 fabric.set_bad_link(machine, 0);
                 fabric.set_lag(machine, {});
               });
}

Action Faults::relieve(int machine) {
  const auto set_relieved = [this, id = cluster_.agent(machine)->id()](bool is_relieved) {
    cluster_.tell_council(cluster_.living(),
                          [=](council::Participant& node) { node.set_relieved(id, is_relieved); });
  };
  set_relieved(true);
  return begin(fmt::format("node{} is relieved by hand", machine), {}, [=] { set_relieved(false); });
}

Action Faults::reset_connections(int machine) {
  cluster_.fabric().reset_connections(machine);
  return begin(fmt::format("the connections of node{} break", machine), {}, [] {});
}

Action Faults::jump_wall_clock(int machine) {
  const Duration by = sim_.random().spread(10ms, 10000h) * sim_.random().one_of({-1, 1});
  DriftingClock& clock = cluster_.hardware(machine).clock;
  clock.jump_wall(by);
  return begin(fmt::format("the wall clock of node{} jumps {:.0f} s", machine, seconds(by)), {},
               [&clock, by] { clock.jump_wall(-by); });
}

Action Faults::fill_disk(int machine) {
  Disk& disk = cluster_.hardware(machine).disk;
  disk.set_full(true);
  return begin(fmt::format("the disk of node{} is full", machine), {}, [&disk] { disk.set_full(false); });
}

}  // namespace keyspan::sim
