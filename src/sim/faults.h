#pragma once

#include "sim/cluster.h"

namespace keyspan::sim {

enum class DiskFate : uint8_t { Kept, Empty, Old };

// Each method starts one fault, says whose expulsion it may cause, and returns what ends it. Call that once.
class Faults {
 public:
  explicit Faults(Cluster& cluster) : cluster_(cluster), sim_(cluster.sim()) {}

  // These end with a new agent on the machine.
  Action crash(int machine, DiskFate disk = DiskFate::Kept);
  Action kill_agent(int machine);
  Action stop_agent(int machine);
  Action drain(int machine);

  Action pause(int machine);
  Action stall_agent(int machine);
  Action stall_warden(int machine);
  Action kill_warden(int machine);

  Action isolate(const Group& group);
  Action cut(const Group& from, const Group& to, bool both_ways);
  Action block_connections(int machine, bool data_packets_too);  // as a firewall that passes only UDP would

  // These must get no one expelled.
  Action blip(int machine);  // a cut that the caller ends within a third of the lease
  Action outage();
  Action foul_weather();
  Action sicken(int machine);   // its link, in one of three ways
  Action relieve(int machine);  // as an operator would
  Action reset_connections(int machine);
  Action jump_wall_clock(int machine);
  Action fill_disk(int machine);

 private:
  Action begin(const std::string& name, const Group& at_risk, Action end);
  Action sever(const Group& from, const Group& to, bool both_ways);
  Group at_risk_from_network(const Group& plainly);

  Cluster& cluster_;
  Simulation& sim_;
  Instant last_network_fault_ = Instant::min();
  int foul_spells_ = 0;
};

}  // namespace keyspan::sim
