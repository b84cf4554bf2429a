// Who pays for the memory of an undo list.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

TEST(UndoCharge, AListCostsItsOpenerAndNotTheSetsCreator) {
  constexpr Uid kStranger = 4001;
  TestCluster c;
  const int32_t set = make(c, Kind::Set, 1000);
  const int64_t creators = c.charged[0];
  for (const bool removes : {false, true}) {
    Thread& stranger = c.spawn(1);
    stranger.subject.credentials = {.uid = kStranger, .gid = kStranger};
    c.begin(stranger, Operate{set, {{0, 1, SEM_UNDO}}});
    c.settle();
    EXPECT_EQ(stranger.value(), -EACCES);
    EXPECT_EQ(c.charged[0], creators);
    EXPECT_GT(c.charged[kStranger], 2000);

    removes ? void(c.call(0, control(Kind::Set, set, IPC_RMID))) : c.exit(stranger);
    c.settle();
    EXPECT_EQ(c.charged[kStranger], 0);
  }
  EXPECT_EQ(c.charged[0], 0);
}

TEST(UndoCharge, AnExpelledNodesEmptyListsGoInOneStep) {
  constexpr Origin kDead{1, 1}, kAlive{2, 2};
  Semaphores semaphores(1);
  for (const Origin& origin : {kDead, kAlive}) {
    for (UndoList list = 1; list <= 100; ++list) {
      Call call{{.subject = {.undo = list}, .request = Operate{0, {{0, +1, SEM_UNDO}}}}, origin};
      semaphores.open_undo_list(call);
      if (list == 50) semaphores.attempt(call);
    }
  }
  const int64_t bytes = semaphores.list_bytes(0);
  int steps = 0;
  while (semaphores.apply_one({kDead})) ++steps;
  EXPECT_EQ(steps, 2);
  EXPECT_EQ(semaphores.value(0), 1);
  EXPECT_EQ(semaphores.list_bytes(0), bytes / 2);
}

}  // namespace
}  // namespace keyspan::sysv
