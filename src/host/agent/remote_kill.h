#pragma once

#include <absl/container/btree_map.h>

#include "agent/proc_mirror.h"
#include "node/node.h"
#include "programs/server.h"
#include "spread/agent/orphaned_guests.h"
#include "warden/warden.h"

namespace keyspan::agent {

// Carries kill, sigqueue and looks at /proc/PID to the node whose pid range holds the target, and brings back
// the answer.
class RemoteKill {
 public:
  static constexpr size_t kMaxUnanswered = 32768;

  // The last three are null between incarnations.
  RemoteKill(node::Node& node, ProcMirror& mirror, OrphanedGuests& orphans,
             const std::unique_ptr<programs::Server>& server, const std::unique_ptr<warden::Warden>& warden,
             const std::unique_ptr<Spreader>& spreader)
      : node_(node),
        mirror_(mirror),
        orphans_(orphans),
        server_(server),
        warden_(warden),
        spreader_(spreader) {}

  // A programs::SignalRouter.
  void send(const programs::Signal& signal, std::function<void(int error)> done);

  void on_peer_message(NodeId from, const Bytes& peer_message);

  // Ends the signals for nodes that have been expelled: their processes are gone.
  void on_map_changed();

 private:
  struct Unanswered {
    Origin target;
    int32_t pid;
    std::function<void(int)> done;
  };

  void ask(const Origin& node, const programs::Signal& signal, const std::function<void(int)>& done);
  void ask_for_children(const Origin& host, int32_t worker, const std::function<void(int)>& done);
  bool ask_owner(const programs::Signal& signal, const std::function<void(int)>& done);
  void say_gone(int32_t target, std::function<void(int)> done);  // of a process whose node has gone
  Incarnation own_incarnation() const;
  bool serves(Incarnation incarnation) const;
  void deliver(const Origin& sender, Incarnation receiver, const programs::Signal& signal,
               const std::function<void(int)>& done);
  void review_states(ProcessSnapshot process,
                     const std::function<void(ProcessSnapshot)>& done);  // see shim/proc/states.h

  node::Node& node_;
  ProcMirror& mirror_;
  OrphanedGuests& orphans_;
  const std::unique_ptr<programs::Server>& server_;
  const std::unique_ptr<warden::Warden>& warden_;
  const std::unique_ptr<Spreader>& spreader_;
  absl::btree_map<uint64_t, Unanswered> unanswered_;
  uint64_t last_number_ = 0;
};

}  // namespace keyspan::agent
