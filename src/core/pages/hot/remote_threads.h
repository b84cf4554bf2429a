#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "model/machine.h"
#include "pages/hot/heat.h"
#include "pages/hot/recent_changes.h"
#include "pages/protocol.h"

namespace keyspan::pages {

// Runs remote executions on the pages of one extent, and keeps those that are *parked*: they spin until the
// page changes. After each change they run again, longest waiter first, so a spin lock is handed over in
// order and costs its waiters no messages.
//
// A thread must load its own variables itself once it has seen a change, so it may need several executions to
// take a lock. It is then given a *turn*, until which younger loops on that page are parked before they run.
class RemoteThreads {
 public:
  struct Context {
    Step& step;
    Heat& heat;
  };

  struct RemoteThread {
    Origin origin;
    RemoteExec exec;
    Moment arrived;
    bool begun = false;
    uint8_t next = 0;  // the instruction from which it goes on

    // For its RemoteExecResult.
    bool pinned = false;
    bool contended = false;

    KS_FIELDS(origin, exec, arrived, begun, next, pinned, contended)
  };

  // No node may have a right to the page that the remote thread conflicts with. Returns the last node that
  // stored.
  std::optional<NodeId> run(RemoteThread remote_thread, std::span<char, kPageSize> page,
                            const Context& context);

  // Answers the chosen parked ones as they stand. Their threads will come again.
  void dismiss(absl::FunctionRef<bool(const RemoteThread&)> chosen, Step& step);
  void expel(const Origin& origin);

  // The pages may now change by other means.
  void forget_changes(const PageSet& pages);

  bool empty() const { return parked_.empty(); }

  KS_FIELDS(parked_, turns_, changes_)

 private:
  struct Turn {
    WallTime waiting_since;  // of its thread
    Moment given;

    KS_FIELDS(waiting_since, given)
  };

  bool must_give_way(const RemoteExec& exec) const;
  x86::Effect execute(RemoteThread& remote_thread, std::span<char, kPageSize> page, bool watched,
                      const Moment& now);
  x86::Effect run_one(RemoteThread remote_thread, std::span<char, kPageSize> page, const Context& context);

  std::vector<RemoteThread> parked_;
  absl::btree_map<PageIndex, Turn> turns_;
  absl::btree_map<PageIndex, RecentChanges> changes_;  // of pages whose visitors bring variables
};

}  // namespace keyspan::pages
