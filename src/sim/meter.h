#pragma once

#include <vector>

#include "sim/cluster.h"

namespace keyspan::sim {

// Follows each node's traffic, and prints a row for each phase of a run.
class Meter {
 public:
  explicit Meter(Cluster& cluster);

  void end_phase(const char* name);

 private:
  struct Counts {
    Traffic at_phase;
    Traffic at_sample;
  };

  void sample();
  std::string spread(uint64_t Traffic::* field, uint64_t unit, int width) const;

  Cluster& cluster_;
  std::vector<Counts> nodes_;
  uint64_t peak_ = 0;  // messages of one node in one window
  Census census_{};
  size_t most_suspected_ = 0;
  size_t most_frozen_ = 0;
  MapVersion version_ = 0;
  uint64_t epochs_ = 0;
  Instant began_{};
};

}  // namespace keyspan::sim
