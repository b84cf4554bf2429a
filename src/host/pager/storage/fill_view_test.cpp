#include "pager/storage/fill_view.h"

#include <gtest/gtest.h>

#include "base/blocks.h"
#include "pager/storage/segment_file.h"

namespace keyspan::pager {
namespace {

TEST(FillView, JoinsChunksAndStopsAtAPresentPage) {
  using pages::kPageSize;
  SegmentFile file(1, 16);
  const FillView view(file.open(true).get(), 16);
  std::string truth;
  Bytes data;
  for (const size_t size : {600, 700, 3 * 4096 + 5, 4096 - 1305, 4096, 5 * 4096}) {
    const Block block = allocate_block(size);
    for (size_t i = 0; i < size; ++i) truth += block[i] = static_cast<char>(truth.size() % 251);
    data.Append(share(block, size));
  }
  file.write(9, Bytes(std::string(kPageSize, 'x')));

  EXPECT_EQ(view.fill({2, 10}, data), 7);
  EXPECT_EQ(view.fill({0, 4}, {}), 2);
  std::string contents(10 * kPageSize, 1);
  file.read(0, contents.size(), contents.data());
  EXPECT_TRUE(contents ==
              std::string(2 * kPageSize, 0) + truth.substr(0, 7 * kPageSize) + std::string(kPageSize, 'x'));
}

}  // namespace
}  // namespace keyspan::pager
