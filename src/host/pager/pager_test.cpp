#include "pager/pager.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <optional>

namespace keyspan::pager {
namespace {

// Other nodes' peer messages arrive whether or not this one has been admitted.
TEST(Pager, WakesNobodyBetweenIncarnations) {
  const std::filesystem::path folder = testing::TempDir() + "keyspan-pager-" + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  os::EventLoop loop;
  Pager pager(loop, folder);
  for (const int32_t count : {0, 1}) {
    std::optional<int64_t> woken;
    pager.wake({.segment = 1, .count = count, .bits = ~0U}, [&](int64_t answer) { woken = answer; });
    EXPECT_EQ(woken, 0);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace keyspan::pager
