#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "os/event_loop.h"
#include "warden/control.h"

namespace keyspan::warden {

// Where the cgroup v2 hierarchy is mounted. Throws if it is not.
std::filesystem::path cgroup_root();

// Removes the empty cgroups that a dead agent left. False if some still hold processes.
bool remove_old_groups(const std::filesystem::path& run_dir);

// The cgroups through which the warden freezes programs. Each is a child of a cgroup from which `keyspan run`
// was called, so the job's limits and accounting still apply. It is removed as soon as it is empty, because
// the job's own cgroup cannot be removed before it.
class Groups {
 public:
  // A descriptor of a cgroup's directory. The cgroup stays while this is held, or has processes.
  using Hold = std::shared_ptr<const int>;

  Groups(os::EventLoop& loop, Control& control, const std::filesystem::path& run_dir);
  ~Groups();

  // The cgroup for programs that `runner` starts. They may start once Control::frozen has been seen false.
  // Throws if it cannot be made.
  Hold hold_for(pid_t runner);

  bool any_populated() const;

  // Call after a thaw.
  void close_retired() {
    if (!control_.frozen) retired_.clear();
  }

 private:
  struct Group {
    size_t slot = 0;
    os::Fd directory;
    os::Fd freeze_file;
    os::Fd events_file;
    os::EventLoop::Watch watch;
    size_t holders = 0;
  };

  std::unique_ptr<Group> make(const std::filesystem::path& path);
  void remove_if_unused(std::filesystem::path path);
  std::filesystem::path record(const Group& group) const;

  os::EventLoop& loop_;
  Control& control_;
  std::filesystem::path root_;
  std::filesystem::path records_;  // a symbolic link to each cgroup, for remove_old_groups()
  std::map<std::filesystem::path, std::unique_ptr<Group>> groups_;
  std::vector<std::unique_ptr<Group>> retired_;  // removed, but the warden may be using their descriptors
};

}  // namespace keyspan::warden
