#pragma once

#include <array>
#include <span>

#include "spread/ends/stage.h"

namespace keyspan::spread {

// Makes the runner's child a copy of a forked child, in place of an exec. It maps each area on the stage,
// with its user's rights. Then a *script* of system calls, made from one page of code, unmaps the runner and
// moves each area to its address.
//
// The process has the runner's memory until then, and a capability that it needs to name its program. Its
// change of user has made it undumpable, and the script ends that only when both have gone.
class Restorer {
 public:
  // Call before the change of user.
  static void keep_capabilities();

  // Closes all but the worker's descriptors and `report`. Throws if the child cannot be copied.
  Restorer(const Launch& launch, Stage& stage, int report);

  // Allocates nothing, so the worker's limits may hold by then.
  [[noreturn]] void run() const;

  // For a copy that has ended without a word.
  static std::string failure_of(int status);

 private:
  struct Script;

  uint64_t place(const Area& area, const Stage::Place& pages);
  uint64_t map_file(const Area& area, const Stage::Place& pages);
  void name_program(int program);
  void add(long number, std::array<uint64_t, 5> arguments = {});

  const Launch& launch_;
  Stage& stage_;
  Script& script_;
  size_t steps_ = 0;
};

}  // namespace keyspan::spread
