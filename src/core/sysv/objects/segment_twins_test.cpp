#include "sysv/objects/segment.h"
#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Twins : public testing::Test {
 protected:
  // A call of the child's, or of its copy's on another node.
  Thread& call(int node, Request request) {
    Thread& thread = cluster_.spawn(node);
    thread.subject.pid = child_.subject.pid;
    cluster_.begin(thread, std::move(request));
    cluster_.settle();
    return thread;
  }
  const Thread& ask() { return cluster_.call(0, control(Kind::Segment, id_, IPC_STAT)); }
  shmid_ds status() { return read_as<shmid_ds>(ask().result.value().data); }

  void expect_untouched() {
    const shmid_ds now = status();
    EXPECT_EQ(now.shm_nattch, 2);
    EXPECT_EQ(now.shm_lpid, master_.subject.pid);
    EXPECT_EQ(now.shm_dtime, 0);
  }

  TestCluster cluster_;
  int32_t id_ = make(cluster_, Kind::Segment, 1);
  Thread& child_ = cluster_.call(1, Attach{id_});
  Thread& master_ = cluster_.call(1, Attach{id_});
  Thread& twin_ = call(2, Attach{id_, kTwinAttach, true});
};

TEST_F(Twins, AMoveShowsNowhere) {
  expect_untouched();
  call(1, CountMappings{id_, -1});
  expect_untouched();
  call(2, CountMappings{id_, -1});
  EXPECT_EQ(status().shm_nattch, 1);
  EXPECT_EQ(status().shm_lpid, child_.subject.pid);
}

TEST_F(Twins, NorDoesACopyThatEnds) {
  call(2, CountMappings{id_, -1});
  expect_untouched();
  call(1, CountMappings{id_, -1});
  EXPECT_EQ(status().shm_nattch, 1);
}

TEST_F(Twins, NorOneThatFailsToMap) {
  cluster_.call(2, CountMappings{id_, -1, twin_.call});
  expect_untouched();
  call(1, CountMappings{id_, -1});
  EXPECT_EQ(status().shm_nattch, 1);
}

TEST_F(Twins, AnotherProcesssDetachShows) {
  cluster_.call(1, CountMappings{id_, -1});
  EXPECT_EQ(status().shm_nattch, 1);
}

TEST_F(Twins, KeepARemovedSegment) {
  cluster_.call(0, control(Kind::Segment, id_, IPC_RMID));
  cluster_.call(1, CountMappings{id_, -1});
  call(1, CountMappings{id_, -1});
  EXPECT_EQ(status().shm_nattch, 1);
  call(2, CountMappings{id_, -1});
  EXPECT_EQ(ask().value(), -EINVAL);
}

}  // namespace
}  // namespace keyspan::sysv
