#pragma once

// Lists a node's processes that are outside its cgroups. The warden has a tenth of a lease for that, and to
// ask /proc about each of a full node's processes would take ten times as long.

#include <sys/types.h>

#include <string_view>

#include "os/fd.h"
#include "warden/stray_search_call.h"

namespace keyspan::warden {

class StraySearch {
 public:
  // For the agent, whose clones can then use it. Throws if the kernel refuses.
  static StraySearch load();

  // A file of pid_t, as the node numbers them, or none if the kernel refuses. It has no pid 1. Allocates
  // nothing.
  os::Fd open(ino_t pid_namespace, std::string_view group_name) const;

 private:
  int link_ = -1;
  StraySearchCall* call_ = nullptr;
};

}  // namespace keyspan::warden
