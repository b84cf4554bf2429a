#include "os/seize.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "os/proc.h"

namespace keyspan::os {
namespace {

TEST(Seize, AThreadThatEndsLeavesNoTimer) {
  if (access("/proc/self/timers", R_OK) != 0) GTEST_SKIP() << "the kernel does not list timers";
  const auto has_timer = [](pid_t thread) {
    return read_proc(getpid(), "timers").find(fmt::format("/tid.{}\n", thread)) != std::string::npos;
  };
  pid_t tracer = 0;
  std::thread([&] {
    tracer = gettid();
    EXPECT_FALSE(seize_promptly(getpid(), 0));
    EXPECT_TRUE(has_timer(tracer));
  }).join();
  EXPECT_FALSE(has_timer(tracer));
}

}  // namespace
}  // namespace keyspan::os
