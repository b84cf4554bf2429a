#pragma once

#include <deque>
#include <filesystem>
#include <map>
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

// Takes snapshots of this node's processes, and keeps those of other nodes for CopiesFolder. What can block
// is not done on the loop.
class ProcMirror {
 public:
  static constexpr size_t kMaxShown = 512;  // the least recently wanted goes

  ProcMirror(os::EventLoop& loop, const std::filesystem::path& run_dir);

  // `done` gets 0 and the snapshot, ESRCH if there is no such process, or another errno.
  void take(int node_proc, int32_t pid, std::function<void(int error, ProcessSnapshot)> done);

  // `done` gets 0 or an errno.
  void show(int32_t pid, ProcessSnapshot snapshot, const std::function<void(int error)>& done);

  // The last that was shown, or null. Valid until the next show().
  const ProcessSnapshot* find(int32_t pid) const;

  // take() and show() for a list of pids, which goes to a file. Finding children reads every process of the
  // node, as `pgrep` there would.
  void take_children(int node_proc, int32_t pid, std::function<void(int error, std::vector<int32_t>)> done);
  void show_pids(int32_t pid, const char* ending, std::vector<int32_t> pids,
                 std::function<void(int error)> done);

 private:
  void make_room_for(int32_t pid);

  const std::filesystem::path folder_;
  std::map<int32_t, ProcessSnapshot> snapshots_;
  std::deque<int32_t> shown_;    // their pids, oldest first
  std::deque<int32_t> parents_;  // likewise for the lists of children; the writer's alone
  os::Workers readers_;
  os::Workers writer_;
};

}  // namespace keyspan::agent
