#pragma once

#include <vector>

#include "os/fd.h"

namespace keyspan::warden {

// Takes a cgroup's open file cgroup.events. Reading it also clears its event.
bool is_populated(const os::Fd& events_file);

// Takes a cgroup's directory, and takes no event from anybody else.
bool has_members(const os::Fd& cgroup);

// Takes a cgroup's directory. True if each member has then had its SIGKILL. Before Linux 6.14, that misses a
// child that a member is just forking.
bool kill_members(const os::Fd& cgroup);

// Kills the members of cgroups again and again, until they have none. No child is missed for good, since it
// becomes a member before its parent can end.
class CgroupKiller {
 public:
  CgroupKiller();

  // Kills at once, and gives what kill_members does.
  bool begin(const os::Fd& cgroup);

  // Call repeat() whenever this is readable.
  int timer() const { return timer_.get(); }
  void repeat();

  // Kills for the last time, if it has begun to: the cgroup is about to get members that are to live.
  void end(const os::Fd& cgroup);

  // Blocks until no member is left.
  void finish();

 private:
  os::Fd timer_;
  std::vector<os::Fd> cgroups_;
};

}  // namespace keyspan::warden
