// What becomes of a call whose thread stops or dies, wherever the call is at that moment.

#include "sysv/rules.h"
#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Withdrawal : public testing::Test {
 protected:
  Thread& semop(int node, int16_t change, int16_t flags = 0) {
    return c.call(node, Operate{set, {{0, change, flags}}});
  }
  int64_t value() { return c.call(0, control(Kind::Set, set, GETVAL)).value().value(); }

  // Stops the thread and lets everything finish. True if it is to call again, rather than see EINTR.
  bool restarts_after_stop(Thread& thread) {
    EXPECT_FALSE(thread.result);
    thread.running = false;
    c.node(thread.node).caller.withdraw(thread.call);
    c.settle();
    for (const auto& saved : c.node(thread.node).saves) saved();
    c.node(1).silent = false;
    c.settle();
    EXPECT_EQ(thread.value(), -EINTR);
    return thread.result && thread.result->restarts;
  }

  TestCluster c;
  int32_t set = make(c, Kind::Set, 1);
  int32_t queue = make(c, Kind::Queue, 0);
};

TEST_F(Withdrawal, ABlockedSemopFails) { EXPECT_FALSE(restarts_after_stop(semop(2, -1))); }

TEST_F(Withdrawal, APostThatWaitsForItsSaveRestarts) {
  c.node(2).saving = Saving::First;
  EXPECT_TRUE(restarts_after_stop(semop(2, +1)));
  EXPECT_EQ(value(), 0);
}

TEST_F(Withdrawal, ASendThatWaitsForItsSaveRestarts) {
  c.node(2).saving = Saving::First;
  EXPECT_TRUE(restarts_after_stop(c.call(2, Send{queue, 1, Bytes("a"), 0})));
}

TEST_F(Withdrawal, ATryLockThatWaitsForAWitnessRestarts) {
  semop(0, +1);
  semop(1, -1, SEM_UNDO);
  c.node(1).silent = true;
  EXPECT_TRUE(restarts_after_stop(semop(2, -1, IPC_NOWAIT)));
}

TEST_F(Withdrawal, ATryLockThatWaitsBehindAnOfferRestarts) {
  semop(1, -1);
  c.node(1).silent = true;
  semop(0, +1);
  EXPECT_TRUE(restarts_after_stop(semop(2, -1, IPC_NOWAIT)));
}

TEST_F(Withdrawal, ASleeperThatWasPassedOverRestarts) {
  Thread& sleeper = semop(2, -1);
  c.set_standing(2, Standing::Suspected);
  semop(0, +1);
  EXPECT_TRUE(restarts_after_stop(sleeper));
  EXPECT_EQ(value(), 1);
}

TEST_F(Withdrawal, AReceiveThatArrivesAfterItsThreadsEndTakesNothing) {
  for (const int flags : {0, IPC_NOWAIT}) {
    c.node(1).silent = true;
    c.vanish(c.call(1, Receive{queue, 0, 9, flags}));
    c.call(0, Send{queue, 1, Bytes("later"), 0});
    c.node(1).silent = false;
    c.settle();
    ASSERT_EQ(c.call(2, Receive{queue, 0, 9, IPC_NOWAIT}).value(), 5);
  }
}

TEST_F(Withdrawal, ASleeperWhoseHandlerIsDueSeesTheRemoval) {
  Thread& sleeper = semop(2, -1);
  sleeper.handler_due = true;
  c.call(0, control(Kind::Set, set, IPC_RMID));
  EXPECT_EQ(sleeper.value(), -EIDRM);
}

TEST_F(Withdrawal, ACallCatchesUpWithItsOfferOrSummonsBeforeItsThreadIsKilled) {
  for (const bool sleeps : {true, false}) {
    c.node(2).silent = !sleeps;
    Thread& taker = semop(2, -1);
    c.node(2).silent = true;
    semop(0, +1);
    c.node(2).caller.catch_up(taker.call, [&] { c.exit(taker); });
    c.node(2).silent = false;
    c.settle();
    EXPECT_FALSE(taker.running);
    EXPECT_EQ(taker.value(), 0);
  }
}

TEST_F(Withdrawal, ADeadReceiverWhoseHomeIsSilentHoldsUpNoUndoUnlessItHasClaimed) {
  const ShardId home = shard_of_id(c.settings, queue);
  while (shard_of_id(c.settings, set) == home) set = make(c, Kind::Set, 1);
  for (const bool claims : {false, true}) {
    TestCluster::Node& node = c.node(1);
    Thread& holder = semop(1, +1, SEM_UNDO);
    c.begin(holder, Receive{queue, 0, 9, 0});
    c.settle();
    node.silent = true;
    c.call(0, Send{queue, 1, Bytes("a"), 0});
    if (claims) node.caller.on_notice(home, node.notices.extract(home).mapped().front());
    c.exit(holder);
    auto cut_off = node.commands.extract(home);
    node.silent = false;
    EXPECT_FALSE(node.caller.settled());
    for (int interval = 0; interval < 3; ++interval) node.caller.age();
    const Thread& reader = c.call(1, control(Kind::Set, set, GETVAL));
    EXPECT_EQ(reader.value(), claims ? std::nullopt : std::optional(0));

    node.commands.insert(std::move(cut_off));
    c.settle();
    EXPECT_EQ(reader.value(), 0);
    EXPECT_EQ(c.call(0, Receive{queue, 0, 9, IPC_NOWAIT}).value(), claims ? -ENOMSG : 1);
  }
}

TEST_F(Withdrawal, ADeadProcessHoldsUpItsUndoOnlyWithACallThatChangesSomething) {
  const ShardId home = shard_of_id(c.settings, queue);
  while (shard_of_id(c.settings, set) == home) set = make(c, Kind::Set, 1);
  int32_t key = 1;
  while (shard_of_key(c.settings, Kind::Queue, key) != home) ++key;
  const std::vector<std::pair<Request, bool>> cases = {{control(Kind::Queue, queue, IPC_STAT), false},
                                                       {control(Kind::Queue, 0, MSG_INFO), false},
                                                       {Get{Kind::Queue, key, 0, 0}, false},
                                                       {Get{Kind::Queue, key, 0, IPC_CREAT}, true},
                                                       {control(Kind::Queue, queue, IPC_RMID), true}};
  for (const auto& [request, changes] : cases) {
    TestCluster::Node& node = c.node(1);
    Thread& holder = semop(1, +1, SEM_UNDO);
    c.begin(holder, request);
    c.exit(holder);
    auto cut_off = node.commands.extract(home);
    for (int interval = 0; interval < 3; ++interval) node.caller.age();
    const Thread& reader = c.call(1, control(Kind::Set, set, GETVAL));
    EXPECT_EQ(reader.value(), changes ? std::nullopt : std::optional(0));

    for (Bytes& later : node.commands[home]) cut_off.mapped().push_back(std::move(later));
    node.commands[home] = std::move(cut_off.mapped());
    c.settle();
    EXPECT_EQ(reader.value(), 0);
    EXPECT_TRUE(holder.result);
  }
}

TEST_F(Withdrawal, AReadThatHasNotLeftItsNodeOutlivesItsUndoList) {
  c.exit(semop(1, +1, SEM_UNDO));
  Thread& reader = c.spawn(1);
  c.begin(reader, control(Kind::Queue, queue, IPC_STAT));
  ASSERT_FALSE(c.node(1).caller.has_left(reader.call));
  c.exit(reader);
  c.settle();
  EXPECT_TRUE(reader.result);
  EXPECT_TRUE(c.node(1).caller.settled());
}

TEST_F(Withdrawal, ACallWaitsForNoReceiverThatDiesAfterIt) {
  Thread& first = c.call(1, Receive{queue, 0, 9, 0});
  const int32_t other = make(c, Kind::Queue, 0);
  const ShardId slow = shard_of_id(c.settings, other);
  ASSERT_NE(slow, shard_of_id(c.settings, queue));
  Thread& second = c.call(1, Receive{other, 0, 9, 0});
  c.exit(first);
  Thread& bystander = c.spawn(1);
  c.begin(bystander, control(Kind::Queue, queue, IPC_STAT));
  c.exit(second);
  c.node(1).commands.erase(slow);
  c.settle();
  EXPECT_EQ(bystander.value(), 0);
}

// Each is on its way when its thread ends, and another node acts on that end first.
class LateCall : public Withdrawal {
 protected:
  void overtake(Request late, const std::function<void()>& meanwhile) {
    c.node(1).silent = true;
    c.vanish(c.call(1, std::move(late)));
    meanwhile();
    c.node(1).silent = false;
    c.settle();
  }
  static constexpr int32_t kKey = 77;
  int64_t look_up() { return c.call(2, Get{Kind::Queue, kKey, 0, 0}).value().value(); }
  int64_t receive_now() { return c.call(2, Receive{queue, 0, 9, IPC_NOWAIT}).value().value(); }
};

TEST_F(LateCall, ATakeGetsNoLaterPost) {
  for (const int16_t flags : {0, IPC_NOWAIT}) {
    overtake(Operate{set, {{0, -1, flags}}}, [&] { EXPECT_EQ(semop(0, +1).value(), 0); });
    EXPECT_EQ(semop(2, -1, IPC_NOWAIT).value(), 0);
  }
}

TEST_F(LateCall, ATakeGetsNothingFromALaterUndo) {
  semop(0, +1);
  Thread& holder = semop(2, -1, SEM_UNDO);
  semop(1, +1);
  semop(1, -1);
  overtake(Operate{set, {{0, -1, 0}}}, [&] {
    c.exit(holder);
    c.settle();
  });
  EXPECT_EQ(value(), 1);
}

TEST_F(LateCall, APostOrSetvalChangesNoValueThatWasReadSince) {
  for (const Request& late :
       {Request(Operate{set, {{0, 1, 0}}}), Request(control(Kind::Set, set, SETVAL, 0, 5))}) {
    overtake(late, [&] { EXPECT_EQ(value(), 0); });
    EXPECT_EQ(value(), 0);
  }
}

TEST_F(LateCall, APostDoesNotFollowALaterTimeOut) {
  Thread& sleeper = semop(2, -1);
  overtake(Operate{set, {{0, 1, 0}}}, [&] {
    c.interrupt(sleeper, EAGAIN);
    c.settle();
    EXPECT_EQ(sleeper.value(), -EAGAIN);
  });
  EXPECT_EQ(value(), 0);
}

TEST_F(LateCall, APostThatUndoReversesServesNoLaterSleeper) {
  const Thread* sleeper = nullptr;
  overtake(Operate{set, {{0, 1, SEM_UNDO}}}, [&] { sleeper = &semop(2, -1); });
  EXPECT_FALSE(sleeper->result);
}

TEST_F(LateCall, APostThatAnEarlierOnesUndoReversesServesNoLaterSleeper) {
  Thread& poster = semop(1, +1, SEM_UNDO);
  semop(1, -1);
  c.node(1).silent = true;
  c.begin(poster, Operate{set, {{0, 1, 0}}});
  c.vanish(poster);
  const Thread& sleeper = semop(2, -1);
  c.node(1).silent = false;
  c.settle();
  EXPECT_FALSE(sleeper.result);
}

TEST_F(LateCall, ATakeThatUndoReversesShowsNoLaterSleeperAZero) {
  semop(1, +1);
  const Thread* sleeper = nullptr;
  overtake(Operate{set, {{0, -1, SEM_UNDO}}}, [&] { sleeper = &semop(2, 0); });
  EXPECT_FALSE(sleeper->result);
}

TEST_F(LateCall, APostDoesNotFollowAZeroThatAServedSleeperSaw) {
  set = make(c, Kind::Set, 2);
  const Thread& sleeper = c.call(2, Operate{set, {{0, 0, 0}, {1, -1, 0}}});
  overtake(Operate{set, {{0, 1, 0}}}, [&] { c.call(0, Operate{set, {{1, 1, 0}}}); });
  EXPECT_EQ(sleeper.value(), 0);
  EXPECT_EQ(value(), 0);
}

TEST_F(LateCall, APostDoesNotFollowALaterStopsError) {
  Thread& sleeper = semop(2, -1);
  overtake(Operate{set, {{0, 1, 0}}}, [&] {
    sleeper.running = false;
    c.node(2).caller.withdraw(sleeper.call);
    c.settle();
    EXPECT_FALSE(sleeper.result.value().restarts);
  });
  EXPECT_EQ(value(), 0);
}

TEST_F(LateCall, APostOrAWaitForZeroSetsNoPidAfterALaterCall) {
  for (const int16_t change : {0, 1}) {
    const Thread* later = nullptr;
    overtake(Operate{set, {{0, change, 0}}}, [&] { later = &semop(0, change); });
    EXPECT_EQ(c.call(0, control(Kind::Set, set, GETPID)).value(), later->subject.pid);
  }
}

TEST_F(LateCall, ARemovalFollowsNoLaterUse) {
  const int32_t segment = make(c, Kind::Segment, 1);
  c.call(1, Send{queue, 1, Bytes("a"), 0});
  for (const Request& use :
       std::vector<Request>{Operate{set, {{0, -1, 0}}}, Receive{queue, 0, 9, 0}, Attach{segment},
                            control(Kind::Segment, segment, IPC_STAT)}) {
    const auto [kind, id] = target_of(use);
    overtake(control(kind, id, IPC_RMID), [&] { c.call(0, use); });
    const Thread& stat = c.call(0, control(kind, id, IPC_STAT));
    ASSERT_EQ(stat.value(), 0);
    EXPECT_TRUE(kind != Kind::Segment || read_as<shmid_ds>(stat.result->data).shm_perm.mode == 0600);
  }
}

TEST_F(LateCall, ARemovalFollowsNoLaterLookUp) {
  const int32_t keyed = make(c, Kind::Queue, 0, kKey);
  c.call(1, resize_queue(keyed, 9));
  overtake(control(Kind::Queue, keyed, IPC_RMID), [&] { EXPECT_EQ(look_up(), keyed); });
  EXPECT_EQ(look_up(), keyed);
}

TEST_F(LateCall, ALookUpBehindARemovalFindsNothing) {
  const int32_t keyed = make(c, Kind::Queue, 0, kKey);
  look_up();
  c.begin(c.spawn(1), control(Kind::Queue, keyed, IPC_RMID));
  c.deliver();
  c.node(1).silent = true;
  const Thread& behind = c.call(2, Get{Kind::Queue, kKey, 0, 0});
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(behind.value(), -ENOENT);
}

TEST_F(LateCall, ACreationFollowsNoLaterLookUpOrRemoval) {
  const Get creation{Kind::Queue, kKey, 0, IPC_CREAT | 0600};
  overtake(creation, [&] { EXPECT_EQ(look_up(), -ENOENT); });
  ASSERT_EQ(look_up(), -ENOENT);
  const auto keyed = static_cast<int32_t>(c.call(1, creation).value().value());
  overtake(creation, [&] { c.call(0, control(Kind::Queue, keyed, IPC_RMID)); });
  EXPECT_EQ(look_up(), -ENOENT);
}

TEST_F(LateCall, ACreationOutlastsAStreamOfCallsThatFindOrRemoveNothing) {
  TestCluster one(TestCluster::few_shards(1));
  const int32_t gone = make(one, Kind::Segment, 1), lingering = make(one, Kind::Segment, 1);
  one.call(2, Attach{lingering});
  for (const int32_t id : {gone, lingering}) one.call(0, control(Kind::Segment, id, IPC_RMID));
  for (const Control& futile : {control(Kind::Segment, gone, IPC_STAT), control(Kind::Segment, 9, SHM_STAT),
                                control(Kind::Segment, lingering, IPC_RMID)}) {
    Thread& creator = one.spawn(1);
    one.begin(creator, Get{Kind::Segment, IPC_PRIVATE, 1, 0600});
    std::vector<const Thread*> others;
    for (int hop = 0; hop < 12 && !creator.result; ++hop) {
      one.node(1).silent = true;
      others.push_back(&one.call(2, futile));
      one.node(1).silent = false;
      one.deliver();
    }
    EXPECT_TRUE(creator.result) << futile.command;
    one.settle();
    for (const Thread* other : others) EXPECT_EQ(other->value(), futile.command == IPC_RMID ? 0 : -EINVAL);
  }
}

TEST_F(LateCall, ACallThatFindsNothingIsWithdrawnFromBehindACreation) {
  TestCluster one(TestCluster::few_shards(1));
  const Operate futile{12345, {{0, -1, 0}}};
  one.call(2, futile);
  one.begin(one.spawn(1), Get{Kind::Set, IPC_PRIVATE, 1, 0600});
  one.deliver();
  one.node(1).silent = true;
  Thread& behind = one.call(2, futile);
  ASSERT_FALSE(behind.result);
  one.exit(behind);
  one.settle();
  EXPECT_EQ(behind.value(), -EINTR);
}

TEST_F(LateCall, ACreationOrASendFollowsNoLaterCount) {
  const auto count = [&] {
    const auto info = read_as<msginfo>(c.call(0, control(Kind::Queue, 0, MSG_INFO)).result->data);
    return std::pair(info.msgpool, info.msgmap);
  };
  for (const Request& late :
       {Request(Send{queue, 1, Bytes("late"), 0}), Request(Get{Kind::Queue, IPC_PRIVATE})}) {
    overtake(late, [&] { EXPECT_EQ(count(), std::pair(1, 0)); });
    ASSERT_EQ(count(), std::pair(1, 0));
  }
}

TEST_F(LateCall, ASendFollowsNoLaterListingAndOutlastsAStreamOfThem) {
  for (int crossings = 0; crossings < 8; ++crossings) {
    Thread& sender = c.spawn(1);
    std::vector<uint64_t> seen;
    const auto list = [&] {
      c.node(1).silent = true;
      c.node(2).caller.inspect([&](const Listing& listing) {
        seen.push_back(std::get<QueueStatus>(listing.objects.back().detail).messages);
      });
      c.settle();
      c.node(1).silent = false;
    };
    c.begin(sender, Send{queue, 1, Bytes("a"), 0});
    for (int hop = 0; hop < crossings; ++hop) {
      list();
      c.deliver();
    }
    c.vanish(sender);
    list();
    c.settle();
    EXPECT_EQ(receive_now(), seen.back() == 1 ? 1 : -ENOMSG) << crossings;
    EXPECT_TRUE(crossings < 2 || seen.back() == 1) << crossings;
  }
}

// The limit is so low that each creation asks the quota server.
TEST(LateCreation, HoldsNoKeyAndFollowsNoLookUpWhereverItsThreadEnds) {
  Settings settings = TestCluster::few_shards();
  settings.limits.msgmni = 1;
  const Get creation{Kind::Queue, 77, 0, IPC_CREAT | IPC_EXCL | 0600};
  for (int steps = 0; steps < 30; ++steps) {
    TestCluster c(settings);
    const auto look_up = [&] { return c.call(2, Get{Kind::Queue, 77, 0, 0}).value(); };
    look_up();
    Thread& creator = c.spawn(1);
    c.begin(creator, creation);
    for (int step = 0; step < steps; ++step) c.deliver();
    c.vanish(creator);
    c.node(1).silent = true;
    const std::optional<int64_t> seen = look_up();
    c.node(1).silent = false;
    c.settle();
    const int64_t found = look_up().value();
    EXPECT_EQ(seen.value_or(found), found) << steps;
    EXPECT_EQ(c.call(0, creation).value().value() >= 0, found < 0) << steps;
  }
}

TEST_F(LateCall, ASettingFollowsNoLaterUse) {
  overtake(resize_queue(queue, 1), [&] { c.call(0, Send{queue, 1, Bytes("long"), 0}); });
  EXPECT_EQ(c.call(0, Send{queue, 1, Bytes("long"), IPC_NOWAIT}).value(), 0);
}

TEST_F(LateCall, ASendReachesNoQueueThatWasFoundEmptySince) {
  overtake(Send{queue, 1, Bytes("late"), 0}, [&] { EXPECT_EQ(receive_now(), -ENOMSG); });
  EXPECT_EQ(receive_now(), -ENOMSG);
}

TEST_F(LateCall, ASendDoesNotFollowALaterOne) {
  overtake(Send{queue, 1, Bytes("late"), 0}, [&] { c.call(0, Send{queue, 1, Bytes("end"), 0}); });
  EXPECT_EQ(receive_now(), 3);
  EXPECT_EQ(receive_now(), -ENOMSG);
}

TEST_F(LateCall, ASendGetsNoRoomThatWasMadeSince) {
  c.call(0, resize_queue(queue, 4));
  c.call(1, Send{queue, 1, Bytes("full"), 0});
  overtake(Send{queue, 1, Bytes("late"), 0},
           [&] { EXPECT_EQ(c.call(2, Receive{queue, 0, 9, 0}).value(), 4); });
  EXPECT_EQ(receive_now(), -ENOMSG);
}

TEST_F(LateCall, ASendGetsNoRoomThatWasMadeBesideASuspectsSummons) {
  c.call(0, resize_queue(queue, 8));
  c.call(0, Send{queue, 1, Bytes("1"), 0});
  c.begin(c.spawn(3), Send{queue, 1, Bytes("paused"), 0});
  c.deliver();
  c.node(3).silent = true;
  c.set_standing(3, Standing::Suspected);
  c.call(1, Send{queue, 2, Bytes("1234567"), 0});
  overtake(Send{queue, 1, Bytes("late"), 0},
           [&] { EXPECT_EQ(c.call(2, Receive{queue, 2, 9, 0}).value(), 7); });
  EXPECT_EQ(receive_now(), 1);
  EXPECT_EQ(receive_now(), -ENOMSG);
}

TEST_F(LateCall, ASendGetsNoRoomThatWasMadeSinceItsSummons) {
  c.call(0, resize_queue(queue, 8));
  c.call(0, Send{queue, 1, Bytes("full"), 0});
  const auto answer_summons = [&](int node, const char* text) -> Thread& {
    Thread& sender = c.spawn(node);
    c.begin(sender, Send{queue, 1, Bytes(text), 0});
    c.deliver();
    c.deliver();
    c.node(node).silent = true;
    return sender;
  };
  answer_summons(3, "one");
  c.vanish(answer_summons(1, "late"));
  EXPECT_EQ(c.call(2, Receive{queue, 0, 9, 0}).value(), 4);
  c.node(1).silent = c.node(3).silent = false;
  c.settle();
  EXPECT_EQ(receive_now(), 3);
  EXPECT_EQ(receive_now(), -ENOMSG);
}

class SendsInLine : public Withdrawal {
 protected:
  SendsInLine() { c.call(0, resize_queue(queue, 8)); }

  // It is summoned, and its node does not answer.
  Thread& line_up(int node, const char* text) {
    Thread& sender = c.spawn(node);
    c.begin(sender, Send{queue, 1, Bytes(text), IPC_NOWAIT});
    c.deliver();
    c.node(node).silent = true;
    return sender;
  }
};

TEST_F(SendsInLine, OneThatWillNotFitPutsNobodyToSleep) {
  line_up(1, "123456");
  line_up(3, "123456");
  c.call(2, Send{queue, 1, Bytes("78"), 0});
  std::optional<size_t> sleepers;
  c.node(0).caller.inspect(
      [&](const Listing& listing) { sleepers = listing.objects.back().sleepers.size(); });
  c.settle();
  EXPECT_EQ(sleepers, 0);
}

TEST_F(SendsInLine, ThoseThatAreWithdrawnCauseNoEintr) {
  c.vanish(line_up(1, "12345678"));
  Thread& sender = c.call(2, Send{queue, 1, Bytes("9"), 0});
  c.interrupt(sender, EINTR);
  c.settle();
  c.vanish(line_up(3, "12345678"));
  for (const int node : {1, 3}) {
    c.node(node).silent = false;
    c.settle();
  }
  EXPECT_EQ(sender.value(), 0);
}

TEST_F(LateCall, AWokenSenderKeepsItsPlaceBeforeWhatFollowsItsEnd) {
  c.call(0, resize_queue(queue, 8));
  c.call(0, Send{queue, 1, Bytes("12345678"), 0});
  Thread& sender = c.call(1, Send{queue, 1, Bytes("woken"), 0});
  c.node(1).silent = true;
  c.call(2, Receive{queue, 0, 9, 0});
  const ShardId home = shard_of_id(c.settings, queue);
  c.node(1).caller.on_notice(home, c.node(1).notices.at(home).front());
  c.vanish(sender);
  c.call(0, Send{queue, 1, Bytes("end"), 0});
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(receive_now(), 5);
  EXPECT_EQ(receive_now(), 3);
}

TEST_F(LateCall, OneWhoseThreadStopsWhileItWaitsForItsSaveDoesNothing) {
  c.node(1).saving = Saving::First;
  semop(1, +1).running = false;
  for (const auto& saved : c.node(1).saves) saved();
  c.settle();
  EXPECT_EQ(value(), 0);
}

TEST_F(LateCall, ASummonsHoldsUpOthersOnlyUntilItsNodeIsSuspected) {
  semop(0, +1);
  Thread& taker = c.spawn(1);
  c.begin(taker, Operate{set, {{0, -1, 0}}});
  c.deliver();
  c.node(1).silent = true;
  const Thread& reader = c.call(0, control(Kind::Set, set, GETVAL));
  EXPECT_FALSE(reader.result);
  c.set_standing(1, Standing::Suspected);
  c.settle();
  EXPECT_EQ(reader.value(), 1);
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(taker.value(), 0);
}

}  // namespace
}  // namespace keyspan::sysv
