#pragma once

#include "pages/protocol.h"

namespace keyspan::pages {

// Follows one thread's remote executions on one page, and says when it would get more done with the page on
// its node. A remote execution does a few accesses for a round trip, and a fetch does thousands if they come
// back to back.
class Pace {
 public:
  Pace(SegmentId segment, PageIndex page) : segment_(segment), page_(page) {}

  bool follows(const Fault& fault) const { return fault.segment == segment_ && fault.page == page_; }
  Time last_seen() const { return ended_; }

  // Since when the thread has waited for the page to change, by its shard's clock.
  const std::optional<WallTime>& waiting_since() const { return waiting_since_; }

  // Returns whether the thread is in a burst, and should fetch the page.
  bool on_fault(const Fault& fault, Time now);
  void on_fetched(Time now) { ended_ = now; }
  void on_result(const RemoteExecResult& result, Time now);

 private:
  SegmentId segment_;
  PageIndex page_;
  Time ended_;                     // its last remote execution or fetch
  std::optional<Access> fetched_;  // since its last remote execution
  unsigned streak_ = 0;            // remote executions that came soon, nearly in a row
  std::optional<WallTime> waiting_since_;
};

}  // namespace keyspan::pages
