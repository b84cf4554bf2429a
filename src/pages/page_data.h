#pragma once

#include <absl/functional/function_ref.h>

#include "base/bytes.h"
#include "pages/memory.h"
#include "pages/page_set.h"

namespace keyspan::pages {

// The contents of some pages of one extent. Wherever it is used, a page that is left out holds zeros.
struct PageData {
  PageSet pages;
  Bytes bytes;  // those pages, in order

  // Has read(first, end, out) copy each run of `pages`, and keeps those that are not all zeros.
  static PageData gather(const PageSet& pages, absl::FunctionRef<void(unsigned, unsigned, char*)> read);

  bool well_formed() const { return bytes.size() == pages.count() * kPageSize; }

  // The bytes of a run of members.
  Bytes run(unsigned first, unsigned end) const;

  // Shares storage with this.
  PageData select(const PageSet& wanted) const;

  // Gives the pages of `replaced` the contents that they have in `source`.
  void replace(const PageSet& replaced, const PageData& source);

  // A copy in one block of its own, which keeps nothing else alive.
  PageData packed() const;

  KS_FIELDS(pages, bytes)
};

}  // namespace keyspan::pages
