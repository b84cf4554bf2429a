#pragma once

#include <array>
#include <optional>
#include <vector>

#include "os/fd.h"
#include "pager/io_holds/page_refs.h"

namespace keyspan::pager {

// Keeps pages of a memfd while they are punched from it. A pipe holds references to them, not copies, so it
// has every store that lands before they are put back.
class Stash {
 public:
  static constexpr uint64_t kMostPages = 512;  // the largest folio that the kernel puts in a memfd

  // Empty if there are no descriptors for it, or a page cannot be read. Punch the range next.
  static std::optional<Stash> take(int file, pages::PageRange range);

  // Writes to the file the pages to which the kernel has no other reference, and those of `forced`.
  void put_back(int file, pages::PageRange forced);

  // These pages are not to be put back.
  void cancel(pages::PageRange range);

  bool holds(pages::PageRange range) const;
  bool empty() const { return pages_.empty(); }

 private:
  static constexpr uint64_t kPipePages = 256;  // the default of fs.pipe-max-size

  struct Pipe {
    bool open(uint64_t pages);

    os::Fd in;
    os::Fd out;
  };

  struct Page {
    pages::PageIndex index = 0;
    bool cancelled = false;
  };

  Pipe& pipe_of(pages::PageIndex page) { return pipes_[(page - first_) / kPipePages]; }

  pages::PageIndex first_ = 0;
  std::array<Pipe, kMostPages / kPipePages> pipes_;
  Pipe spare_;                    // a pipe cannot be spliced to itself
  std::vector<Page> pages_;       // in order, as in the pipes
  std::vector<PageRefs> folios_;  // of those pages
};

}  // namespace keyspan::pager
