#pragma once

#include <absl/container/btree_map.h>

#include "pager/faults/mappers.h"
#include "pager/io_holds/io_holds.h"

namespace keyspan::pager {

// Does the kernel's part of a large save in one job off the loop: it protects the pages, counts their
// references and copies them, as IoHolds::secure and Memory::copy would. The pages are busy meanwhile.
//
// The node keeps its rights until the job is over, and too much protection only costs a fault. So a job can
// do no harm, however late it runs. Its copy is used only if the loop then finds all this, and the loop does
// the save itself otherwise:
// - Every request succeeded, and no page had an unknown reference afterwards.
// - No writer has reported a fork or a change of its mappings. The kernel refuses requests until such a
// report
//   is read, so those that succeeded reached the right addresses, and any later child inherits the
//   protection.
// - No page has been mapped for writing, or has left the file or the node, since the job began.
class SaveJobs {
 public:
  SaveJobs(Wiring& wiring, Segments& segments, Spaces& spaces, const IoHolds& io_holds)
      : wiring_(wiring), segments_(segments), spaces_(spaces), io_holds_(io_holds) {}

  // Memory::secure, or empty if the loop must do that.
  std::optional<pages::Busy> secure(const pages::Leaving& leaving);

  // Memory::take_copy.
  Block take_copy() { return std::exchange(copy_, nullptr); }

  // Some process is about to get write access.
  void on_writable(pages::SegmentId segment, pages::PageRange range);

  void forget(pages::SegmentId segment);
  void sweep();

 private:
  struct Entry {
    pages::PageSet pages;
    Time began;
    uint64_t unmaps = 0;  // SegmentFile::unmaps()
    std::vector<std::pair<AddressSpaceId, Space::Version>> writers;
    std::shared_ptr<MapJob> job;
    std::shared_ptr<Block> copy;  // the job's until it has ended; null if it has failed
    bool is_spoilt = false;
  };

  bool start(const pages::ExtentId& extent, const pages::PageSet& pages);
  bool is_valid(const pages::ExtentId& extent, const Entry& entry) const;
  void erase(const pages::ExtentId& extent);

  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  const IoHolds& io_holds_;
  absl::btree_map<pages::ExtentId, Entry> entries_;
  Block copy_;  // of the pages that secure() has just let go
  Mappers workers_{wiring_.loop, os::Workers::worthwhile()};
};

}  // namespace keyspan::pager
