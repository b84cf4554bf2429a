#include "base/blocks.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstring>
#include <random>

namespace keyspan {
namespace {

bool is_resident(char* page) {
  unsigned char status = 0;
  return mincore(page, 1, &status) == 0 && (status & 1) != 0;
}

TEST(Blocks, MemoryGoesBackOnlyAfterAWholePeriodOfIdleness) {
  constexpr size_t kSize = 1 << 20;
  Block block = allocate_block(kSize);
  char* address = block.get();
  std::memset(address, 1, kSize);
  block.reset();
  release_idle_blocks();
  EXPECT_EQ(allocate_block(kSize).get(), address);
  release_idle_blocks();
  EXPECT_TRUE(is_resident(address));
  release_idle_blocks();
  EXPECT_FALSE(is_resident(address));
  EXPECT_EQ(idle_block_bytes(), 0);
}

TEST(Blocks, LiveBytesSurviveReuseAndRelease) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  std::vector<std::pair<Bytes, std::string>> live(32);
  for (int round = 0; round < 2000; ++round) {
    auto& [bytes, expected] = live[random() % live.size()];
    ASSERT_TRUE(bytes == expected);
    expected.assign(1 + random() % (size_t{2} << random() % 21), static_cast<char>(round | 1));
    const Block block = allocate_block(expected.size());
    bytes = share(block, expected.copy(block.get(), expected.size()));
    if (round % 7 == 0) release_idle_blocks();
  }
}

}  // namespace
}  // namespace keyspan
