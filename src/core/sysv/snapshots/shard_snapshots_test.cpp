// What an object shard's copy holds, whatever happens after its instant.

#include "base/codec.h"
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

}  // namespace
}  // namespace keyspan::sysv
