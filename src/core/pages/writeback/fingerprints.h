#pragma once

#include <vector>

#include "pages/layout.h"

namespace keyspan::pages {

// Shows which pages of one extent have changed while they could be written. It can miss a change, but reports
// none that did not happen.
//
// A checksum reads the whole page, out of its writer's cache. So a page that is *dense*, or has been seen to
// change throughout, is only sampled.
class Fingerprints {
 public:
  // Returns the pages that differ from their last fingerprints. It corrects `dense` for those that it reads
  // whole, which are all unless it `trusts` that.
  PageSet update(Memory& memory, const ExtentId& extent, const PageSet& pages, PageSet& dense, bool trusts);

  bool empty() const { return sampled_.none(); }

 private:
  struct Print {
    uint64_t sample = 0;
    uint64_t start = 0;
    uint64_t whole = 0;
  };

  std::vector<Print> prints_;  // by place in the extent
  PageSet sampled_;
  PageSet summed_;  // of those
};

}  // namespace keyspan::pages
