#pragma once

// A forked child's own steps in its move; see abi/move.h.

namespace keyspan::shim {

struct Master {
  char* plan_variable;  // as in an environment
  char* name;
};

// Returns exactly once: on this node with nothing changed, or on another. Signals must be blocked.
void depart(const Master& master);

void say_stays(const Master& master, const char* why);

}  // namespace keyspan::shim
