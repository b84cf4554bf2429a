#include "os/memory_reserve.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "os/start_thread.h"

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

TEST(MemoryReserve, MakesRoomForStacksWhileItLasts) {
  MemoryReserve reserve;
  reserve.replenish(128 * kMegabyte);
  const int64_t limit = mapped_megabytes();
  const auto start_with_stack = [&](int64_t megabytes) {
    return start_thread([&] {
      if (mapped_megabytes() + megabytes > limit) throw std::system_error(EAGAIN, std::generic_category());
      return limit - mapped_megabytes();
    });
  };
  EXPECT_NEAR(start_with_stack(8), 8, 4);
  EXPECT_THROW(start_with_stack(256), std::system_error);
}

}  // namespace
}  // namespace keyspan::os
