#pragma once

#include <list>

#include "sim/crew.h"
#include "sim/faults.h"

namespace keyspan::sim {

// Chooses a run's faults. Each run draws from its own few kinds, so that rare mixes get their turn.
class Nemesis {
 public:
  Nemesis(Cluster& cluster, Crew& crew);

  void rage();

  // Ends the faults, or in some runs only those of a core that can serve alone, and does what an operator
  // must. Returns the machines that have to recover.
  Group relent();

 private:
  struct Active {
    Action end;
    Group confined_to;  // the machines that it can be left on for good; empty if it must end
  };
  using Strike = void (Nemesis::*)();

  void hold(Action end, Duration span, Group confined_to = {});
  void hold(Action end, Group confined_to = {});
  void wait(Duration span);
  int victim();
  bool can_spare(int machine) const;
  void take_down(int machine);
  Group choose_abandoned();
  void operate(int machine);

  void crash();
  void crash_twice();
  void crash_in_turn();
  void drain();
  void join();
  void stall();
  void hurt_warden();
  void isolate();
  void isolate_chain();
  void cut_pair();
  void cut_one_way();
  void cut_at_random();
  void block_connections();
  void blip();
  void outage();
  void foul_weather();
  void reset_connections();
  void jump_wall_clock();
  void fill_disk();
  void sicken();
  void relieve();

  Cluster& cluster_;
  Crew& crew_;
  Simulation& sim_;
  Random& random_;
  Faults faults_;
  const Duration lease_;
  const bool reckless_;  // may destroy a shard's last copy or the council's majority, but spares the disks
  std::vector<Strike> repertoire_;
  std::list<Active> active_;
  Group draining_;
  int lost_logs_ = 0;  // since the last calm
  bool relented_ = false;
};

}  // namespace keyspan::sim
