#pragma once

#include "base/time.h"
#include "os/fd.h"

namespace keyspan::os {

// How many the calling thread may run on.
int usable_cores();

// Says whether the calling thread can poll without taking a core from anyone.
//
// The kernel counts runnable threads only for the whole machine, which says nothing about a part of it. So
// a thread that polls also watches how long it is kept from its core when it gives way.
class SpareCores {
 public:
  explicit SpareCores(const Clock& clock);

  // Asks the kernel at most every 100 microseconds. A `strained` thread is what the others wait for, and many
  // that count as runnable are ones that it has just woken. So it asks less often, and allows for those.
  bool any(Time now, bool strained = false);

  // Call it after each poll that found nothing.
  void give_way();

 private:
  const Clock& clock_;
  Fd load_;  // unless the thread is confined to some of the cores
  int cores_ = 0;
  Time next_look_;
  bool any_ = false;
  Time rest_until_;
  int rest_factor_;
};

}  // namespace keyspan::os
