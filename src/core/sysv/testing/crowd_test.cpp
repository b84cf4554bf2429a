// The work of waking many sleepers, counted in notices: bounded in each step, and linear in all.

#include "base/probe.h"
#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

constexpr int kSleepers = 400;

class Crowd : public testing::Test {
 protected:
  // Each waits at semaphore 0, and adds one to each of the next `width`.
  void gather(uint16_t width) {
    c.check_snapshots = false;
    Operate pass{set, {{0, -1, 0}}};
    for (uint16_t number = 1; number <= width; ++number) pass.ops.push_back({number, 1, 0});
    for (int i = 0; i < kSleepers; ++i) sleepers.push_back(&c.call(1 + i % 2, pass));
    c.notices_sent = 0;
  }
  Thread& open_gate() { return c.call(0, Operate{set, {{0, kSleepers, 0}}}); }
  int64_t passed() { return c.call(0, control(Kind::Set, set, GETVAL, 1)).value().value(); }

  TestCluster c{TestCluster::few_shards(1)};
  int32_t set = make(c, Kind::Set, 500);
  std::vector<Thread*> sleepers;
};

TEST_F(Crowd, WideSleepersAreWokenInSmallStepsThatNoCallComesBetween) {
  gather(499);
  c.node(2).silent = true;
  open_gate();
  Thread& thief = c.call(3, Operate{set, {{0, -1, IPC_NOWAIT}}});
  c.node(2).silent = false;
  c.settle();
  EXPECT_EQ(thief.value(), -EAGAIN);
  EXPECT_EQ(passed(), kSleepers);
  EXPECT_LT(c.most_notices_of_a_step, 30);
}

TEST_F(Crowd, AFreezeAndAThawCostAFewOffersEach) {
  gather(1);
  c.node(1).caller.set_frozen(true);
  open_gate();
  EXPECT_EQ(passed(), kSleepers / 2);
  c.node(1).caller.set_frozen(false);
  c.settle();
  EXPECT_EQ(passed(), kSleepers);
  EXPECT_LT(c.notices_sent, 4 * kSleepers);
}

TEST_F(Crowd, EachDeadSleeperCostsAFewOffers) {
  gather(7);
  for (Thread* sleeper : sleepers) sleeper->running = false;
  open_gate();
  EXPECT_EQ(passed(), 0);
  EXPECT_LT(c.notices_sent, 10 * kSleepers);
}

TEST_F(Crowd, OffersToDeadOrSilentReceiversLapseWithoutASearchForEach) {
  const auto name = [](const Probe* probe) { return std::string_view(probe->name); };
  const Probe& steps = **std::ranges::find(Probe::all(), "sysv: a message passes a receiver over", name);
  c.check_snapshots = false;
  for (const int node : {1, 2}) {
    const int32_t queue = make(c, Kind::Queue, 0);
    for (int i = 0; i < kSleepers / 2; ++i) c.call(node, Receive{queue, 0, 9, 0}).running = false;
    c.node(node).silent = true;
    for (int i = 0; i < kSleepers / 2; ++i) c.call(0, Send{queue, 1, Bytes(std::to_string(i)), 0});
    const uint64_t before = steps.hits;
    node == 1 ? c.set_standing(node, Standing::Suspected) : void(c.node(node).silent = false);
    c.settle();
    EXPECT_LT(steps.hits - before, kSleepers);
    for (int i = 0; i < kSleepers / 2; ++i)
      ASSERT_EQ(c.call(0, Receive{queue, 0, 9, IPC_NOWAIT}).text(), std::to_string(i));
  }
}

}  // namespace
}  // namespace keyspan::sysv
