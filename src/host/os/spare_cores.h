#pragma once

#include <atomic>

#include "base/time.h"
#include "os/fd.h"

namespace keyspan::os {

// Says whether the calling thread can poll without taking a core from anyone.
//
// The kernel counts runnable threads only for the whole machine, which says nothing about a part of it. So
// a thread that polls also watches how long it is kept from its core when it gives way.
class SpareCores {
 public:
  explicit SpareCores(const Clock& clock);

  // Counts this agent's threads that can run but give way to any other, and so take no core.
  static inline std::atomic<int> idlers = 0;

  // On this machine. The others are taken to have as many idlers.
  static inline std::atomic<int> agents = 1;

  // Asks the kernel at most every 100 microseconds.
  bool any(Time now);

  // Whether so many are spare that the thread can keep one for milliseconds: an eighth of at least eight,
  // not counting second hardware threads, and hardly anyone else runs on its own.
  bool plenty(Time now);

  // Call it after each poll that found nothing.
  void give_way();

 private:
  void look(Time now);
  void note_sharing(Time now);

  const Clock& clock_;
  Fd load_;  // unless the thread is confined to some of the cores
  int cores_ = 0;
  int most_runnable_ = 0;  // for plenty()
  Time next_look_;
  int runnable_ = 0;  // the caller included; 0 if confined
  Time rest_until_;
  int rest_factor_;
  Time next_count_;
  long switches_ = 0;  // how often the thread has left its core to another
  int sharing_ = 0;
  Time shared_until_;
  Duration shared_rest_{};
};

}  // namespace keyspan::os
