#include "profile/wall_time.h"

#include <gtest/gtest.h>

namespace keyspan::profile {
namespace {

constexpr Duration kLength = 1s;

// One thread's whole time in these slices.
Timeline throughout(size_t first, size_t end) {
  Timeline line(kSlices);
  for (size_t i = first; i < end; ++i) line[i] = kLength / 1us / kSlices;
  return line;
}

Process stalled_in(size_t first, size_t end) {
  const Timeline line = throughout(first, end);
  const double asleep = 1 - static_cast<double>(end - first) / kSlices;
  return {.tallies = {{.cause = Cause::Page, .stalled = line}, {.cause = Cause::Receive, .asleep = asleep}},
          .last = 1,
          .stalled = line};
}

TEST(WallTime, ASerialPhaseIsNotHiddenByIdleWorkers) {
  const Process master = stalled_in(0, kSlices / 4), worker = stalled_in(kSlices / 4, kSlices);
  std::vector<const Process*> job(100, &worker);
  job.push_back(&master);
  const WallTime wall(job, kLength);
  EXPECT_NEAR(wall.of(master.tallies[0]), 0.25, 1e-6);
  EXPECT_NEAR(100 * wall.of(worker.tallies[0]), 0.75, 1e-6);
  EXPECT_NEAR(wall.of(worker.tallies[1]), 0, 1e-6);
}

TEST(WallTime, AThreadSharesItOnlyIfItUsesAProcessor) {
  const Process worker = stalled_in(0, kSlices);
  Process other{.last = 1, .processor = 0, .own = throughout(0, kSlices)};
  EXPECT_NEAR(WallTime({&worker, &other}, kLength).of(worker.tallies[0]), 1, 1e-6);
  other.processor = 0.5;
  const WallTime wall({&worker, &other}, kLength);
  EXPECT_NEAR(wall.of(worker.tallies[0]), 0.5, 1e-6);
}

TEST(WallTime, SleepersGetItOnlyIfNothingElseCould) {
  const Process sleeper = stalled_in(0, 0);
  EXPECT_NEAR(WallTime({&sleeper}, kLength).of(sleeper.tallies[1]), 1, 1e-6);
  const Process reader{.last = 1, .processor = 0, .own = throughout(0, kSlices)};
  const WallTime wall({&sleeper, &reader}, kLength);
  EXPECT_NEAR(wall.of(sleeper.tallies[1]), 0, 1e-6);
}

TEST(WallTime, EndsWithTheJob) {
  const Process process{.first = 0.1, .last = 0.4};
  EXPECT_NEAR(WallTime({&process}, kLength).seconds(), 0.3, 1e-6);
}

}  // namespace
}  // namespace keyspan::profile
