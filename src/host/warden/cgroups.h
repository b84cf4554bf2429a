#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "os/event_loop.h"
#include "warden/cgroup_killer.h"
#include "warden/control.h"
#include "warden/space_tags.h"

namespace keyspan::warden {

// Where the cgroup v2 hierarchy is mounted. Throws if it is not.
std::filesystem::path cgroup_root();

// Removes the empty cgroups that a dead agent left. False if some still hold processes.
bool remove_old_groups(const std::filesystem::path& run_dir);

// The cgroups through which the warden freezes programs. Each is a child of a cgroup from which `keyspan run`
// was called, so the job's limits and accounting still apply. It is removed as soon as it is empty, because
// the job's own cgroup cannot be removed before it.
class Cgroups {
 public:
  // A descriptor of a cgroup's directory. The cgroup stays while this is held, or has processes.
  using Hold = std::shared_ptr<const int>;

  Cgroups(os::EventLoop& loop, Control& control, const std::filesystem::path& run_dir);
  ~Cgroups();

  // The cgroup for programs that `runner` starts. They may start once Control::frozen has been seen false.
  // Each key space has its own, which keeps the tag for as long as it has processes. Throws if it cannot be
  // made.
  Hold hold_for(pid_t runner, bool runs_guest, std::shared_ptr<const SpaceTags::Tag> tag);

  // A scheduler such as Slurm ends a job by killing the members of its cgroup, and overlooks a child cgroup.
  // Each run's tracer is such a member while the run has processes, and holds the descriptor that this
  // returns. It writes a byte there as it starts, and another if it ends by itself. Once a group's tracers
  // are gone and one of them did not, the programs are killed. Throws if there are no descriptors.
  os::Fd make_lifeline(const Hold& hold);

  bool any_populated() const;

  // True if every program has then had its SIGKILL.
  bool kill_all() const;

  // Call after a thaw.
  void close_retired() {
    if (!control_.frozen) retired_.clear();
  }

 private:
  struct Lifeline {
    os::Fd pipe;
    os::EventLoop::Watch watch;
  };

  struct Group {
    size_t slot = 0;
    os::Fd directory;
    os::Fd freeze_file;
    os::Fd events_file;
    os::EventLoop::Watch watch;
    size_t holders = 0;
    std::shared_ptr<const SpaceTags::Tag> tag;
    std::map<int, Lifeline> lifelines;  // by descriptor
    bool lost_tracer = false;
  };

  std::unique_ptr<Group> make(const std::filesystem::path& path);
  void end_lifeline(Group& group, int pipe);
  void remove_if_unused(std::filesystem::path path);
  std::filesystem::path record(const Group& group) const;

  os::EventLoop& loop_;
  Control& control_;
  std::filesystem::path root_;
  std::filesystem::path records_;  // a symbolic link to each cgroup, for remove_old_groups()
  std::map<std::filesystem::path, std::unique_ptr<Group>> groups_;
  std::vector<std::unique_ptr<Group>> retired_;  // removed, but the warden may be using their descriptors
  CgroupKiller killer_;
  os::EventLoop::Watch killer_watch_;
};

}  // namespace keyspan::warden
