#pragma once

#include <absl/container/flat_hash_map.h>

#include "programs/thread.h"

namespace keyspan::programs {

// On Linux a thread shows state S in /proc only once its call has taken effect, and programs rely on that.
// Here it sleeps earlier: while it gets its slot, and between the steps of shmat. So it first announces its
// Intent, and calls that begin later on the same object wait for it.
//
// A program could announce anything, so it holds up only its own user and its parent, and not for long.
class Precedence {
 public:
  // Picks up the slot's announcement, if it has one.
  void note(Thread& thread, Time now);

  // Its call is on its way to the home, or it has gone.
  void end(Thread& thread);

  // Whether the call in the thread's slot must wait.
  bool holds(const Thread& thread, uint64_t began, Time now);

 private:
  struct Open {
    Intent intent;
    Time limit;
  };

  absl::flat_hash_map<const Thread*, Open> open_;
};

}  // namespace keyspan::programs
