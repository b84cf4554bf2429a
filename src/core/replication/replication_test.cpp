#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "base/codec.h"
#include "replication/router.h"
#include "replication/shard_host.h"

namespace keyspan::replication {
namespace {

// Appends each command to a text and answers with all of it, early for a "?". Tells the keeper of each
// expulsion.
class Log final : public Machine {
 public:
  void apply(const Origin& from, const Bytes& command, Step& step) override {
    text_.Append(command);
    if (command == "?") return step.notify_early(from, text_);
    step.notify(from, text_);
  }
  void set_standing(const Origin&, Standing standing, Step& step) override {
    if (standing != Standing::Expelled) return;
    text_.Append("!");
    step.notify(step.keeper, text_);
  }
  Bytes snapshot() const override { return text_; }
  void restore(const Bytes& snapshot) override { text_ = snapshot; }

 private:
  Bytes text_;
};

using Texts = std::vector<std::string>;

// Shard 0 is on the chain 1, 2, and shard 1 on 3, 2. Node 4 calls. The test plays the council.
class ReplicationTest : public testing::Test, Clock {
 protected:
  struct Peer : Post, ShardClient {
    Peer(ReplicationTest& test, NodeId id)
        : test(test),
          id(id),
          host(
              id, map, test, *this, [](const Birth&) { return std::make_unique<Log>(); },
              [&test](ShardId, Epoch epoch) { test.activatable_.insert(epoch); }),
          router(map, test, *this) {}

    void send(NodeId to, Lane, Message message) override { test.wire_.push_back({id, to, encode(message)}); }
    void on_notice(ShardId, const Bytes& notice) override { heard.emplace_back(notice); }
    void on_preview(ShardId, const Bytes& notice) override {
      heard.push_back("preview " + std::string(notice));
    }
    void on_shard_lost(ShardId) override { heard.emplace_back("lost"); }

    ReplicationTest& test;
    NodeId id;
    ClusterMap map;
    ShardHost host;
    Router router;
    Texts heard;
  };

  ReplicationTest() {
    map_.last_incarnation = 4;
    map_.shards = {{.epoch = 1, .chain = {1, 2}, .birth = 1}, {.epoch = 1, .chain = {3, 2}, .birth = 1}};
    for (Incarnation id = 1; id <= 4; ++id) {
      map_.members[id].incarnation = id;
      peers_.try_emplace(id, *this, id);
    }
    publish();
    for (auto& [id, peer] : peers_) peer.router.begin({static_cast<Incarnation>(id), id}, peer, peer);
  }

  Time now() const override { return {}; }
  WallTime wall() const override { return {}; }

  void publish(const std::set<NodeId>& to = {1, 2, 3, 4}) {
    ++map_.version;
    for (NodeId id : to) {
      Peer& peer = peers_.at(id);
      peer.map = map_;
      peer.host.on_map({{0, 1}, {1, 2, 3, 4}});
      peer.router.on_map({{0, 1}, {1, 2, 3, 4}});
      peer.host.send_copies();
    }
    run();
  }

  // Delivers everything but what `held_` nodes would send or get.
  void run() {
    for (size_t i = 0; i < wire_.size();) {
      if (held_.contains(wire_[i].from) || held_.contains(wire_[i].to)) {
        ++i;
        continue;
      }
      step(i);
    }
  }

  void step(size_t index = 0) {
    const Packet packet = wire_[index];
    wire_.erase(wire_.begin() + index);
    Message message = *decode<Message>(packet.bytes);
    if (auto* delivery = std::get_if<Delivery>(&message))
      return peers_.at(packet.to).router.on_delivery(*delivery);
    if (auto* preview = std::get_if<Preview>(&message))
      return peers_.at(packet.to).router.on_preview(*preview);
    peers_.at(packet.to).host.on_message(packet.from, message);
  }

  void propose(Epoch epoch, Chain chain, NodeId source) {
    map_.shards[0].move = Move{epoch, std::move(chain), source};
    publish();
  }

  void activate(const std::set<NodeId>& tell = {1, 2, 3, 4}) {
    Placement& placement = map_.shards[0];
    ASSERT_TRUE(activatable_.contains(placement.move->epoch));
    placement = {placement.move->epoch, placement.move->chain, std::nullopt, placement.birth};
    publish(tell);
  }

  void call(const char* text) { peers_.at(4).router.submit(0, Bytes(text)); }
  const Texts& heard(NodeId node = 4) { return peers_.at(node).heard; }

  struct Packet {
    NodeId from;
    NodeId to;
    Bytes bytes;
  };
  ClusterMap map_;
  std::map<NodeId, Peer> peers_;
  std::deque<Packet> wire_;
  std::set<NodeId> held_;
  std::set<Epoch> activatable_;
};

TEST_F(ReplicationTest, ACallTakesThreeHops) {
  call("a");
  for (int hop = 0; hop < 3; ++hop) step();
  EXPECT_EQ(heard(), Texts{"a"});
  EXPECT_TRUE(wire_.empty());
}

TEST_F(ReplicationTest, APreviewSkipsTheTailAndItsNoticeRidesOnTheNext) {
  held_ = {2};
  call("?");
  run();
  EXPECT_EQ(heard(), Texts{"preview ?"});
  held_.clear();
  run();
  EXPECT_EQ(heard(), Texts{"preview ?"});
  call("a");
  run();
  EXPECT_EQ(heard(), (Texts{"preview ?", "?", "?a"}));
}

TEST_F(ReplicationTest, ANewTailMakesUpForAPreviewThatDiedWithTheHead) {
  call("?");
  step();
  step(1);  // the Forward
  held_ = {1};
  propose(2, {2, 3}, 2);
  activate();
  EXPECT_EQ(heard(), Texts{"?"});
}

TEST_F(ReplicationTest, NothingIsConfirmedOnOneCopy) {
  held_ = {2};
  call("a");
  run();
  propose(2, {1, 3}, 1);
  EXPECT_EQ(heard(), Texts{});
  activate();
  EXPECT_EQ(heard(), Texts{"a"});
}

TEST_F(ReplicationTest, ARetryAfterTheTailsAnswerWasLostGetsTheStoredResult) {
  call("a");
  step();
  step();
  held_ = {2};
  propose(2, {1, 3}, 1);
  activate();
  call("b");
  held_.clear();
  run();
  EXPECT_EQ(heard(), (Texts{"a", "ab"}));
}

TEST_F(ReplicationTest, AStepThatOnlyADeposedHeadTookNeverCounts) {
  peers_.at(3).router.submit(0, Bytes("x"));
  step();
  held_ = {1};
  call("a");
  propose(2, {2, 3}, 2);
  activate({2, 4});
  held_.clear();
  run();
  publish();
  EXPECT_EQ(heard(4), Texts{"a"});
  EXPECT_EQ(heard(3), Texts{"ax"});
}

TEST_F(ReplicationTest, AMoveWhoseSourceFailsIsFinishedByTheOtherMember) {
  call("a");
  run();
  held_ = {3};
  propose(2, {1, 3}, 1);
  held_ = {1};
  propose(3, {3, 2}, 2);
  activate();
  held_.clear();
  call("b");
  run();
  EXPECT_EQ(heard(), (Texts{"a", "ab"}));
}

TEST_F(ReplicationTest, AnExpulsionIsOneStepAcrossAFailoverAndRefusesTheOriginAfterwards) {
  call("a");
  run();
  map_.members[4].incarnation = kNoIncarnation;
  publish();
  propose(2, {2, 3}, 2);
  activate();
  call("b");
  peers_.at(3).router.submit(0, Bytes("c"));
  run();
  EXPECT_EQ(heard(1), Texts{"a!"});
  EXPECT_EQ(heard(3), Texts{"a!c"});
  EXPECT_EQ(heard(4), Texts{"a"});
}

TEST_F(ReplicationTest, WhoeverHasSeenAnExpulsionCannotSeeTheExpelledActAfterwards) {
  call("a");
  run();
  peers_.at(4).router.submit(1, Bytes("late"));
  const Packet late = wire_.back();
  wire_.pop_back();
  map_.members[4].incarnation = kNoIncarnation;
  publish({1});  // shard 0's head; its step tells node 1, the keeper
  peers_.at(1).router.submit(1, Bytes("x"));
  run();
  wire_.push_back(late);
  run();
  peers_.at(1).router.submit(1, Bytes("y"));
  publish();
  EXPECT_EQ(heard(1), (Texts{"a!", "late!x", "late!xy"}));
}

TEST_F(ReplicationTest, ALostShardIsReportedUntilItIsBornAgain) {
  call("a");
  run();
  map_.shards[0] = {.epoch = 1, .birth = 1, .lost = true};
  publish();
  call("b");
  peers_.at(4).router.tick();
  map_.shards[0] = {.epoch = 2, .chain = {3, 1}, .birth = 2};
  publish();
  call("c");
  run();
  EXPECT_EQ(heard(), (Texts{"a", "lost", "lost", "c"}));
}

TEST(CopyQueue, CopiesObjectsThenAwaitedPagesThenTheRestAWindowAtATime) {
  CopyQueue queue;
  for (ShardId shard : {10, 11, 12}) queue.add(shard, 2, true);
  queue.add(1, 2, false);
  queue.hurry(12, 2);
  EXPECT_EQ(queue.next(), 1);
  queue.started(1, 100, {7});
  EXPECT_EQ(queue.next(), 12);
  queue.started(12, 8 << 20, {7});
  EXPECT_EQ(queue.next(), std::nullopt);
  EXPECT_FALSE(queue.copied(12, 1, 7));
  EXPECT_TRUE(queue.copied(12, 2, 7));
  EXPECT_EQ(queue.next(), 10);
}

}  // namespace
}  // namespace keyspan::replication
