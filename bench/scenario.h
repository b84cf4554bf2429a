// A scenario is a function that every process of a run calls. Rank 0's figures are the result.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/team.h"
#include "bench/traffic.h"

namespace keyspan::bench {

// The customer's "1x" load.
constexpr double kSemopsPerSecond = 60000;
constexpr double kMessagesPerSecond = 40000;

struct Options {
  int processes = 1;
  double seconds = 5;
  int sets = 2000;
  int queues = 300;
  double multiplier = 1;
  size_t megabytes = 1024;
  std::string pattern = "tickets";
  int gap_us = 1000;
  bool busy = false;
  int stay = 1;
  int workers = 4;
  size_t stride = 1;
  std::vector<key_t> keys;  // Of the sets, then the queues. Empty to use first_key() and those after it.
  bool own_objects = false;
  bool safe_pops = false;
  bool no_writes = false;
  bool even_sets = false;
  bool each_process = false;
  std::vector<int> peer_ports;  // Empty for System V.
};

struct Run {
  const Options& options;
  Team& team;
  uint64_t seed;  // The same in every process.
  Random random;  // Different in each.

  bool leads() const { return team.rank() == 0; }
  Duration length() const { return from_seconds(options.seconds); }
  // The first of 2^20 keys for the scenario's objects. New keys give new placements in each run.
  key_t first_key() const { return static_cast<key_t>((1U << 30) + seed % (1U << 29)); }
  // Team::total of what was measured. With `each_process`, this process then prints its own part.
  Tally total(const Tally& mine) const;
};

// A name ends in its unit.
using Figures = std::map<std::string, double>;

inline void add_latency(Figures& figures, const std::string& name, const Histogram& histogram) {
  figures[name + "_p50_us"] = histogram.quantile_us(0.5);
  figures[name + "_p99_us"] = histogram.quantile_us(0.99);
  figures[name + "_max_us"] = histogram.quantile_us(1);
}

// calls.cpp
Figures semop_flat_out(Run& run);
Figures messages_flat_out(Run& run);
Figures paced_semop(Run& run);
Figures paced_messages(Run& run);
Figures full_queue(Run& run);
Figures handoff(Run& run);
Figures customer_mix(Run& run);

// requests.cpp
Figures requests_and_locks(Run& run);

// workers.cpp
Figures many_workers(Run& run);

// call_floor.cpp
Figures call_floor(Run& run);

// storms.cpp
Figures create_race(Run& run);
Figures open_storm(Run& run);
Figures open_existing(Run& run);
Figures set_up_and_open(Run& run);
Figures attach_storm(Run& run);
Figures listing(Run& run);

// costs.cpp
Figures feature_costs(Run& run);
Figures wake_sleepers(Run& run);

// pages.cpp
Figures page_bandwidth(Run& run);
Figures page_miss(Run& run);
Figures touched_pages(Run& run);

// hot.cpp
Figures hot_pages(Run& run);

// tcp.cpp
Figures tcp_round_trip(Run& run);

}  // namespace keyspan::bench
