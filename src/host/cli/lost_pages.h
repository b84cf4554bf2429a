#pragma once

#include <cstdio>
#include <string_view>
#include <vector>

#include "pages/report.h"

namespace keyspan::cli {

// Gives one of Keyspan's own kinds of advice for a page of an attachment; see abi/pager_protocol.h.
pages::Report ask_pager(void* page, int advice);

// Lost pages that were replaced with something else than their latest contents.
class PageList {
 public:
  static PageList replaced_by(const pages::Report& recovery);

  // In ascending order.
  void add(pages::PageRange range);
  uint64_t count() const { return listed_ + unlisted_; }

  // `fate` ends a sentence about them. An empty list prints nothing.
  void print(FILE* out, std::string_view fate) const;

 private:
  std::vector<pages::PageRange> runs_;
  uint64_t listed_ = 0;
  uint64_t unlisted_ = 0;
};

}  // namespace keyspan::cli
