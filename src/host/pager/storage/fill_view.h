#pragma once

#include "base/bytes.h"
#include "pages/memory.h"

namespace keyspan::pager {

// The agent's own mapping of a segment's file. A write or fallocate holds the file's lock, so only one thread
// can fill by those, and none during a punch. UFFDIO_COPY into a mapping needs no such lock.
//
// No page stays mapped here, and nothing touches the addresses.
class FillView {
 public:
  // Opens the userfaultfd of all views now, since later the agent may have no descriptor to spare.
  static void prepare();

  FillView(int memfd, uint64_t page_count);
  FillView(const FillView&) = delete;
  ~FillView();

  // For any thread. `data` is empty for zeros. Returns how many pages it has filled: it stops at one that is
  // present, and when memory or addresses are short.
  uint64_t fill(pages::PageRange range, const Bytes& data) const;

 private:
  char* start_ = nullptr;
  size_t size_;
};

}  // namespace keyspan::pager
