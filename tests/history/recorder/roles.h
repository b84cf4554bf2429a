// What each process of a node does.
#pragma once

#include <vector>

#include "history/recorder/journal.h"

namespace history {

struct Load {
  double calls = 1;  // multiples of 60,000 semop and 40,000 messages a second, over the whole cluster
  double pages = 1;  // multiples of 4,000 accesses a second
  uint32_t sleepers_per_node = 0;
  uint32_t probers_per_node = 0;
  uint32_t racers_per_seat = 1;  // with more, a node makes identical gets at once
  uint32_t receiver_pause_ms = 0;
  std::vector<uint32_t> holders;  // the node that holds each gate
};

struct Part {
  Role role;
  uint32_t index;  // among the cluster's processes of that role
};

std::vector<Part> parts_of_node(const Plan& plan, const Load& load, uint32_t node);

// Returns when the process is asked to stop; an auditor, when it has looked at everything.
void play(Part part, const Load& load, Journal& journal);

}  // namespace history
