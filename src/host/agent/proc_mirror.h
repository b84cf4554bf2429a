#pragma once

#include <deque>
#include <filesystem>
#include <string>
#include <vector>

#include "base/codec.h"
#include "os/workers.h"

namespace keyspan::agent {

// A part of /proc/PID, at one moment.
struct ProcessSnapshot {
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t links_uid = 0;          // root if the process is not dumpable
  uint32_t birth = 0;              // tells it from another process with its pid
  int64_t booted = 0;              // its machine's time of day then, in nanoseconds
  std::vector<std::string> files;  // as in warden::kMirroredFiles
  std::vector<std::string> links;  // as in warden::kMirroredLinks; empty if it has none

  KS_FIELDS(uid, gid, links_uid, birth, booted, files, links)
};

// Takes snapshots of this node's processes, and shows those of other nodes as folders, to which the shim
// turns when the kernel has no /proc/PID. Both can block, so neither is done on the loop.
class ProcMirror {
 public:
  static constexpr size_t kMaxFolders = 512;  // the least recently wanted goes

  ProcMirror(os::EventLoop& loop, const std::filesystem::path& run_dir);

  // `done` gets 0 and the snapshot, ESRCH if there is no such process, or another errno.
  void take(int node_proc, int32_t pid, std::function<void(int error, ProcessSnapshot)> done);

  // `done` gets 0 or an errno.
  void show(int32_t pid, ProcessSnapshot snapshot, std::function<void(int error)> done);

  // The same two for its children. That reads every process of the node, as `pgrep` there would.
  void take_children(int node_proc, int32_t pid, std::function<void(int error, std::vector<int32_t>)> done);
  void show_children(int32_t pid, std::vector<int32_t> children, std::function<void(int error)> done);

 private:
  void make_room_for(int32_t pid);

  const std::filesystem::path folder_;
  std::deque<int32_t> shown_;  // the writer's alone
  os::Workers readers_;
  os::Workers writer_;
};

}  // namespace keyspan::agent
