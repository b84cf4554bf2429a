#include "pager/futex/lock_turns.h"

#include <gtest/gtest.h>

namespace keyspan::pager {
namespace {

constexpr uint32_t kFree = 0;
constexpr HeldLock kLock{.offset = 3 * pages::kPageSize, .value = 2};
constexpr pages::Fault kFault{.segment = 1, .page = 3};

Duration delay(LockTurns& turns, uint32_t word, Time now) {
  return turns.delay(kFault, [&](uint64_t) { return word; }, now).value_or(now) - now;
}

TEST(LockTurns, APauseBeginsWhenTheLockIsFreeHoweverLongTheUnlockTook) {
  LockTurns turns;
  turns.expect_unlock(kFault, kLock, Time());
  EXPECT_EQ(delay(turns, kLock.value, Time() + 1ms), 0ms);
  EXPECT_GE(delay(turns, kFree, Time() + 50ms), 2ms);
}

TEST(LockTurns, SomePausesSuitASlowNodeAndAllTogetherTakeATenthOfTheTime) {
  LockTurns turns;
  Duration total{};
  int long_ones = 0;
  for (Time now; now < Time() + 10s; now += 1ms) {
    turns.expect_unlock(kFault, kLock, now);
    const Duration pause = delay(turns, kFree, now);
    total += pause;
    long_ones += pause >= 30ms ? 1 : 0;
    now += pause;
  }
  EXPECT_GE(long_ones, 5);
  EXPECT_LE(total, 1050ms);
}

TEST(LockTurns, AnotherNodesUnlockDelaysNobody) {
  LockTurns turns;
  turns.expect_unlock(kFault, kLock, Time());
  turns.on_leaving({.segment = kFault.segment, .dropped = pages::PageSet::of(kFault.page)});
  EXPECT_EQ(delay(turns, kFree, Time() + 1ms), 0ms);
}

}  // namespace
}  // namespace keyspan::pager
