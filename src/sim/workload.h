#pragma once

#include "sim/calls.h"
#include "sim/cluster.h"

namespace keyspan::sim {

// How fast workers go.
struct Tempo {
  Duration longest_pause = 200ms;
  Instant rush_end{};  // they go flat out just before this, so that a fault finds calls under way
  bool stopping = false;
};

// Programs that share a few objects, and the checks of what they see. The checks know the promises and the
// true order of events, and nothing of the protocols.
class Workload {
 public:
  Workload(Cluster& cluster, const Tempo& tempo, int seats)
      : cluster_(cluster), sim_(cluster.sim()), random_(sim_.random()), tempo_(tempo), seats_(seats) {}
  virtual ~Workload() = default;

  // How many workers it keeps busy. A worker that dies is replaced in its seat.
  int seats() const { return seats_; }

  virtual Task set_up(Process& process) = 0;
  virtual Task work(Process& process, int seat) = 0;

  // Runs once the workers have been told to stop, and releases those that are blocked.
  virtual Task release(Process& process) = 0;

  // Runs when every worker has ended.
  virtual Task audit(Process& process) = 0;

 protected:
  Pending<std::monostate> think(Process& process);

  // False when the worker should end: at the end of the run, and now and then before.
  bool carries_on();

  // A time-out or signal for some of the calls that may block.
  Interruption impatience(int error);

  // Fails the run, unless shards have been lost. Then the workload's objects count as gone.
  void unexpected(const Process& process, const char* call, const sysv::Result& result);
  bool gone() const { return gone_; }

  Cluster& cluster_;
  Simulation& sim_;
  Random& random_;

 private:
  const Tempo& tempo_;
  const int seats_;
  bool gone_ = false;
};

// Each checks the promises that src/sim/README.md lists for it. `number` tells their keys apart.
std::unique_ptr<Workload> make_key_workload(Cluster& cluster, const Tempo& tempo, int number);
std::unique_ptr<Workload> make_semaphore_workload(Cluster& cluster, const Tempo& tempo);
std::unique_ptr<Workload> make_handover_workload(Cluster& cluster, const Tempo& tempo);
std::unique_ptr<Workload> make_message_workload(Cluster& cluster, const Tempo& tempo);
std::unique_ptr<Workload> make_watchdog_workload(Cluster& cluster, const Tempo& tempo);
std::unique_ptr<Workload> make_page_workload(Cluster& cluster, const Tempo& tempo);

}  // namespace keyspan::sim
