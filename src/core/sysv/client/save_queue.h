#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <map>

#include "sysv/protocol.h"

namespace keyspan::sysv {

// Calls that wait for writes to be saved: before they are sent, with those behind them on the same object, or
// before they return.
class SaveQueue {
 public:
  using ObjectName = std::pair<Kind, int32_t>;

  struct Place {
    ObjectName object;
    CallId call = 0;
  };

  static Place place_of(const Invoke& invoke);

  absl::flat_hash_set<CallId> calls() const;
  bool is_in_the_way_of(const Invoke& invoke) const;
  void park(Invoke invoke, bool awaits_save);
  void remove(CallId call);  // those behind it go on when the save is done

  // These two return the calls to send now, in order.
  std::vector<Invoke> on_saved(Place place);
  std::vector<Invoke> take_calls_of(UndoList list);

  void hold_result(CallId call, UndoList list) { held_.emplace(call, Held{list}); }
  bool holds_result(CallId call) const { return held_.contains(call); }
  void keep_result(CallId call, std::function<void()> give) { held_.at(call).give = std::move(give); }

  // These two end the holding, and return what was kept, if anything.
  std::function<void()> take_result(CallId call);
  std::vector<std::function<void()>> take_results_of(UndoList list);

 private:
  struct Held {
    UndoList list = 0;
    std::function<void()> give;
  };

  struct Parked {
    Invoke invoke;
    bool ready = false;
  };

  std::map<ObjectName, std::deque<Parked>> lines_;
  std::map<CallId, Held> held_;
};

}  // namespace keyspan::sysv
