#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "base/codec.h"
#include "replication/router.h"
#include "replication/shard_host.h"

namespace keyspan::replication {
namespace {

constexpr Uid kUser = 7;
constexpr int64_t kMiB = 1 << 20;

// A "+" takes memory. Appends each command to a text and answers with all of it: early for a "?", and not at
// all after "quietly". Tells the keeper of each expulsion.
class Log final : public Machine {
 public:
  void apply(const Origin& from, const Bytes& command, Step& step) override {
    if (command == "+") {
      if (!step.admits(kUser)) return step.notify(from, Bytes("no room"));
      step.charge(kUser, 100 * kMiB);
    }
    text_.Append(command);
    if (command.StartsWith("quietly")) return;
    if (command == "?") return step.notify_early(from, text_);
    step.notify(from, text_);
  }
  void set_standing(const Origin&, Standing standing, Step& step) override {
    if (standing != Standing::Expelled) return;
    text_.Append("!");
    step.notify(step.keeper, text_);
  }
  void encode_state(Encoder& out) const override { out(text_); }
  void decode_state(Decoder& in) override { in(text_); }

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

    void send(NodeId to, Lane, Message message) override {
      hurries += std::holds_alternative<Hurry>(message) ? 1 : 0;
      test.wire_.push_back({id, to, encode(message)});
    }
    bool awaits(ShardId) const override { return has_waiting_thread; }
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
    bool has_waiting_thread = false;
    int hurries = 0;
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
    }
    run();
  }

  // Delivers everything but what `held_` nodes would send or get.
  void run() {
    send_copies();
    for (size_t i = 0; i < wire_.size();) {
      if (held_.contains(wire_[i].from) || held_.contains(wire_[i].to)) {
        ++i;
        continue;
      }
      step(i);
      send_copies();
    }
  }

  void send_copies() {
    for (auto& [id, peer] : peers_) {
      while (peer.host.has_copies_to_send()) peer.host.send_copies();
    }
  }

  void step(size_t index = 0) {
    const Packet packet = wire_[index];
    wire_.erase(wire_.begin() + index);
    largest_packet_ = std::max(largest_packet_, packet.bytes.size());
    Message message = *decode<Message>(packet.bytes);
    if (auto* delivery = std::get_if<Delivery>(&message))
      return peers_.at(packet.to).router.on_delivery(*delivery);
    if (auto* preview = std::get_if<Preview>(&message))
      return peers_.at(packet.to).router.on_preview(*preview);
    if (auto* receipt = std::get_if<Receipt>(&message))
      return peers_.at(packet.to).router.on_receipt(*receipt);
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

  void limit_memory(NodeId node, int64_t megabytes) {
    admission(node).budget().on_reading({.limit = megabytes * kMiB});
    admission(node).flush();
    run();
  }
  Admission& admission(NodeId node) { return peers_.at(node).host.admission(); }

  void call(const std::string& text) { peers_.at(4).router.submit(0, Bytes(text)); }

  // Returns what it has put into shard 0.
  std::string fill(int megabytes) {
    std::string all;
    for (int i = 0; i < megabytes; ++i) {
      const std::string text = "quietly" + std::string(1 << 20, static_cast<char>('A' + i));
      call(text);
      all += text;
    }
    run();
    return all;
  }

  size_t bytes_on_the_wire() const {
    size_t bytes = 0;
    for (const Packet& packet : wire_) bytes += packet.bytes.size();
    return bytes;
  }
  const Texts& heard(NodeId node = 4) { return peers_.at(node).heard; }

  struct Packet {
    NodeId from;
    NodeId to;
    Bytes bytes;
  };
  ClusterMap map_;
  std::map<NodeId, Peer> peers_;
  std::deque<Packet> wire_;
  size_t largest_packet_ = 0;
  std::set<NodeId> held_;
  std::set<Epoch> activatable_;
};

TEST_F(ReplicationTest, ACallTakesThreeHops) {
  call("a");
  for (int hop = 0; hop < 3; ++hop) step();
  EXPECT_EQ(heard(), Texts{"a"});
  EXPECT_TRUE(wire_.empty());
}

TEST_F(ReplicationTest, AHeadRefusesWhatOnlyItsTailHasNoRoomFor) {
  call("+");
  run();
  limit_memory(2, 200);
  call("+");
  run();
  limit_memory(2, 2000);
  call("+");
  run();
  EXPECT_EQ(heard(), (Texts{"+", "no room", "++"}));
  EXPECT_EQ(admission(1).budget().used(), 200 * kMiB);
  EXPECT_EQ(admission(2).budget().used(), 200 * kMiB);
}

TEST_F(ReplicationTest, AShardServesWhileItsMoveWaitsForRoomAndItsChargeMovesWithIt) {
  call("+");
  run();
  limit_memory(3, 150);
  propose(2, {1, 3}, 1);
  call("a");
  run();
  EXPECT_EQ(heard(), (Texts{"+", "+a"}));
  EXPECT_EQ(admission(3).copies_refused(), 1U);
  EXPECT_TRUE(activatable_.empty());

  limit_memory(3, 2000);
  publish();
  activate();
  EXPECT_EQ(admission(3).copies_refused(), 0U);
  EXPECT_EQ(admission(3).budget().used(), 100 * kMiB);
  EXPECT_EQ(admission(2).budget().used(), 0);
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

TEST_F(ReplicationTest, ALargeShardMovesInPiecesAndWaitsForItsSlowestTarget) {
  const std::string text = fill(40);
  largest_packet_ = 0;
  held_ = {3};
  propose(2, {4, 3}, 1);
  const auto piece = std::ranges::find_if(wire_, [](const Packet& packet) {
    return std::holds_alternative<Copy>(*decode<Message>(packet.bytes));
  });
  ASSERT_NE(piece, wire_.end());
  EXPECT_LT(bytes_on_the_wire(), 3U << 20);
  EXPECT_GT(std::get<Copy>(*decode<Message>(piece->bytes)).size, text.size());
  EXPECT_TRUE(activatable_.empty());
  held_.clear();
  run();
  EXPECT_LT(largest_packet_, 1U << 20);
  activate();
  call("z");
  run();
  EXPECT_TRUE(heard() == Texts{text + "z"});
}

TEST_F(ReplicationTest, AMoveThatIsReplacedHalfWayStartsAfresh) {
  const std::string text = fill(10);
  held_ = {4};
  propose(2, {4, 3}, 1);  // node 3 gets one window
  propose(3, {3, 2}, 1);
  held_.clear();
  run();
  EXPECT_EQ(activatable_, std::set<Epoch>{3});
  activate();
  call("z");
  run();
  EXPECT_TRUE(heard() == Texts{text + "z"});
}

TEST_F(ReplicationTest, ANewTailDeliversManyStoredResultsInSeveralMessages) {
  const std::string text = fill(1);
  for (int i = 0; i < 20; ++i) call("a");
  held_ = {2};
  run();
  largest_packet_ = 0;
  propose(2, {1, 3}, 1);
  activate();
  ASSERT_EQ(heard().size(), 20U);
  EXPECT_TRUE(heard().back() == text + std::string(20, 'a'));
  EXPECT_LT(largest_packet_, 2U << 20);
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

TEST_F(ReplicationTest, ACommandFollowsAnExpulsionThatOnlyItsSenderHasHeardOf) {
  call("a");
  run();
  map_.members[4].incarnation = kNoIncarnation;
  publish({3});
  peers_.at(3).router.submit(0, Bytes("b"));
  run();
  publish();
  EXPECT_EQ(heard(3), Texts{"a!b"});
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

TEST_F(ReplicationTest, OnlyANodeThatWaitsHurriesARepair) {
  map_.settings.object_shards = 0;
  publish();
  for (auto& [id, peer] : peers_) peer.router.submit(0, Bytes("answered"));
  peers_.at(1).router.submit_unawaited(0, Bytes("quietly"));
  run();
  held_ = {2};
  peers_.at(3).has_waiting_thread = true;
  call("unanswered");
  propose(2, {1, 3}, 1);
  peers_.at(1).router.submit_unawaited(0, Bytes("quietly"));
  EXPECT_EQ(peers_.at(1).hurries, 0);
  EXPECT_EQ(peers_.at(3).hurries, 1);
  EXPECT_EQ(peers_.at(4).hurries, 1);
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
