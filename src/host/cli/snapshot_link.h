#pragma once

#include <filesystem>

#include "admin/snapshot_protocol.h"
#include "base/time.h"
#include "os/fd.h"

namespace keyspan::cli {

// A connection to an agent's socket for snapshots. Its methods throw the agent's errors.
class SnapshotLink {
 public:
  static constexpr uint32_t kUsualPatience = 120;  // seconds

  // It gives up on an agent that has been silent for that long, if its node has no lease.
  explicit SnapshotLink(const std::filesystem::path& run_dir, uint32_t patience_s = kUsualPatience);

  // `take` gets the reply, during a later call.
  using Take = std::function<void(admin::SnapshotReply)>;
  void send(const admin::SnapshotRequest& request, Take take = [](const admin::SnapshotReply&) {});

  // Waits for every reply, and calls `meanwhile` now and then.
  void finish(const std::function<void()>& meanwhile = [] {});

  admin::SnapshotReply ask(const admin::SnapshotRequest& request);

 private:
  admin::SnapshotReply receive_reply();
  void take_one();
  bool await(int16_t events);  // for a moment; false if they have not come

  const std::filesystem::path run_dir_;
  const Duration patience_;
  Duration silence_{};
  bool has_committed_ = false;
  os::Fd socket_;
  std::vector<Take> awaited_;
};

}  // namespace keyspan::cli
