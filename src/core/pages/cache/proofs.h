#pragma once

#include <absl/container/btree_map.h>

#include "pages/layout.h"

namespace keyspan::pages {

// What is left of each thread's latest proof. A page leaves every proof once any process can write it, since
// the write that was bound to come may then have come.
class Proofs {
 public:
  struct Part {
    PageSet writes;
    PageSet unasked_writes;  // of those: a proof justifies one request for each page
    PageSet reads;           // and not written
    PageSet unasked_reads;
  };
  using Parts = absl::btree_map<ExtentId, Part>;

  void replace(const Fault& fault, const Prospect& prospect);

  // Null if there is none.
  Parts* find(uint32_t thread);
  Part* find(uint32_t thread, const ExtentId& extent);

  void on_opened(const ExtentId& extent, const PageSet& pages);

  void forget_thread(uint32_t thread) { proofs_.erase(thread); }
  void forget_process(uint32_t process);
  void clear() { proofs_.clear(); }

 private:
  struct Proof {
    uint32_t process = 0;
    Parts parts;
  };

  absl::btree_map<uint32_t, Proof> proofs_;
};

}  // namespace keyspan::pages
