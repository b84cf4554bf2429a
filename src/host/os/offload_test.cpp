#include "os/offload.h"

#include <gtest/gtest.h>

#include <numeric>

#include "os/event_loop.h"
#include "os/proc.h"

namespace keyspan::os {
namespace {

TEST(Offload, WithoutHelpAJobHasRunOnReturnAndNoThreadStarts) {
  const SystemClock clock;
  const size_t threads = threads_of(getpid()).size();
  Offload offload(clock);
  int runs = 0;
  offload.run([&] { ++runs; }, false);
  EXPECT_EQ(runs, 1);
  EXPECT_EQ(threads_of(getpid()).size(), threads);
}

TEST(Offload, EachJobRunsOnceAndInOrderWhoeverRunsIt) {
  const SystemClock clock;
  std::vector<int> ran;
  int given = 0;
  {
    Offload offload(clock);
    // The longest bursts overflow the ring.
    for (int burst = 1; burst < 600; ++burst) {
      for (int i = 0; i < burst; ++i, ++given)
        offload.run([&ran, given] { ran.push_back(given); }, given % 401 != 0);
      if (burst % 3 == 1) offload.catch_up();
      if (burst % 3 != 0) continue;
      offload.flush();
      ASSERT_EQ(ran.size(), given);
    }
    EXPECT_GT(threads_of(getpid()).size(), 1);
  }
  std::vector<int> expected(given);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(ran, expected);
}

}  // namespace
}  // namespace keyspan::os
