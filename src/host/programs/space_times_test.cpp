#include "programs/space_times.h"

#include <gtest/gtest.h>

#include <map>

namespace keyspan::programs {
namespace {

class SpaceTimesTest : public testing::Test {
 protected:
  SpaceTimesTest() {
    times.set_names([](sysv::KeySpaceId space) { return "job" + std::to_string(space % 1000); });
  }

  void call(sysv::KeySpaceId space) { times.add(space, SpaceTimes::Calls, now - 1ms, now); }

  std::map<std::string, Duration> calls() const {
    std::map<std::string, Duration> found;
    times.visit([&](const std::string& name, const SpaceTimes::Times& each) {
      EXPECT_TRUE(found.emplace(name, each[SpaceTimes::Calls]).second) << name;
    });
    return found;
  }

  SpaceTimes times;
  Time now = Time() + 1h;
};

TEST_F(SpaceTimesTest, ANameThatComesBackKeepsItsOneCount) {
  call(7);
  call(1007);
  EXPECT_EQ(calls(), (std::map<std::string, Duration>{{"job7", 2ms}}));
}

TEST_F(SpaceTimesTest, SpacesBeyondTheBoundAreCountedTogether) {
  for (sysv::KeySpaceId space = 0; space < SpaceTimes::kMostSpaces + 10; ++space) call(space);
  EXPECT_EQ(calls().size(), SpaceTimes::kMostSpaces + 1);
  EXPECT_EQ(calls()[SpaceTimes::kOthers], 10ms);
}

TEST_F(SpaceTimesTest, OnlyASpaceThatHasLongBeenIdleGivesUpItsPlace) {
  for (sysv::KeySpaceId space = 0; space <= SpaceTimes::kMostSpaces; ++space) call(space);
  now += SpaceTimes::kKeptIdle;
  for (sysv::KeySpaceId space = 1; space <= SpaceTimes::kMostSpaces + 1; ++space) call(space);
  const auto found = calls();
  EXPECT_FALSE(found.contains("job0"));
  EXPECT_EQ(found.at("job1"), 2ms);
  EXPECT_EQ(found.at("job" + std::to_string(SpaceTimes::kMostSpaces)), 1ms);
  EXPECT_EQ(found.at(SpaceTimes::kOthers), 2ms);
}

}  // namespace
}  // namespace keyspan::programs
