#pragma once

#include "base/time.h"
#include "os/fd.h"

namespace keyspan::os {

// Says whether every runnable thread of the machine has a core, so that polling takes nothing from anyone.
class SpareCores {
 public:
  SpareCores();

  // Asks the kernel at most every 100 microseconds.
  bool any(Time now);

 private:
  Fd load_;
  int cores_ = 0;
  Time next_look_;
  bool any_ = false;
};

}  // namespace keyspan::os
