#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "model/ids.h"
#include "pages/memory.h"

namespace keyspan::pages {

// Faults on pages whose holder has been expelled, and may yet return with them. Also those on new pages for
// which the next machine to join would bring room: their holder is no node, and the latest incarnation.
//
// They wait here and ask again now and then, so a shard needs no timer, and no request stays open that a
// release would have to wait for.
class LostWaits {
 public:
  explicit LostWaits(Duration patience) : patience_(patience) {}

  // Returns false if the holder has had its time. That runs from the first fault on any of its pages, so that
  // a program which survives SIGBUS does not wait anew for each page.
  bool add(const Fault& fault, const Origin& holder, Time now);

  std::span<Fault> faults() { return faults_; }
  void forget(SegmentId segment);
  void clear() { faults_.clear(); }

  Time next_deadline() const { return faults_.empty() ? kNever : retry_at_; }
  std::vector<Fault> take_due(Time now);

 private:
  Duration patience_;
  absl::btree_map<Origin, Time> first_faults_;
  std::vector<Fault> faults_;
  Time retry_at_;
};

}  // namespace keyspan::pages
