#pragma once

#include "sim/workload.h"

namespace keyspan::sim {

// Runs workloads: keeps a worker in every seat, kills one now and then, and ends with their audits.
class Crew {
 public:
  explicit Crew(Cluster& cluster) : cluster_(cluster), sim_(cluster.sim()), machines_(cluster.everyone()) {}

  Tempo& tempo() { return tempo_; }
  void add(std::unique_ptr<Workload> workload) { workloads_.push_back(std::move(workload)); }

  void start();
  void rush_until(Instant end) { tempo_.rush_end = end; }

  // Kills the workers on other machines, and starts no more there.
  void confine_to(const Group& machines);

  // Fails the run unless every worker ends and every audit passes.
  void finish();

 private:
  struct Seat {
    Workload* workload = nullptr;
    int number = 0;
    Process* worker = nullptr;
  };

  Programs* somewhere();
  void fill_seats();
  void check_stalls() const;
  void run_for_each(Task (Workload::*routine)(Process&), const char* what);
  void await_ends(const std::vector<Process*>& processes, const char* what);

  Cluster& cluster_;
  Simulation& sim_;
  Group machines_;
  Tempo tempo_;
  std::vector<std::unique_ptr<Workload>> workloads_;
  std::vector<Seat> seats_;
};

}  // namespace keyspan::sim
