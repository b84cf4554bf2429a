// The races of handing over to a sleeper, one by one. Node 1 is the one in trouble.

#include "sysv/testing/test_cluster.h"

namespace keyspan::sysv {
namespace {

class Handover : public testing::Test {
 protected:
  Thread& receive(int node, int64_t type = 0, int flags = 0) {
    return c.call(node, Receive{queue, type, 100, flags});
  }
  Thread& send(const char* text, int64_t type = 1) { return c.call(0, Send{queue, type, Bytes(text), 0}); }
  Thread& semop(int node, int16_t change, int16_t flags = 0) {
    return c.call(node, Operate{set, {{0, change, flags}}});
  }
  Thread& semctl(int command) { return c.call(0, control(Kind::Set, set, command)); }
  void declare(Standing standing) {
    c.set_standing(1, standing);
    c.settle();
  }

  TestCluster c;
  int32_t queue = make(c, Kind::Queue, 0);
  int32_t set = make(c, Kind::Set, 2);
};

TEST_F(Handover, ClaimOfAnEarlierHeadsPreviewTakesNothing) {
  Thread& sleeper = receive(1);
  c.node(1).silent = true;
  send("a");
  const ShardId shard = shard_of_id(c.settings, queue);
  Notice preview = *decode_notice(c.node(1).notices.at(shard).back());
  --std::get<Offer>(preview.body).id.map_version;
  const auto committed = std::exchange(c.node(1).notices, {});
  c.node(1).silent = false;
  c.node(1).caller.on_preview(shard, encode_notice(preview));
  c.settle();
  EXPECT_EQ(sleeper.value(), kBlocked);
  c.node(1).notices = committed;
  c.settle();
  EXPECT_EQ(sleeper.value(), 1);
}

TEST_F(Handover, ASenderWaitsForTheNextReceiversLookButNotForItsPages) {
  receive(1).handler_due = true;
  Thread& second = c.call(2, Receive{queue, 0, 100, 0, true});
  second.has_pages = false;
  const Thread& sender = send("first");
  c.pass(1s);
  c.settle();
  EXPECT_EQ(sender.value(), 0);
  EXPECT_EQ(second.value(), kBlocked);
  second.handler_due = second.has_pages = true;
  c.node(2).caller.retry_offers(second.call);
  c.settle();
  EXPECT_EQ(second.value(), 5);
}

TEST_F(Handover, NorForThePagesOfAReceiverAheadOfThatOne) {
  c.call(2, Receive{queue, 0, 100, 0, true}).has_pages = false;
  receive(1).handler_due = true;
  const Thread& third = c.call(3, Receive{queue, 0, 100, 0, true});
  EXPECT_EQ(send("first").value(), 0);
  EXPECT_EQ(send("second").value(), 0);
  EXPECT_EQ(third.value(), kBlocked);
}

TEST_F(Handover, DeadReceiverSwallowsNothingAndOrderHolds) {
  receive(1);
  Thread& second = receive(2);
  c.node(1).silent = true;
  const Thread& sender = send("first");
  EXPECT_EQ(send("second").value(), 0);
  c.pass(1s);
  c.settle();
  EXPECT_EQ(sender.value(), kBlocked);
  EXPECT_EQ(second.value(), kBlocked);
  declare(Standing::Suspected);
  EXPECT_EQ(sender.value(), 0);
  EXPECT_EQ(second.text(), "first");
  EXPECT_EQ(receive(3).text(), "second");
}

TEST_F(Handover, FalselySuspectedSleeperKeepsItsPlaceAndSeesNothing) {
  Thread& first = receive(1);
  Thread& second = receive(2);
  Thread& third = receive(3);
  c.node(1).silent = true;
  send("a");
  declare(Standing::Suspected);
  c.node(1).silent = false;
  declare(Standing::Trusted);  // its claim comes too late
  EXPECT_EQ(second.text(), "a");
  EXPECT_EQ(first.value(), kBlocked);
  send("b");
  EXPECT_EQ(first.text(), "b");
  EXPECT_EQ(third.value(), kBlocked);
}

TEST_F(Handover, OnlyCallsThatCouldTellWaitBehindAnOffer) {
  Thread& receiver = receive(1, 1);
  c.node(1).silent = true;
  send("offered", 1);
  send("other", 2);
  EXPECT_EQ(receive(2, 2).text(), "other");
  Thread& thief = receive(2, 1, IPC_NOWAIT);
  Thread& stat = c.call(2, control(Kind::Queue, queue, IPC_STAT));
  EXPECT_EQ(thief.value(), kBlocked);
  EXPECT_EQ(stat.value(), kBlocked);
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(receiver.text(), "offered");
  EXPECT_EQ(thief.value(), -ENOMSG);
  EXPECT_EQ(read_as<msqid_ds>(stat.result->data).msg_qnum, 0);
}

TEST_F(Handover, AReceiveWaitsOnlyForEarlierOffersThatCompeteWithIt) {
  const auto offer_to = [&](int node, int64_t type) {
    receive(node, type);
    c.node(node).silent = true;
    send("a", type);
  };
  offer_to(1, 1);
  offer_to(2, 2);
  send("a", 2);
  const Thread& last = receive(3, 2);
  EXPECT_EQ(last.value(), kBlocked);
  c.node(2).silent = false;
  c.settle();
  EXPECT_EQ(last.value(), 1);
}

TEST_F(Handover, RemovalLetsTheLiveReceiverHaveTheMessage) {
  Thread& stopped = receive(1);
  Thread& live = receive(2);
  Thread& last = receive(3);
  stopped.running = false;
  c.node(1).silent = true;
  send("a");
  Thread& removal = c.call(0, control(Kind::Queue, queue, IPC_RMID));
  Thread& late = send("b");
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(stopped.value(), -EINTR);
  EXPECT_EQ(live.text(), "a");
  EXPECT_EQ(last.value(), -EIDRM);
  EXPECT_EQ(removal.value(), 0);
  EXPECT_EQ(late.value(), -EINVAL);
}

TEST_F(Handover, FrozenNodeDeclinesAndResumes) {
  Thread& receiver = receive(1);
  Thread& locker = semop(1, -1, SEM_UNDO);
  c.node(1).caller.set_frozen(true);
  send("a");
  semop(0, +1);
  EXPECT_EQ(semctl(GETVAL).value(), 1);
  EXPECT_EQ(receiver.value(), kBlocked);
  c.node(1).caller.set_frozen(false);
  c.settle();
  EXPECT_EQ(receiver.text(), "a");
  EXPECT_EQ(locker.value(), 0);
}

TEST_F(Handover, GrantThatCameFirstBeatsTheSignal) {
  Thread& waiter = semop(1, -1);
  c.node(1).silent = true;
  semop(0, +1);
  c.interrupt(waiter, EINTR);
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(waiter.value(), 0);
  EXPECT_EQ(semctl(GETVAL).value(), 0);
}

TEST_F(Handover, SignalCannotUndoAGrantThatAStoppedThreadDelayed) {
  semop(1, -1).running = false;
  Thread& waiter = semop(2, -1);
  c.node(1).silent = true;
  semop(0, +1);
  c.interrupt(waiter, EINTR);
  c.settle();
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(waiter.value(), 0);
}

TEST_F(Handover, SignalCannotPassAConfirmedUndo) {
  Thread& holder = c.call(0, Operate{set, {{1, +1, SEM_UNDO}}});
  Thread& waiter = c.call(2, Operate{set, {{1, 0, 0}}});
  semop(1, -1);
  c.node(1).silent = true;
  semop(0, +1);
  c.exit(holder);
  c.settle();
  c.interrupt(waiter, EINTR);
  c.settle();
  c.node(1).silent = false;
  c.settle();
  EXPECT_EQ(waiter.value(), 0);
}

TEST_F(Handover, DeathIsCommittedWhileAnotherNodeHoldsAnOffer) {
  semop(1, -1, SEM_UNDO);
  Thread& asleep = semop(2, -1);
  c.node(1).silent = true;
  semop(0, +1);
  Thread& behind = semop(2, -1);
  c.exit(asleep);
  c.exit(behind);
  c.settle();
  EXPECT_TRUE(c.node(2).caller.settled());
}

TEST_F(Handover, DeadSenderGivesUpItsRoom) {
  c.call(0, resize_queue(queue, 4));
  send("full");
  c.call(1, Send{queue, 1, Bytes("dead"), 0});
  Thread& live = c.call(2, Send{queue, 1, Bytes("live"), 0});
  c.node(1).silent = true;
  EXPECT_EQ(receive(0).text(), "full");
  declare(Standing::Suspected);
  EXPECT_EQ(live.value(), 0);
  EXPECT_EQ(receive(0).text(), "live");
}

TEST_F(Handover, PostsAreReplayedOneByOneAfterALapse) {
  semop(1, -1);
  Thread& big = semop(2, -2);
  Thread& small = semop(3, -1);
  c.node(1).silent = true;
  const Thread &first = semop(0, +1), &second = semop(0, +1);
  c.pass(1s);
  declare(Standing::Suspected);
  EXPECT_EQ(first.value(), 0);
  EXPECT_EQ(second.value(), 0);
  EXPECT_EQ(small.value(), 0);
  EXPECT_EQ(big.value(), kBlocked);
  EXPECT_EQ(semctl(GETVAL).value(), 1);
}

TEST_F(Handover, LockPassesWithoutWaitingForTheClaim) {
  Thread& waiter = semop(1, -1, SEM_UNDO);
  waiter.observer = [&] { c.node(1).silent = true; };  // it dies with the claim unsent
  semop(0, +1);
  EXPECT_EQ(waiter.value(), 0);

  declare(Standing::Suspected);
  Thread& next = semop(2, -1, SEM_UNDO);
  EXPECT_EQ(next.value(), kBlocked);
  declare(Standing::Expelled);
  EXPECT_EQ(next.value(), 0);
  EXPECT_EQ(semctl(GETVAL).value(), 0);
}

TEST_F(Handover, DeadSleeperPassesNoTokenOn) {
  c.call(1, Operate{set, {{0, -1, SEM_UNDO}, {1, +1, SEM_UNDO}}});
  Thread& consumer = c.call(2, Operate{set, {{1, -1, 0}}});
  c.node(1).silent = true;
  semop(0, +1);
  declare(Standing::Suspected);
  EXPECT_EQ(semctl(GETVAL).value(), 1);
  declare(Standing::Expelled);
  EXPECT_EQ(consumer.value(), kBlocked);
}

TEST_F(Handover, ExpulsionAppliesUndoOnceAndDropsSleepers) {
  semop(0, +3);
  semop(1, -1, SEM_UNDO);
  c.exit(semop(1, -2, SEM_UNDO));
  c.settle();
  semop(1, -3);
  EXPECT_EQ(semctl(GETNCNT).value(), 1);
  declare(Standing::Expelled);
  declare(Standing::Expelled);
  EXPECT_EQ(semctl(GETVAL).value(), 3);
  EXPECT_EQ(semctl(GETNCNT).value(), 0);
}

TEST_F(Handover, AnUndoWaitsForWorkAtAPage) {
  Thread& holder = semop(1, +1, SEM_UNDO);
  Caller& caller = c.node(1).caller;
  caller.begin_work(holder.subject.undo);
  c.exit(holder);
  c.settle();
  EXPECT_NE(semctl(GETVAL).value(), 0);
  caller.end_work(holder.subject.undo);
  c.settle();
  EXPECT_EQ(semctl(GETVAL).value(), 0);
}

TEST_F(Handover, CallsAfterADeathSeeItsUndo) {
  for (int round = 0; round < 20; ++round) {
    c.exit(semop(1, +1, SEM_UNDO));
    EXPECT_FALSE(c.node(1).caller.settled());
    Thread& elsewhere = c.spawn(1);
    elsewhere.observer = [&] { EXPECT_TRUE(c.node(1).caller.settled()); };
    c.begin(elsewhere, control(Kind::Queue, queue, IPC_STAT));
    EXPECT_EQ(c.call(1, control(Kind::Set, set, GETVAL)).value(), 0);
  }
}

TEST_F(Handover, ReleaseWaitsForTheSaveButADeathDoesNot) {
  c.node(1).saving = Saving::First;
  Thread& post = semop(1, +1);
  Thread& look = c.call(1, control(Kind::Set, set, GETVAL));
  Thread& dying = c.call(1, Send{queue, 1, Bytes("a"), 0});
  EXPECT_EQ(semctl(GETVAL).value(), 0);
  c.exit(dying);
  c.settle();
  EXPECT_TRUE(c.node(1).caller.settled());
  EXPECT_EQ(post.value(), kBlocked);
  for (const auto& done : c.node(1).saves) done();
  c.settle();
  EXPECT_EQ(post.value(), 0);
  EXPECT_EQ(look.value(), 1);
}

TEST_F(Handover, InspectionNamesWaiterAndHolder) {
  semop(0, +1);
  const Thread& holder = semop(1, -1, SEM_UNDO);
  const Thread& waiter = semop(2, -1, SEM_UNDO);
  Listing listing;
  c.node(3).caller.inspect([&](Listing gathered) { listing = std::move(gathered); });
  c.settle();
  ASSERT_EQ(listing.objects.size(), 2);
  EXPECT_EQ(listing.objects[0].header.calls, 3);
  EXPECT_EQ(listing.objects[0].sleepers.at(0).pid, waiter.subject.pid);
  EXPECT_EQ(std::get<SetStatus>(listing.objects[0].detail).holders.at(0).pid, holder.subject.pid);
}

// Tokens and messages are neither lost nor doubled, whatever is suspected, frozen or expelled and when.
TEST(HandoverUnderFaults, ConservesTokensAndMessages) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster c(TestCluster::few_shards(1), seed);
    c.check_snapshots = seed % 10 == 0;
    const int32_t set = make(c, Kind::Set, 1);
    const int32_t queue = make(c, Kind::Queue, 0);
    c.call(0, resize_queue(queue, 6));
    std::vector<Thread*> takers, receivers, senders;
    int64_t posted = 0;
    for (int action = 0; action < 400; ++action) {
      const int node = static_cast<int>(c.random() % 3);
      auto begin = [&](int on, Request request) {
        Thread& thread = c.spawn(on);
        c.begin(thread, std::move(request));
        return &thread;
      };
      switch (c.random() % 24) {
        case 0:
        case 1:
          begin(node, Operate{set, {{0, 1, 0}}});
          ++posted;
          break;
        case 2:
          takers.push_back(begin(node, Operate{set, {{0, -1, 0}}}));
          break;
        case 3:
          if (!c.node(3).expelled) begin(3, Operate{set, {{0, -1, SEM_UNDO}}});
          break;
        case 4:
          senders.push_back(begin(node, Send{queue, 1, Bytes(std::to_string(action)), 0}));
          break;
        case 5:
          receivers.push_back(begin(node, Receive{queue, 0, 9, 0}));
          break;
        case 6:
          c.set_standing(node, c.random() % 2 == 0 ? Standing::Suspected : Standing::Trusted);
          break;
        case 7:
          c.node(node).caller.set_frozen(c.random() % 2 == 0);
          break;
        default:
          c.deliver();
      }
      if (action == 300) c.set_standing(3, Standing::Expelled);
    }
    for (int node = 0; node < 3; ++node) {
      c.set_standing(node, Standing::Trusted);
      c.node(node).caller.set_frozen(false);
    }
    c.settle();

    const int64_t taken = std::ranges::count(takers, 0, &Thread::value);
    EXPECT_EQ(taken, std::min(posted, std::ssize(takers)));
    EXPECT_EQ(c.call(0, control(Kind::Set, set, GETVAL)).value(), posted - taken);
    while (receivers.size() < senders.size()) receivers.push_back(&c.call(0, Receive{queue, 0, 9, 0}));
    std::multiset<std::string> received;
    for (const Thread* receiver : receivers) {
      if (receiver->result) received.insert(receiver->text());
    }
    EXPECT_EQ(received.size(), senders.size());
    EXPECT_EQ(std::set(received.begin(), received.end()).size(), senders.size());
  }
}

}  // namespace
}  // namespace keyspan::sysv
