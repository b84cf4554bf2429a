#pragma once

#include "base/blocks.h"
#include "pages/memory.h"
#include "pages/page_set.h"

namespace keyspan::pages {

// The contents of some pages of one extent. Wherever it is used, a page that is left out holds zeros.
struct PageData {
  PageSet pages;
  Bytes bytes;  // those pages, in order

  // Makes room for `pages`, unless `block` has it. The caller fills `block` before their bytes are read.
  static PageData blank(const PageSet& pages, Block& block);

  // For the result of blank(), once it is filled.
  PageData without_zeros() const;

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

// For guessing whether a page has changed.
uint64_t hash_of(std::string_view page);

bool is_zero(const char* page);

}  // namespace keyspan::pages
