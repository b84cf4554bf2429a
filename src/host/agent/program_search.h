#pragma once

#include "agent/broadcast.h"
#include "programs/server.h"

namespace keyspan::agent {

class Agent;

// Finds out whether a listing of /proc has missed another node's programs; see shim/proc/searches.h. Only
// those count that use System V in the asker's key space, and are the asker's own unless it is root.
class ProgramSearch {
 public:
  explicit ProgramSearch(Agent& agent) : agent_(agent) {}

  // See shim::runs_elsewhere.
  static bool is_request(const programs::Signal& signal) { return signal.mirror && signal.target == 0; }

  // `done` gets 0 if it has found one, or ESRCH.
  void ask(const programs::Signal& request, const std::function<void(int error)>& done);

  // This node's answer to the question "programs".
  Broadcast::Json answer(const Broadcast::Json& question) const;

 private:
  Agent& agent_;
  Time paid_until_;
};

}  // namespace keyspan::agent
