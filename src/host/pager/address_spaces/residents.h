#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "pager/address_spaces/spaces.h"

namespace keyspan::pager {

// Finds the threads that run in each space. Most are its owner's. But a process made with CLONE_VM, or the
// child of a fork that the shim did not see, can sleep on a futex in a segment without the pager ever hearing
// from it. So the memory of each of the node's other processes is looked up among the spaces: when the
// process is new, and when a space is.
class Residents {
 public:
  Residents(Wiring& wiring, Spaces& spaces) : wiring_(wiring), spaces_(spaces) {}

  // Lists the processes to look up, which place_one() then does.
  void refresh();
  bool is_fresh() const { return unplaced_.empty(); }
  void place_one();

  // May include threads of a process that has left it since, which cost a spurious wake-up at most.
  std::vector<pid_t> threads_in(AddressSpaceId id);

  void end();

 private:
  Wiring& wiring_;
  Spaces& spaces_;
  // Processes go by the pids that they see.
  absl::flat_hash_set<pid_t> placed_;
  std::vector<pid_t> unplaced_;
  absl::flat_hash_map<uint64_t, AddressSpaceId> by_memory_;
  absl::flat_hash_map<AddressSpaceId, absl::flat_hash_set<pid_t>> guests_;  // for each space in `by_memory_`
};

}  // namespace keyspan::pager
