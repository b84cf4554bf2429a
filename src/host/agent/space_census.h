#pragma once

#include <absl/container/flat_hash_map.h>

#include "agent/broadcast.h"
#include "agent/proc_mirror.h"
#include "programs/server.h"

namespace keyspan::agent {

class Agent;

// Finds a key space's processes on every node, for a listing of /proc; see shim/proc/space_listing.h.
// A process that is missing is taken for dead. So this waits for a silent node until it is back or expelled.
class SpaceCensus {
 public:
  SpaceCensus(Agent& agent, ProcMirror& mirror) : agent_(agent), mirror_(mirror) {}

  static bool is_request(const programs::Signal& signal);

  // `done` gets 0 once the sender's file is written, or an errno.
  void ask(const programs::Signal& request, std::function<void(int error)> done);

 private:
  struct Asker {
    int32_t pid = 0;
    std::function<void(int)> done;
  };

  // A space has one round at a time, which serves all who asked before it began.
  struct Line {
    std::vector<Asker> served;
    std::vector<Asker> waiting;
  };

  void start_round(sysv::KeySpaceId space);
  void finish_round(sysv::KeySpaceId space, const Broadcast::Json& answers);

  Agent& agent_;
  ProcMirror& mirror_;
  absl::flat_hash_map<sysv::KeySpaceId, Line> lines_;
};

}  // namespace keyspan::agent
