// Runs a script in two worlds in step, and shrinks one on which they differ.
#pragma once

#include "differential/world.h"

namespace differential {

struct Run {
  Script steps;                     // As they were run, up to the first mismatch.
  std::vector<Results> expected;    // The kernel's, for each step.
  std::optional<Results> mismatch;  // The subject's, for the last step.
};

Run compare(const Script& script, World& kernel, World& subject);

// Removes steps from a run with a mismatch until none can go, or `limit` has passed.
Run shrink(Run run, World& kernel, World& subject, Duration limit);

std::string describe(const Run& run);

}  // namespace differential
