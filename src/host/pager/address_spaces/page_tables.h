#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>

#include "pages/memory.h"

namespace keyspan::pager {

// Counts the page tables that the agent may have made in one address space. The kernel charges a table to the
// cgroup of whoever maps its first page, and frees it only with the mapping.
class PageTables {
 public:
  // `total` is in bytes, for the whole node.
  explicit PageTables(int64_t& total) : total_(total) {}
  PageTables(const PageTables&) = delete;
  ~PageTables() { total_ -= bytes(); }

  void on_mapped(uint64_t start, uint64_t end) {
    for (uint64_t table = start / kReach; table * kReach < end; ++table)
      total_ += tables_.insert(table).second ? kSize : 0;
  }

  // A table that also serves a neighbour is forgotten too, since too high a count kills programs.
  void on_unmapped(uint64_t start, uint64_t end) {
    total_ -= bytes();
    tables_.erase(tables_.lower_bound(start / kReach), tables_.lower_bound((end + kReach - 1) / kReach));
    total_ += bytes();
  }

  int64_t bytes() const { return static_cast<int64_t>(tables_.size()) * kSize; }

 private:
  static constexpr int64_t kSize = pages::kPageSize;
  static constexpr uint64_t kReach = 512 * pages::kPageSize;

  int64_t& total_;
  absl::btree_set<uint64_t> tables_;  // by address / kReach
};

}  // namespace keyspan::pager
