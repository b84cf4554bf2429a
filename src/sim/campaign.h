#pragma once

#include <string>
#include <vector>

#include "sim/runs.h"

namespace keyspan::sim {

struct Campaign {
  std::vector<Scenario> kinds;  // each is run with every seed
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  int jobs = 1;
  int most_failures = 20;  // it stops after these
  bool twice = false;      // runs everything again in a new program, and compares
  bool show_probes = false;
};

// Gives each run a process of its own, so that a broken invariant or a hang fails only that seed.
// Prints the failures and a summary. True if every run passed.
bool run_campaign(const Campaign& campaign);

}  // namespace keyspan::sim
