#pragma once

// What a loop was last found to change. Its next trial or summary starts from that, and so needs fewer
// passes. Those check it as they would any guess, so a wrong hint can only make a proof shorter.

#include <absl/container/flat_hash_map.h>

#include "x86/lookahead/state.h"

namespace keyspan::x86::ahead {

struct Hint {
  struct Change {
    int general = -1;  // or else it is to these bytes
    Span bytes;
    int64_t step = 0;  // in each lap, or 0 if it becomes unknown
  };

  std::vector<Change> changes;
  uint32_t vectors = 0;

  // Of a trial.
  uint64_t lap_steps = 0;
  bool lossless = false;
};

struct Hints {
  absl::flat_hash_map<Place, Hint> trials, summaries;  // by their loops' heads
  absl::flat_hash_map<Place, int> doubts;              // of trials
};

}  // namespace keyspan::x86::ahead
