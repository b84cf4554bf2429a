#pragma once

#include <absl/container/btree_map.h>

#include "pager/spaces.h"

namespace keyspan::pager {

// Whether the process has a page of its own, not a file's, between the addresses. `pagemap` is in its /proc.
bool has_private_page(const os::Fd& pagemap, uint64_t start, uint64_t end);

// Deals with the two ways in which a driver that holds a page only to read it can be left with an old copy.
// Neither can be prevented, since nothing stops a process from holding what it may read.
// - The I/O hold comes between the count of a read copy's references and the punch. That is reported.
// - The attachment is read-only, and so a private mapping. For a long I/O hold the kernel gives the process a
//   copy of the page, with no fault. Nobody else can take that away, so the process is killed once it is
//   stale.
class StaleCopies {
 public:
  StaleCopies(Wiring& wiring, Segments& segments, Spaces& spaces)
      : wiring_(wiring), segments_(segments), spaces_(spaces) {}

  // These pages of the extent have been written here, or are about to leave.
  void on_change(pages::SegmentId segment, pages::PageIndex extent_first, const pages::PageSet& pages);

  // Both are for pages of one extent. A process is about to be given write access, or has had it for a while.
  void on_writable(pages::SegmentId segment, pages::PageRange range);
  void on_still_writable(pages::SegmentId segment, pages::PageRange range);

  // `folios` were the pages from `first` on, and have just been punched.
  void on_punched(pages::SegmentId segment, pages::PageIndex first, std::span<const PageRefs> folios);

  void sweep();

 private:
  struct Orphan {
    pages::SegmentId segment = 0;
    pages::PageIndex page = 0;
    PageRefs refs{};
    Time since;
  };

  using Extents = absl::btree_map<std::pair<pages::SegmentId, pages::PageIndex>, pages::PageSet>;

  void queue_open_pages();
  bool look_at(const Orphan& orphan);
  bool refuse(SpaceId id, const Mapping& stale);
  bool look_at(SpaceId id, Extents& changed);

  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  std::vector<Orphan> orphans_;
  absl::flat_hash_map<SpaceId, Extents> changed_;  // under read-only attachments
  Extents open_;                                   // since the last sweep
};

}  // namespace keyspan::pager
