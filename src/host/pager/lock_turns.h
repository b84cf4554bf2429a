#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "pages/memory.h"

namespace keyspan::pager {

// Gives other nodes' sleepers a turn at a lock that this node's sleepers keep passing among themselves.
//
// An unlock wakes a local sleeper long before another node can see that the word has changed. So now and
// then, when a thread has to ask for the page to write such a word, other threads' write faults on it wait a
// moment.
class LockTurns {
 public:
  // Until when a write fault must wait, if it must. It `may_unlock` if it is at such a word and needs the
  // page.
  std::optional<Time> delay(const pages::Fault& fault, bool may_unlock, Time now) {
    const std::pair page(fault.segment, fault.page);
    const auto pause = pauses_.find(page);
    if (pause != pauses_.end() && now < pause->second.end && fault.thread != pause->second.unlocker)
      return pause->second.end;
    if (may_unlock && (pause == pauses_.end() || now >= pause->second.end + kRest))
      pauses_[page] = {now + kPause, fault.thread};
    return std::nullopt;
  }

  // A lock on the fault's page has been caught free, and every thread waits. See UnlockWatch.
  void pause(const pages::Fault& fault, Time end) { pauses_[{fault.segment, fault.page}] = {end}; }

  void sweep(Time now) {
    absl::erase_if(pauses_, [&](const auto& entry) { return now >= entry.second.end + kRest; });
  }

 private:
  static constexpr Duration kPause = 2ms;
  static constexpr Duration kRest = 18ms;

  struct Pause {
    Time end;
    uint32_t unlocker = 0;
  };

  absl::flat_hash_map<std::pair<pages::SegmentId, pages::PageIndex>, Pause> pauses_;
};

}  // namespace keyspan::pager
