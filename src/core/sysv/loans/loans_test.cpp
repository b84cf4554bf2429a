// Gets that a node answers from lent keys, and the changes that wait for those keys. Time stands still here,
// so terms, cuts and new heads are in src/sim/loan_scenarios.cpp.

#include "sysv/named_semaphore.h"
#include "sysv/testing/test_spaces.h"

namespace keyspan::sysv {
namespace {

constexpr int kBorrower = 3;
constexpr int32_t kLentKey = 7;

class Loans : public Spaces {
 protected:
  Loans() { keys().vouch_until(kNever); }

  KeyBorrower& keys() { return c.node(kBorrower).caller.keys(); }

  int64_t open(const Credentials& who, const Get& get) { return call(who, get, kBorrower).value().value(); }

  bool is_lent(const Credentials& who, const Get& get) {
    const uint64_t before = keys().hits();
    open(who, get);
    return keys().hits() > before;
  }

  void borrow(const Credentials& who) {
    for (int32_t key = 100; key < 100 + int32_t{KeyBorrower::kMissesToBorrow}; ++key) {
      const int32_t id = make(who, Kind::Queue, key);
      ASSERT_EQ(open(who, {Kind::Queue, key}), id);
    }
    ASSERT_TRUE(is_lent(who, {Kind::Queue, 100}));
  }

  Thread& call_unheard(const Credentials& who, Request request) {
    c.node(kBorrower).silent = true;
    return call(who, std::move(request));
  }

  void let_it_hear() {
    c.node(kBorrower).silent = false;
    c.settle();
  }

  bool waits_for_the_loan(const Credentials& who, Request request) {
    const Thread& thread = call_unheard(who, std::move(request));
    const bool waited = !thread.result;
    let_it_hear();
    EXPECT_GE(thread.value(), 0);
    return waited;
  }

  const Credentials ada{.uid = kAda, .gid = kAda};
  const Credentials bob{.uid = kBob, .gid = kBob};
};

TEST_F(Loans, EveryGetHasTheAnswerThatItsHomeGives) {
  std::vector<Get> gets;
  for (const Kind kind : {Kind::Set, Kind::Queue, Kind::Segment}) {
    ASSERT_GE(value(ada, Get{kind, kLentKey, 5, IPC_CREAT | 0640}), 0);
    for (const uint64_t size : {uint64_t{0}, uint64_t{5}, uint64_t{6}, UINT64_MAX}) {
      for (const int flags : {0, 04, 0600, 0700, IPC_CREAT | 0400, IPC_EXCL, IPC_CREAT | IPC_EXCL})
        gets.push_back({kind, kLentKey, size, flags});
    }
  }
  borrow(ada);
  c.check_snapshots = false;
  const Credentials colleague{.uid = kBob, .gid = kBob, .groups = {kAda}};
  for (const Credentials& who : {ada, bob, colleague, Credentials{.uid = kBob, .cap_ipc_owner = true}}) {
    for (const Get& get : gets) {
      EXPECT_EQ(open(who, get), value(who, get));
      EXPECT_EQ(is_lent(who, get), get.kind == Kind::Queue || get.size <= 5);
    }
  }
  EXPECT_EQ(open(enter("other"), {Kind::Set, kLentKey}), -ENOENT);
}

class LoansOfEachKind : public Loans, public testing::WithParamInterface<Kind> {};
INSTANTIATE_TEST_SUITE_P(, LoansOfEachKind, testing::Values(Kind::Set, Kind::Queue, Kind::Segment));

TEST_P(LoansOfEachKind, ARemovalShowsNowhereUntilTheKeyIsBack) {
  const Kind kind = GetParam();
  const int32_t id = make(ada, kind, kLentKey);
  borrow(ada);
  const Thread& remover = call_unheard(ada, control(kind, id, IPC_RMID));
  EXPECT_FALSE(remover.result);
  EXPECT_EQ(value(ada, control(kind, id, IPC_STAT)), 0);
  EXPECT_EQ(make(ada, kind, kLentKey), -EEXIST);
  let_it_hear();
  EXPECT_EQ(remover.value(), 0);
  EXPECT_EQ(open(ada, {kind, kLentKey}), -ENOENT);
}

TEST_F(Loans, NewPermissionsWait) {
  const int32_t id = make(ada, Kind::Queue, kLentKey);
  borrow(ada);
  EXPECT_TRUE(is_lent(bob, {Kind::Queue, kLentKey, 0, 0400}));
  EXPECT_TRUE(waits_for_the_loan(ada, resize_queue(id, 100)));
  EXPECT_EQ(open(bob, {Kind::Queue, kLentKey, 0, 0400}), -EACCES);
}

TEST_F(Loans, TheUnlinkOfANamedSemaphoreWaits) {
  const auto id =
      static_cast<int32_t>(value(ada, Get{Kind::Segment, kLentKey, 1, IPC_CREAT | kNamedSemaphore | 0600}));
  borrow(ada);
  EXPECT_TRUE(waits_for_the_loan(ada, control(Kind::Segment, id, kUnlinkSemaphore)));
  EXPECT_EQ(open(ada, {Kind::Segment, kLentKey}), -ENOENT);
}

TEST_F(Loans, TheRemovalOfASpaceWaits) {
  const Credentials job = enter("job");
  enter("other");
  borrow(job);
  EXPECT_FALSE(waits_for_the_loan(ada, SpaceCall{Verb::Remove, "other"}));
  EXPECT_TRUE(waits_for_the_loan(ada, SpaceCall{Verb::Remove, "job"}));
  EXPECT_EQ(open(job, {Kind::Queue, 100}), -EIDRM);
}

TEST_F(Loans, ALimitThatGetsObeyWaits) {
  const Credentials job = enter("job");
  ASSERT_GE(value(job, Get{Kind::Set, kLentKey, 5, IPC_CREAT | 0600}), 0);
  borrow(job);
  const auto set = [](const char* limit) {
    return SpaceCall{.verb = Verb::Set, .name = "job", .overrides = {{limit, 4}}};
  };
  EXPECT_FALSE(waits_for_the_loan(ada, set("semopm")));
  EXPECT_TRUE(waits_for_the_loan(ada, set("semmsl")));
  EXPECT_EQ(open(job, {Kind::Set, kLentKey, 5}), -EINVAL);
}

TEST_F(Loans, ALoanObeysALimitThatIsBelowTheSetsSize) {
  ASSERT_GE(value(ada, Get{Kind::Set, kLentKey, 5, IPC_CREAT | 0600}), 0);
  ASSERT_GE(ask(0, {.verb = Verb::Set, .name = "default", .overrides = {{"semmsl", 4}}}), 0);
  borrow(ada);
  EXPECT_TRUE(is_lent(ada, {Kind::Set, kLentKey, 4}));
  EXPECT_EQ(open(ada, {Kind::Set, kLentKey, 5}), -EINVAL);
}

TEST_F(Loans, ACreationAndARefusedRemovalWaitForNobody) {
  const int32_t id = make(ada, Kind::Set, kLentKey);
  borrow(ada);
  EXPECT_FALSE(waits_for_the_loan(ada, Get{Kind::Queue, kLentKey, 0, IPC_CREAT | 0600}));
  EXPECT_EQ(call_unheard(bob, control(Kind::Set, id, IPC_RMID)).value(), -EPERM);
}

TEST_F(Loans, ANewKeyIsLentOnlyOnceItIsInDemand) {
  borrow(ada);
  int32_t id = make(ada, Kind::Set, kLentKey);
  EXPECT_EQ(open(ada, {Kind::Set, kLentKey}), id);
  EXPECT_FALSE(waits_for_the_loan(ada, control(Kind::Set, id, IPC_RMID)));

  id = make(ada, Kind::Set, kLentKey);
  for (const bool lent : {false, false, true}) EXPECT_EQ(is_lent(ada, {Kind::Set, kLentKey}), lent);
  EXPECT_TRUE(waits_for_the_loan(ada, control(Kind::Set, id, IPC_RMID)));
  EXPECT_EQ(open(ada, {Kind::Set, kLentKey}), -ENOENT);
}

TEST_F(Loans, ANodeThatRemovesWhatItOpensBorrowsNothing) {
  constexpr int32_t kRounds = 3 * KeyBorrower::kMissesToBorrow;
  for (int32_t key = 1; key <= kRounds; ++key) {
    const int32_t id = make(ada, Kind::Queue, key);
    EXPECT_EQ(open(ada, {Kind::Queue, key}), id);
    EXPECT_EQ(call(ada, control(Kind::Queue, id, IPC_RMID), kBorrower).value(), 0);
  }
  EXPECT_EQ(c.notices_sent, 3 * kRounds);
}

TEST_F(Loans, AWaitingRemovalEndsWithItsThread) {
  const int32_t id = make(ada, Kind::Set, kLentKey);
  borrow(ada);
  Thread& remover = call_unheard(ada, control(Kind::Set, id, IPC_RMID));
  bool is_seen_to_end = false;
  c.kill(remover, [&] { is_seen_to_end = true; });
  c.settle();
  EXPECT_TRUE(is_seen_to_end);
  let_it_hear();
  EXPECT_EQ(value(ada, Get{Kind::Set, kLentKey}), id);
}

TEST_F(Loans, AWaitingRemovalEndsWithItsNode) {
  const int32_t id = make(ada, Kind::Set, kLentKey);
  borrow(ada);
  call_unheard(ada, control(Kind::Set, id, IPC_RMID));
  c.set_standing(1, Standing::Expelled);
  let_it_hear();
  EXPECT_EQ(call(ada, Get{Kind::Set, kLentKey}, 0).value(), id);
}

TEST_F(Loans, ANodeThatLearnsOfAnExpulsionAsksTheHomesAgain) {
  borrow(ada);
  ++c.node(kBorrower).last_expulsion;
  EXPECT_FALSE(is_lent(ada, {Kind::Queue, 100}));
}

TEST_F(Loans, ARemovalWaitsForASuspectedBorrowerButNotAnExpelledOne) {
  const int32_t id = make(ada, Kind::Set, kLentKey);
  borrow(ada);
  const Thread& remover = call_unheard(ada, control(Kind::Set, id, IPC_RMID));
  for (const Standing standing : {Standing::Suspected, Standing::Expelled}) {
    c.set_standing(kBorrower, standing);
    c.settle();
    EXPECT_EQ(remover.result.has_value(), standing == Standing::Expelled);
  }
}

TEST_F(Loans, AFrozenNodeReturnsItsKeys) {
  const int32_t id = make(ada, Kind::Set, kLentKey);
  borrow(ada);
  c.node(kBorrower).caller.set_frozen(true);
  EXPECT_EQ(value(ada, control(Kind::Set, id, IPC_RMID)), 0);
  c.node(kBorrower).caller.set_frozen(false);
  EXPECT_EQ(open(ada, {Kind::Set, kLentKey}), -ENOENT);
}

TEST_F(Loans, ALostShardsKeysGoWithIt) {
  make(ada, Kind::Set, kLentKey);
  borrow(ada);
  const ShardId home = shard_of_key(c.settings, Kind::Set, kLentKey);
  c.lose(home);
  EXPECT_EQ(open(ada, {Kind::Set, kLentKey}), -EIO);
  c.give_rebirth(home);
  EXPECT_EQ(open(ada, {Kind::Set, kLentKey}), -ENOENT);
}

// Its objects go without a recall if it is aborted.
TEST_F(Loans, NothingIsLentDuringARestore) {
  const auto is_answered = [&] {
    const size_t before = c.notices_sent;
    c.node(kBorrower).submit(1, encode_command(BorrowKeys{{kDefaultSpace, 1}}));
    c.settle();
    return c.notices_sent > before;
  };
  EXPECT_TRUE(is_answered());
  EXPECT_TRUE(waits_for_the_loan({}, SpaceCall{.verb = Verb::Restore, .name = "default", .number = 1}));
  EXPECT_FALSE(is_answered());
  ASSERT_EQ(ask(0, {.verb = Verb::Abort, .number = 1}), 1);
  EXPECT_TRUE(is_answered());
}

}  // namespace
}  // namespace keyspan::sysv
