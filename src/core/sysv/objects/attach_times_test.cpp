#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class OpenAttaches : public testing::Test {
 protected:
  Thread& attach(int node) { return cluster_.call(node, Attach{id_, 0, true}); }
  void succeed(const Thread& thread) { cluster_.node(thread.node).caller.confirm_attach(id_, thread.call); }
  void fail(const Thread& thread) { cluster_.call(thread.node, CountMappings{id_, -1, thread.call}); }
  Thread& ask() { return cluster_.call(0, control(Kind::Segment, id_, IPC_STAT)); }
  static shmid_ds answer(const Thread& asker) { return read_as<shmid_ds>(asker.result.value().data); }

  TestCluster cluster_;
  int32_t id_ = make(cluster_, Kind::Segment, 1);
};

TEST_F(OpenAttaches, TwoThatFailNeverShow) {
  const Thread& first = attach(1);
  const Thread& second = attach(2);
  for (const Thread* failing : {&first, &second}) {
    const shmid_ds during = answer(ask());
    EXPECT_TRUE(during.shm_lpid == 0 && during.shm_atime == 0 && during.shm_nattch > 0);
    fail(*failing);
  }
  const shmid_ds after = answer(ask());
  EXPECT_TRUE(after.shm_lpid == 0 && after.shm_atime == 0 && after.shm_dtime == 0 && after.shm_nattch == 0);
}

TEST_F(OpenAttaches, AStatWaitsForNewsThatIsOnItsWay) {
  const Thread& attacher = attach(1);
  cluster_.node(1).silent = true;
  succeed(attacher);
  const Thread& asker = ask();
  EXPECT_FALSE(asker.result.has_value());
  cluster_.node(1).silent = false;
  cluster_.settle();
  EXPECT_EQ(answer(asker).shm_lpid, attacher.subject.pid);
  EXPECT_EQ(answer(asker).shm_atime, 1000);
}

TEST_F(OpenAttaches, LateNewsDoesNotHideALaterUse) {
  const Thread& first = attach(1);
  const Thread& second = attach(2);
  succeed(second);
  cluster_.settle();
  succeed(first);
  cluster_.settle();
  EXPECT_EQ(answer(ask()).shm_lpid, second.subject.pid);
}

TEST_F(OpenAttaches, OneThatAStatMissedComesAfterIt) {
  const Thread& slow = attach(1);
  const Thread& quick = attach(2);
  succeed(quick);
  EXPECT_EQ(answer(ask()).shm_lpid, quick.subject.pid);
  succeed(slow);
  EXPECT_EQ(answer(ask()).shm_lpid, slow.subject.pid);
}

TEST_F(OpenAttaches, ADeadNodesMayHaveReturned) {
  const Thread& attacher = attach(1);
  cluster_.node(1).silent = true;
  const Thread& asker = ask();
  cluster_.set_standing(1, Standing::Expelled);
  cluster_.settle();
  EXPECT_EQ(answer(asker).shm_lpid, attacher.subject.pid);
  EXPECT_EQ(answer(ask()).shm_nattch, 0U);
}

}  // namespace
}  // namespace keyspan::sysv
