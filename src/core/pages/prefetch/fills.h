#pragma once

#include "pages/cache/holdings.h"

namespace keyspan::pages {

// Decides which blank pages a guess may open for one thread.
//
// A page is charged once it has been open, since a store of zeros leaves no trace. So pages are opened ahead
// only in a run whose pages have been seen to get data, and for an eighth of its length. That bounds what
// a thread pays for pages that it skips.
class Fills {
 public:
  // For a write fault on a blank page. Returns the pages from the fault's on, in its extent.
  PageRange allow(const Fault& fault, Holdings& holdings);

  // The thread can write these without another fault. They include the page of the last allow().
  void on_opened(PageRange range);

 private:
  struct Fill {
    SegmentId segment = 0;
    uint64_t seen = 0;  // pages before `step`
    PageRange step;
  };

  std::vector<Fill> fills_;  // most recent last
};

}  // namespace keyspan::pages
