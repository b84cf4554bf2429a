#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>

#include "pages/cache/holdings.h"
#include "pages/prefetch/footprint.h"
#include "pages/writeback/outbox.h"

namespace keyspan::pages {

// Which processes map which pages, and so whose writes anybody else can know of.
//
// A process is *silent* if, since it last had no strict page to write, it has made no system call, and no
// page that it could write has been mapped by another process or has left the node. Nobody can then know of
// its unsaved writes, so no release can be announcing them.
class Writers {
 public:
  Writers(Memory& memory, Holdings& holdings) : memory_(memory), holdings_(holdings) {}

  // Call before the holding exposes the pages. A silence can begin only if the process is `watched`.
  void on_mapped(const Fault& fault, const Holding& holding, const PageSet& pages, Access access,
                 bool watched);
  void on_return(const Return& returned, Outbox::Ticket ticket);

  // Leaves out other processes' areas, unless the fault is in one. Mapping them would end their silence.
  PageSet worth_mapping(const Fault& fault, const ExtentId& extent, const PageSet& pages) const;

  // Ends the process's silence, so that the next release finds its pages.
  void reveal(uint32_t process);

  // Another process may now have its page tables, of all segments or of one. That follows a fork, and also
  // the end of a process that may have shared its memory.
  void bequeath(uint32_t process, std::optional<SegmentId> segment = std::nullopt);
  void forget_process(uint32_t process);
  void forget_segment(SegmentId segment);
  void clear();

  // These two ask Memory, and reveal whoever has made a system call.
  bool is_silent(uint32_t process);
  const absl::btree_set<uint32_t>& find_silent();

  // The pages of those who were silent when last asked.
  PageSet unknown(const ExtentId& extent) const;

  // The strict pages that the process can write.
  uint64_t count_writable(uint32_t process) const;
  Footprint writable(uint32_t process) const;
  PageSet writable(uint32_t process, const ExtentId& extent) const;

  // Whether a crash could lose a store to a strict page that the caller can know of: its own, or that of any
  // process in its key space that is not silent.
  bool has_unsaved(uint32_t caller, KeySpaceId space, const Outbox& outbox);

  // The pages that some other process may map, and those on which one has faulted.
  PageSet mapped_beside(uint32_t process, const ExtentId& extent) const;
  PageSet faulted_beside(uint32_t process, const ExtentId& extent) const;

  // Calls visit(process, pages) for each process that can write some of the extent.
  template <class Visit>
  void for_each_writer(const ExtentId& id, Visit visit) const {
    const auto extent = extents_.find(id);
    if (extent == extents_.end()) return;
    for (const auto& [process, use] : extent->second.uses) {
      if (use.writable.any()) visit(process, use.writable);
    }
  }

 private:
  // Stands for processes that cannot be told apart. Any other may have inherited what this one has.
  static constexpr uint32_t kStranger = 0;

  struct Use {
    PageSet sole;  // nobody else maps these
    PageSet writable;
    PageSet area;  // writable at some time
  };

  // A page counts as mapped until the node drops it.
  struct Extent {
    PageSet common;
    absl::btree_map<uint32_t, Use> uses;         // by process; a crowd of readers has none
    absl::btree_map<uint32_t, PageSet> faulted;  // the same; other pages were only mapped along with these

    PageSet mapped_beside(uint32_t process) const;
  };

  struct Process {
    absl::btree_set<ExtentId> used;     // where it has a Use, or has faulted
    absl::btree_set<ExtentId> extents;  // that it can write
    uint64_t strict_pages = 0;          // in them
    uint64_t bequests = 0;              // of which it may be the heir, and that `extents` has taken in
    std::optional<Outbox::Ticket> returned_under;  // the last of its strict pages
  };

  Use& use_of(uint32_t process, const ExtentId& extent);
  void begin_silence(const Fault& fault);
  void add_writable(uint32_t process, const ExtentId& extent, const PageSet& pages);
  bool shares_writable(uint32_t process) const;

  Memory& memory_;
  Holdings& holdings_;
  absl::btree_map<ExtentId, Extent> extents_;
  std::map<uint32_t, Process> processes_;
  absl::btree_set<uint32_t> silent_;
  uint64_t bequests_ = 0;
};

}  // namespace keyspan::pages
