#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "pager/address_spaces/spaces.h"

namespace keyspan::pager {

// Finds the threads that run in each space. Most are its owner's. But a process made with CLONE_VM, or the
// child of a fork that the shim did not see, can sleep on a futex in a segment without the pager ever hearing
// from it. So each of the node's other processes is compared once with each space.
class Residents {
 public:
  Residents(Wiring& wiring, Segments& segments, Spaces& spaces)
      : wiring_(wiring), segments_(segments), spaces_(spaces) {}

  void refresh();

  // May include threads of a relative with the same attachment, which cost a spurious wake-up at most.
  std::vector<pid_t> threads_in(AddressSpaceId id);

  void end();

 private:
  void compare(pid_t pid, const std::vector<AddressSpaceId>& spaces);

  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  absl::flat_hash_set<pid_t> seen_;  // by the pids that they see
  absl::flat_hash_map<AddressSpaceId, std::vector<pid_t>>
      guests_;  // the same; for every space that was compared
};

}  // namespace keyspan::pager
