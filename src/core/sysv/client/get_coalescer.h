#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// Copies of one program open the same keys in the same order, so one home at a time would get every call of
// the cluster. Here a node's identical gets share a command and its answer.
//
// A get never joins a command that has left, whose answer might be older than the get. It waits for the next.
// So each rider takes effect just after its driver, where a repeat of the call would get the same answer.
class GetCoalescer {
 public:
  struct Arrival {
    std::vector<Invoke> riders;  // their result is the driver's, unless that was withdrawn
    std::optional<Invoke> next;  // to be sent now
  };

  // Returns the call if it is to be sent now.
  std::optional<Invoke> join(Invoke invoke);

  // For any call that has its result.
  Arrival arrive(CallId call);

 private:
  struct Trip {
    std::vector<Invoke> riders;
    std::optional<Invoke> next;
    std::vector<Invoke> next_riders;
  };
  using Trips = std::map<std::pair<Get, Credentials>, Trip>;

  Trips trips_;
  absl::flat_hash_map<CallId, Trips::iterator> drivers_;
};

}  // namespace keyspan::sysv
