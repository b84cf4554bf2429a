#include "os/memory_reserve.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace keyspan::os {
namespace {

constexpr int64_t kMegabyte = 1 << 20;

int64_t mapped_megabytes() {
  int64_t pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  return pages * getpagesize() / kMegabyte;
}

TEST(MemoryReserve, FollowsItsSizeUpAndDown) {
  MemoryReserve reserve;
  const int64_t before = mapped_megabytes();
  for (const int64_t megabytes : {128, 512, 128}) {
    EXPECT_EQ(reserve.replenish(megabytes * kMegabyte), std::nullopt);
    EXPECT_NEAR(mapped_megabytes() - before, megabytes, 8);
  }
}

}  // namespace
}  // namespace keyspan::os
