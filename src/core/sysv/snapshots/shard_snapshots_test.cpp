// What an object shard's copy holds, whatever happens after its instant.

#include "base/codec.h"
#include "sysv/rules.h"
#include "sysv/testing/test_spaces.h"

namespace keyspan::sysv {
namespace {

class Snapshots : public Spaces {
 protected:
  template <class Order>
  Bytes order(const Order& command, ShardId shard) {
    Bytes data;
    c.node(2).caller.ask(command, shard,
                         [&](const std::vector<Done>& answers) { data = answers.at(0).data; });
    c.settle();
    return data;
  }

  CopyStatus step(Copy::Step step, ShardId shard) {
    return decode<CopyStatus>(order(Copy{0, 1, step}, shard)).value();
  }
};

TEST_F(Snapshots, MessagesStayInTheCopyThroughReceivesSendsAndARemoval) {
  constexpr int64_t kCount = 20;
  constexpr size_t kSize = 100'000;
  ASSERT_EQ(
      ask(0,
          {.verb = Verb::Set, .name = "default", .overrides = {{"msgmax", kSize}, {"msgmnb", 100 * kSize}}}),
      0);
  const int32_t queue = make({}, Kind::Queue);
  const ShardId home = shard_of_id(c.settings, queue);
  const auto send = [&](int64_t type) -> Thread& {
    return call({}, Send{queue, type, Bytes(std::string(kSize, 'x'))});
  };
  for (int64_t type = 1; type <= kCount; ++type) send(type);

  step(Copy::Step::Hold, home);
  const Thread& held = send(99);
  EXPECT_FALSE(held.value());
  const uint64_t pieces = step(Copy::Step::Take, home).pieces;
  EXPECT_EQ(held.value(), 0);
  ASSERT_EQ(pieces, 5);

  int64_t last = 0;
  for (uint64_t piece = 0; piece < pieces; ++piece) {
    const auto records = decode<std::vector<snapshot::Record>>(order(ReadCopy{0, 1, piece}, home)).value();
    if (const auto* batch = std::get_if<snapshot::Messages>(&records.at(0))) {
      for (const auto& [type, text] : batch->messages) EXPECT_EQ(type, ++last);
    }
    for (const int64_t type : {int64_t{0}, int64_t{99}, last + 2, kCount})
      call({}, Receive{queue, type, kSize, IPC_NOWAIT});
    if (piece == 2) call({}, control(Kind::Queue, queue, IPC_RMID));
  }
  EXPECT_EQ(last, kCount);
  step(Copy::Step::End, home);
  EXPECT_TRUE(order(ReadCopy{0, 1, 0}, home).empty());
}

TEST_F(Snapshots, AHoldEndsWhenItsNodeIsSuspectedAndSaysSo) {
  const int32_t queue = make({}, Kind::Queue);
  const ShardId home = shard_of_id(c.settings, queue);
  step(Copy::Step::Hold, home);
  const Thread& sender = call({}, Send{queue, 1});
  Thread& receiver = call({}, Receive{queue, 2});
  c.interrupt(receiver, EINTR);
  c.settle();
  c.set_standing(2, Standing::Suspected);
  c.set_standing(2, Standing::Trusted);
  c.settle();
  EXPECT_EQ(sender.value(), 0);
  EXPECT_EQ(receiver.value(), -EINTR);
  EXPECT_FALSE(step(Copy::Step::Take, home).was_held);
}

TEST_F(Snapshots, AnUndoWakesNobodyUntilTheHoldEnds) {
  for (const bool by_expulsion : {false, true}) {
    const int32_t set = make({}, Kind::Set);
    const ShardId home = shard_of_id(c.settings, set);
    Thread& holder = call({}, Operate{set, {{0, 1, SEM_UNDO}}}, 3);
    const Thread& sleeper = call({}, Operate{set, {{0, 0, 0}, {0, 5, 0}}});
    step(Copy::Step::Hold, home);
    EXPECT_TRUE(step(Copy::Step::Keep, home).was_held);
    by_expulsion ? c.set_standing(3, Standing::Expelled) : c.exit(holder);
    c.settle();
    EXPECT_FALSE(sleeper.value());
    step(Copy::Step::End, home);
    EXPECT_EQ(sleeper.value(), 0);
  }
}

TEST_F(Snapshots, AnEndThatServesACountedSleeperStaysUnseenDuringAHold) {
  const int32_t set = make({}, Kind::Set);
  const ShardId home = shard_of_id(c.settings, set);
  Thread& holder = call({}, Operate{set, {{0, 1, SEM_UNDO}}}, 3);
  const Thread& sleeper = call({}, Operate{set, {{0, 0, 0}, {0, 5, 0}}});
  ASSERT_EQ(value({}, control(Kind::Set, set, GETZCNT)), 1);
  step(Copy::Step::Hold, home);
  bool is_seen = false;
  c.kill(holder, [&] { is_seen = true; });
  c.settle();
  EXPECT_FALSE(is_seen);
  step(Copy::Step::Take, home);
  EXPECT_TRUE(is_seen);
  EXPECT_EQ(sleeper.value(), 0);
}

TEST_F(Snapshots, AHoldIsAnsweredOnlyWhenWokenCallsHaveEnded) {
  for (const bool sends : {false, true}) {
    const int32_t queue = make({}, Kind::Queue);
    const ShardId home = shard_of_id(c.settings, queue);
    const Request send = Send{queue, 1, Bytes("x")}, receive = Receive{queue, 0, 1};
    call({}, resize_queue(queue, 1));
    if (sends) call({}, send);
    const Thread& woken = call({}, sends ? send : receive, 3);
    c.node(3).silent = true;
    call({}, sends ? receive : send);
    bool is_held = false;
    c.node(2).caller.ask(Copy{0, 1, Copy::Step::Hold}, home, [&](const auto&) { is_held = true; });
    c.settle();
    EXPECT_FALSE(is_held);
    c.node(3).silent = false;
    c.settle();
    EXPECT_TRUE(is_held && woken.value());
    step(Copy::Step::End, home);
  }
}

TEST_F(Snapshots, NoCallCanTellThatASleeperIsBarredFromLocks) {
  const int32_t set = make({}, Kind::Set);
  step(Copy::Step::BarLocks, shard_of_id(c.settings, set));
  const Operate take{set, {{0, -1, SEM_UNDO}}};
  const Thread& served = call({}, take);
  call({}, Operate{set, {{0, 1, 0}}});
  EXPECT_EQ(served.value(), 0);
  Thread& signalled = call({}, take);
  c.interrupt(signalled, EINTR);
  c.settle();
  EXPECT_EQ(signalled.value(), -EINTR);
  call({}, take);
  const Thread& counter = call({}, control(Kind::Set, set, GETNCNT));
  step(Copy::Step::End, shard_of_id(c.settings, set));
  EXPECT_EQ(counter.value(), 1);
}

TEST_F(Snapshots, AMonitorLetsNobodyPastTheBarOnLocks) {
  const int32_t set = sysv::make(c, Kind::Set, 2);
  const ShardId home = shard_of_id(c.settings, set);
  call({}, Operate{set, {{0, 1, 0}}});
  step(Copy::Step::BarLocks, home);
  const Thread& barred = call({}, Operate{set, {{0, -1, SEM_UNDO}}});
  for (const int command : {GETVAL, SETVAL, GETNCNT})
    EXPECT_EQ(value({}, control(Kind::Set, set, command, 1)), 0);
  const Thread& reader = call({}, control(Kind::Set, set, GETVAL));
  for (const int command : {GETALL, IPC_STAT}) call({}, control(Kind::Set, set, command));
  step(Copy::Step::BarLocks, home);
  EXPECT_FALSE(barred.value());
  step(Copy::Step::End, home);
  EXPECT_EQ(reader.value(), 0);
}

TEST_F(Snapshots, AFrozenDirectoryChangesOnlyAfterAThawOrAnExpulsion) {
  for (const bool by_expulsion : {false, true}) {
    ask(0, {Verb::Create, "old"});
    ASSERT_EQ(call({}, SpaceCall{Verb::Freeze}, 3).value(), 0);
    std::vector<const Thread*> changes;
    for (const SpaceCall& change : {SpaceCall{Verb::Enter, by_expulsion ? "new" : "newer"},
                                    {Verb::Allow, "old"},
                                    {Verb::Remove, "old"},
                                    {.verb = Verb::Set, .name = "default", .overrides = {{"msgmax", 9}}},
                                    {.verb = Verb::SetCaps, .overrides = {{"msgmax", 9}}}}) {
      EXPECT_FALSE(changes.emplace_back(&call({}, change))->value());
    }
    EXPECT_EQ(ask(0, {Verb::Describe, "old"}), 0);
    by_expulsion ? c.set_standing(3, Standing::Expelled)
                 : static_cast<void>(call({}, SpaceCall{Verb::Thaw}, 3));
    c.settle();
    for (const Thread* change : changes) EXPECT_GE(change->value(), 0);
  }
}

TEST_F(Snapshots, ARestoredIdThatEqualsATakenSlotHidesNoObjectFromIpcs) {
  const Credentials job = enter("job");
  const int32_t other = make(job, Kind::Queue);
  const auto id = static_cast<int32_t>(slot_of(other));
  ASSERT_NE(id, other);
  ASSERT_EQ(ask(0, {Verb::Restore, "default"}), 0);
  order(Adopt{.record = snapshot::Queue{{.id = id, .mode = 0666}}}, shard_of_id(c.settings, id));
  ASSERT_EQ(ask(0, {Verb::Commit}), 1);
  for (const auto& [who, own] : {std::pair(job, other), {Credentials(), id}})
    EXPECT_EQ(
        value(who, control(Kind::Queue, static_cast<int32_t>(value(who, control(Kind::Queue, 0, MSG_INFO))),
                           MSG_STAT)),
        own);
}

TEST_F(Snapshots, SavedMemosReplaceLaterOnesOnlyAtTheCommit) {
  const ShardId home = shard_of_id(c.settings, target_of(Memo{7}).id);
  value({}, Memo{7, 1});
  for (const Verb end : {Verb::Abort, Verb::Commit}) {
    ASSERT_EQ(ask(0, {Verb::Restore, "default"}), 0);
    order(Adopt{.record = snapshot::Memo{7, 2}}, home);
    const Thread& asker = call({}, Memo{7});
    ASSERT_EQ(ask(0, {end}), 1);
    EXPECT_EQ(asker.value(), (end == Verb::Commit ? 2 : 1) | Memo::kFixed);
  }
}

}  // namespace
}  // namespace keyspan::sysv
