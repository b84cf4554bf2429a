#include "pager/address_spaces/page_tables.h"

#include <gtest/gtest.h>

namespace keyspan::pager {
namespace {

TEST(PageTables, NoneIsLeftOfAMappingOfAnySize) {
  constexpr uint64_t kStart = (uint64_t{1} << 32) + pages::kPageSize;
  int64_t total = 0;
  PageTables tables(total);
  for (const uint64_t count : {1, 511, 512, 2000}) {
    tables.on_mapped(kStart, kStart + count * pages::kPageSize);
    EXPECT_GT(total, 0);
    tables.on_unmapped(kStart, kStart + count * pages::kPageSize);
    EXPECT_EQ(total, 0);
  }
}

}  // namespace
}  // namespace keyspan::pager
