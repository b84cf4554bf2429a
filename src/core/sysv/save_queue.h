#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// Calls that wait for this node's writes to be saved, and those behind them on the same object.
class SaveQueue {
 public:
  using ObjectName = std::pair<Kind, int32_t>;

  struct Place {
    ObjectName object;
    CallId call = 0;
  };

  absl::flat_hash_set<CallId> calls() const;
  bool is_in_the_way_of(const Invoke& invoke) const;
  Place park(Invoke invoke, bool awaits_save);

  // These two return the calls to send now, in order.
  std::vector<Invoke> on_saved(Place place);
  std::vector<Invoke> take_calls_of(UndoList list);

 private:
  struct Parked {
    Invoke invoke;
    bool ready = false;
  };

  std::map<ObjectName, std::deque<Parked>> lines_;
};

}  // namespace keyspan::sysv
