#pragma once

#include <filesystem>

#include "admin/snapshot_protocol.h"
#include "os/fd.h"

namespace keyspan::cli {

// A connection to an agent's socket for snapshots. Its methods throw the agent's errors.
class SnapshotLink {
 public:
  explicit SnapshotLink(const std::filesystem::path& run_dir);

  // `take` gets the reply, during a later call.
  using Take = std::function<void(admin::SnapshotReply)>;
  void send(const admin::SnapshotRequest& request, Take take = [](const admin::SnapshotReply&) {});

  // Waits for every reply, and calls `meanwhile` now and then.
  void finish(const std::function<void()>& meanwhile = [] {});

  admin::SnapshotReply ask(const admin::SnapshotRequest& request);

 private:
  admin::SnapshotReply receive_reply();
  void take_one();

  os::Fd socket_;
  std::vector<Take> awaited_;
};

}  // namespace keyspan::cli
