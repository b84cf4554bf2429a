#pragma once

#include <CLI/CLI.hpp>

#include "cli/target.h"
#include "spread/plan.h"

namespace keyspan::cli {

// The options of `keyspan run` that spread a job's workers.
class SpreadOptions {
 public:
  void add_to(CLI::App& command);

  // Puts the job's plan in the environment, if it has one. Throws if it names a node that the cluster lacks.
  void export_plan(const Target& target);

 private:
  spread::Plan plan_;
};

}  // namespace keyspan::cli
