#pragma once

#include <memory>

namespace keyspan::os {

// Keeps one core from halting while its thread waits briefly, since waking a halted core takes longer than a
// whole call. A thread of the lowest priority spins there, so the kernel still counts the core as idle.
// See journal/decisions/warm-callers-core.md.
class CoreWarmer {
 public:
  CoreWarmer() = default;
  CoreWarmer(const CoreWarmer&) = delete;
  ~CoreWarmer();

  // Until release(), or for a fraction of a millisecond.
  void warm(int core);

  // Call it just after the waiting thread has been woken.
  void release();

 private:
  class Spinner;
  std::shared_ptr<Spinner> spinner_;  // shared with its thread, for which nobody waits
};

}  // namespace keyspan::os
