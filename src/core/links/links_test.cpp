#include "links/links.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "base/codec.h"
#include "links/test_end.h"

namespace keyspan::links {
namespace {

// Three nodes, whose address is their id, on a network that loses whatever crosses a cut.
class LinksTest : public testing::Test, public TestEnd::Wire {
 protected:
  struct End : TestEnd {
    using TestEnd::TestEnd;

    void on_message(NodeId, Bytes message) override { got.emplace_back(message); }
    void on_unreachable(NodeId peer) override { unreachable.insert(peer); }

    std::vector<std::string> got;
    std::set<NodeId> unreachable;
  };

  LinksTest() {
    for (uint32_t id : {1, 2, 3}) {
      map_.members[id] = {.address = {id}, .incarnation = id};
      ends_.try_emplace(id, *this, id);
    }
  }

  Time now() const override { return now_; }

  bool passes(uint32_t, Topic topic, const Bytes& datagram) override { return !drops_(topic, datagram); }

  void carry(uint32_t from, uint32_t to, std::function<void(Links&)> arrive) override {
    ++packets_;
    if (!cuts_.contains({from, to}) && random_() % 100 >= loss_percent_)
      wire_.emplace_back(to, std::move(arrive));
  }

  void send(size_t size) {
    sent_.push_back(std::to_string(sent_.size()) + std::string(size, '.'));
    ends_.at(1).links.send(2, lane_, Bytes(sent_.back()));
  }

  void run(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += step_) {
      for (auto& [to, arrive] : std::exchange(wire_, {})) {
        const bool odd = shuffles_ && random_() % 4 == 0;
        if (odd) wire_.emplace_back(to, arrive);
        if (!odd || random_() % 2 == 0) arrive(ends_.at(to).links);
      }
      for (auto& [id, end] : ends_) {
        end.links.tick();
        end.links.flush();
      }
    }
  }

  void meet() {
    send(1);
    run(1s);
    packets_ = 0;
  }

  void drop_next(Topic wanted, int count = 1) {
    drops_ = [=](Topic topic, const Bytes&) mutable { return topic == wanted && count-- > 0; };
  }

  bool all_arrived() { return ends_.at(2).got == sent_; }

  Time now_{100s};
  Lane lane_ = Lane::Calls;
  Duration step_ = 10ms;  // also how long a packet takes
  std::map<uint32_t, End> ends_;
  std::set<std::pair<uint32_t, uint32_t>> cuts_;
  unsigned loss_percent_ = 0;
  std::mt19937 random_{1};
  std::deque<std::pair<uint32_t, std::function<void(Links&)>>> wire_;
  std::vector<std::string> sent_;
  int packets_ = 0;
  std::function<bool(Topic, const Bytes&)> drops_ = [](Topic, const Bytes&) { return false; };
  bool shuffles_ = false;
};

// Only calls can go round a stuck connection by datagram.
class EitherLane : public LinksTest, public testing::WithParamInterface<Lane> {
 protected:
  EitherLane() { lane_ = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(Links, EitherLane, testing::Values(Lane::Calls, Lane::Pages));

TEST_F(LinksTest, SendsABatchAsOneDataPacketThenGoesQuiet) {
  meet();
  for (int i = 0; i < 50; ++i) send(10);
  run(2s);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(packets_, 2);
  EXPECT_EQ(frames_, 0);
  EXPECT_EQ(ends_.at(1).links.next_deadline(), kNever);
  EXPECT_EQ(ends_.at(2).links.next_deadline(), kNever);
}

TEST_F(LinksTest, ASteadyStreamCostsThreeReceiptsASecond) {
  meet();
  for (int i = 0; i < 100; ++i) {
    send(10);
    run(50ms);
  }
  EXPECT_TRUE(all_arrived());
  EXPECT_LE(packets_, 100 + 3 * 5);
}

TEST_F(LinksTest, AmongAThousandNodesRareCallsCarryEachOthersReceipts) {
  for (uint32_t id = 4; id <= 1000; ++id) map_.members[id] = {.address = {id}, .incarnation = id};
  meet();
  for (int i = 0; i < 10; ++i) {
    send(10);
    run(450ms);
    ends_.at(2).links.send(1, Lane::Calls, Bytes("call"));
    run(450ms);
  }
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(packets_, 20);
}

TEST_F(LinksTest, AmongAThousandNodesAMissingPathIsBridgedAtOnce) {
  for (uint32_t id = 4; id <= 1000; ++id) {
    map_.members[id] = {.address = {id}, .incarnation = id};
    ends_.try_emplace(id, *this, id);
  }
  step_ = 1ms;
  cuts_ = {{1, 2}, {2, 1}};
  send(10);
  run(450ms);
  EXPECT_TRUE(all_arrived());
}

TEST_F(LinksTest, ASlowPeerIsNotRelayed) {
  step_ = 120ms;
  send(10);
  run(3s);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(frames_, 0);
}

TEST_F(LinksTest, LetsAShortBurstLeaveAtOnce) {
  meet();
  step_ = 50us;
  for (int i = 0; i < 3; ++i) {
    send(10);
    run(step_);
  }
  EXPECT_EQ(packets_, 3);
}

TEST_F(LinksTest, GathersABusyStreamIntoFullDataPacketsOnASlowNetwork) {
  meet();
  drops_ = [](Topic topic, const Bytes& ping) {
    return topic == Topic::Links && decode<Ping>(ping)->kind == Ping::Kind::Question;
  };  // so that the round trip stays as it was
  step_ = 50us;
  for (int i = 0; i < 1000; ++i) {
    send(200);
    run(step_);
  }
  run(1ms);
  EXPECT_TRUE(all_arrived());
  EXPECT_LT(packets_, 180);
  EXPECT_EQ(frames_, 0);
}

TEST_F(LinksTest, AsksAgainWhenAnIntroductionIsLost) {
  drop_next(Topic::Links);
  send(10);
  run(230ms);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(frames_, 0);
}

TEST_F(LinksTest, SendsALostLastDataPacketAgainWithinTcpsTime) {
  meet();
  drop_next(Topic::DataPackets);
  send(10);
  run(200ms);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(frames_, 0);
}

TEST_F(LinksTest, MendsLossesInAFewRoundTripsOnAPathThatHasLatelyHadOne) {
  step_ = 500us;
  meet();
  drop_next(Topic::DataPackets);
  send(10);
  run(1s);
  for (const auto& [losses, round_trips] : {std::pair(1, 5), std::pair(2, 12)}) {
    drop_next(Topic::DataPackets, losses);
    send(10);
    run(round_trips * 2 * step_);
    EXPECT_TRUE(all_arrived()) << losses;
    run(1s);
  }

  run(10s);
  packets_ = 0;
  send(10);
  run(1s);
  EXPECT_EQ(packets_, 2) << "the path is trusted again";
}

TEST_F(LinksTest, APeerThatIsOnlySlowGetsNoTailProbes) {
  step_ = 500us;
  meet();
  step_ = 150ms;
  for (int i = 0; i < 20; ++i) {
    send(10);
    run(600ms);
  }
  EXPECT_TRUE(all_arrived());
  EXPECT_GT(ends_.at(1).links.data_packets_resent(), 0U);
  EXPECT_EQ(ends_.at(1).links.tail_probes(), 0U);
}

TEST(Losses, ThreeLossyPathsCondemnAllAndProbesAreRationed) {
  Losses losses;
  const Time now{100s};
  for (const NodeId peer : {1, 2, 3}) {
    EXPECT_FALSE(losses.is_lossy(9, now));
    losses.note(peer, now);
  }
  EXPECT_TRUE(losses.is_lossy(9, now));
  int probes = 0;
  for (int i = 0; i < 100'000; ++i) probes += losses.take_probe(now + i * 10us) ? 1 : 0;
  EXPECT_NEAR(probes, 2100, 2);
}

TEST_F(LinksTest, FillsAGapInOneRoundTrip) {
  meet();
  drop_next(Topic::DataPackets, 2);
  send(3 * Flight::kPiece);
  run(40ms);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(frames_, 0);
}

TEST_F(LinksTest, FillsAGapThatFramesFollow) {
  meet();
  drop_next(Topic::DataPackets);
  send(10);
  run(10ms);
  send(100'000);
  run(40ms);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(frames_, 1);
}

TEST_F(LinksTest, WhatFollowsAFrameArrivesThoughNoDatagramDoes) {
  meet();
  drops_ = [](Topic, const Bytes&) { return true; };
  for (const size_t size : {6000, 1, 1}) {
    send(size);
    run(20ms);
  }
  run(500ms);
  EXPECT_TRUE(all_arrived());
}

TEST_F(LinksTest, MovesToTheConnectionWhileManyDataPacketsAreLost) {
  meet();
  int data_packets = 0;
  drops_ = [&](Topic topic, const Bytes&) { return topic == Topic::DataPackets && ++data_packets % 3 == 0; };
  for (int i = 0; i < 500; ++i) {
    send(10);
    run(10ms);
  }
  EXPECT_GT(frames_, 250);
  drop_next(Topic::DataPackets, 0);
  run(2s);
  frames_ = 0;
  send(10);
  run(20ms);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(frames_, 0);
}

TEST_F(LinksTest, OpensTheConnectionBeforeLossesMoveAStreamToIt) {
  meet();
  drops_frame_ = [](uint32_t, uint32_t, const Bytes& frame) {
    EXPECT_TRUE(decode<Frame>(frame)->piece.bytes.empty());
    return true;  // as if the handshakes took for ever
  };
  for (int losses = 1; losses <= 3; ++losses) {
    EXPECT_EQ(frames_, 0) << "a rare loss is worth no handshake";
    drop_next(Topic::DataPackets);
    send(2 * Flight::kPiece);
    run(40ms);
    EXPECT_TRUE(all_arrived());
  }
  EXPECT_EQ(frames_, 1);
}

TEST_F(LinksTest, SendsNoMoreThanAWindowOfDataPacketsToASilentPeer) {
  meet();
  cuts_ = {{2, 1}, {2, 3}};
  size_t bytes = 0;
  drops_ = [&](Topic topic, const Bytes& datagram) {
    if (topic == Topic::DataPackets) bytes += datagram.size();
    return false;
  };
  for (int i = 0; i < 100; ++i) {
    send(4000);
    run(10ms);
  }
  EXPECT_LT(bytes, Flight::kWindow + 2 * Flight::kBurst);
}

TEST_F(LinksTest, GivesUpDataPacketsOnAPathThatPassesOnlySmallDatagrams) {
  drops_ = [](Topic, const Bytes& datagram) { return datagram.size() > 1000; };
  send(1200);
  run(2500ms);
  EXPECT_TRUE(all_arrived());
  send(1200);
  run(20ms);
  EXPECT_TRUE(all_arrived());
}

TEST_F(LinksTest, TriesSuchAPathWithPaddingAndNeverWithACall) {
  drops_ = [](Topic, const Bytes& datagram) { return datagram.size() > 1000; };
  send(1200);
  run(2500ms);
  const auto call_for = [&](Duration time) {
    for (const Time end = now_ + time; now_ < end; run(1s)) {
      send(1200);
      run(20ms);
      ASSERT_TRUE(all_arrived());
    }
  };
  call_for(200s);
  drops_ = [](Topic, const Bytes& datagram) { return datagram.size() == kMaxDataPacket; };
  call_for(70s);
  frames_ = 0;
  call_for(1s);
  EXPECT_EQ(frames_, 1) << "the largest data packets still do not pass";
  drop_next(Topic::DataPackets, 0);
  call_for(70s);
  frames_ = 0;
  call_for(5s);
  EXPECT_EQ(frames_, 0);
}

TEST_F(LinksTest, DeliversOnceAndInOrderThroughRepeatsAndReordering) {
  shuffles_ = true;
  for (int i = 0; i < 2000; ++i) {
    send(random_() % (random_() % 10 == 0 ? 20'000 : 2000));
    if (random_() % 2 == 0) run(10ms);
  }
  run(200ms);
  EXPECT_TRUE(all_arrived());
}

TEST_F(LinksTest, CarriesAMessageLargerThanTheWindow) {
  send(3 * OutStream::kWindow);
  send(1);
  run(200ms);
  EXPECT_TRUE(all_arrived());
}

TEST_F(LinksTest, DeliversOnceAndInOrderThroughLoss) {
  loss_percent_ = 10;
  for (int i = 0; i < 300; ++i) {
    send(random_() % 10 == 0 ? random_() % 600'000 : random_() % 100);
    run(30ms);
  }
  loss_percent_ = 0;
  run(20s);
  EXPECT_TRUE(all_arrived());
}

TEST_F(LinksTest, RelaysAroundACutInEitherDirection) {
  for (auto cut : {std::pair{1, 2}, std::pair{2, 1}}) {
    cuts_ = {cut};
    send(2 * OutStream::kWindow);
    run(8s);
    EXPECT_TRUE(all_arrived());
    cuts_.clear();
    run(3s);
    EXPECT_EQ(ends_.at(1).links.next_deadline(), kNever) << "back on the direct path";
  }
  EXPECT_TRUE(ends_.at(1).unreachable.empty());
}

TEST_F(LinksTest, ReportsATrustedPeerThatNoPathReachesAndResumesAfterTheHeal) {
  cuts_ = {{1, 2}, {3, 2}};
  send(10);
  run(5s);
  EXPECT_TRUE(ends_.at(1).unreachable.empty());
  run(25s);
  EXPECT_EQ(ends_.at(1).unreachable, std::set<NodeId>{2});
  cuts_.clear();
  run(200ms);
  EXPECT_TRUE(all_arrived());
}

TEST_P(EitherLane, KeepsItsRelayWhileTheDirectPathDropsLargePackets) {
  drops_frame_ = [](uint32_t from, uint32_t to, const Bytes& frame) {
    return from + to == 3 && frame.size() > 9000;
  };
  send(100'000);
  run(10s);
  ASSERT_TRUE(all_arrived());
  for (int second = 0; second < 30; ++second) {
    send(100'000);
    run(1s);
    ASSERT_TRUE(all_arrived()) << second;
  }
  drops_frame_ = [](uint32_t, uint32_t, const Bytes&) { return false; };
  run(5s);
  EXPECT_EQ(ends_.at(1).links.next_deadline(), kNever) << "back on the direct path";
}

TEST_P(EitherLane, ASlowPathWithBlockedConnectionsIsRelayedBeforeItIsReported) {
  step_ = 250ms;
  drops_frame_ = [](uint32_t from, uint32_t to, const Bytes&) { return from + to == 3; };
  send(100'000);
  run(30s);
  EXPECT_TRUE(all_arrived());
  EXPECT_TRUE(ends_.at(1).unreachable.empty());

  drops_frame_ = [](uint32_t, uint32_t, const Bytes&) { return true; };
  send(100'000);
  run(30s);
  EXPECT_EQ(ends_.at(1).unreachable, std::set<NodeId>{2});
}

TEST_P(EitherLane, LateAnswersDoNotEndTheRelayingOfASlowPath) {
  step_ = 250ms;
  drops_frame_ = [](uint32_t from, uint32_t to, const Bytes&) { return from + to == 3; };
  send(100'000);
  run(30s);
  for (int turn = 0; turn < 10; ++turn) {
    send(100'000);
    run(1s);
    ASSERT_TRUE(all_arrived()) << turn;
    run(turn * 500ms);
  }
}

// The direct path loses its connections, and this many milliseconds later its datagrams.
class WorseningPath : public LinksTest, public testing::WithParamInterface<int> {
 protected:
  WorseningPath() {
    drops_frame_ = [this](uint32_t from, uint32_t to, const Bytes&) {
      return from + to == 3 || relay_stalls_;
    };
    send(100'000);
    run(GetParam() * 1ms);
    cuts_ = {{1, 2}, {2, 1}};
    run(30s);
  }

  bool relay_stalls_ = false;
};
INSTANTIATE_TEST_SUITE_P(Links, WorseningPath, testing::Values(300, 650, 2000, 3700, 6000));

TEST_P(WorseningPath, IsRelayedAndNotReported) {
  EXPECT_TRUE(all_arrived());
  EXPECT_TRUE(ends_.at(1).unreachable.empty());
}

TEST_P(WorseningPath, GetsNoCallsWhenItsRelayStalls) {
  int data_packets = 0;
  drops_ = [&](Topic topic, const Bytes& datagram) {
    if (topic == Topic::DataPackets)
      data_packets += decode<Bundle>(datagram, Format::Compact)->front().lane == Lane::Calls ? 1 : 0;
    return false;
  };
  relay_stalls_ = true;
  send(100'000);
  run(1s);
  relay_stalls_ = false;
  run(1500ms);
  EXPECT_TRUE(all_arrived());
  run(30s);
  EXPECT_EQ(data_packets, 0);
  EXPECT_TRUE(ends_.at(1).unreachable.empty());
}

TEST_F(LinksTest, CallsOfAnySizeNeedNoConnection) {
  drops_frame_ = [](uint32_t, uint32_t, const Bytes&) { return true; };
  for (const size_t size : {100'000, 10}) send(size);
  run(2s);
  ASSERT_TRUE(all_arrived());
  for (const size_t size : {6000, 10}) send(size);
  run(100ms);
  EXPECT_TRUE(all_arrived()) << "only the first waits to be found stuck";
}

TEST_F(LinksTest, CallsOfAnySizeCrossALinkThatTakesOnlySmallPackets) {
  drops_frame_ = [](uint32_t, uint32_t, const Bytes&) { return true; };
  drops_ = [](Topic, const Bytes& datagram) { return datagram.size() > 500; };
  for (const size_t size : {1200, 10}) send(size);
  run(3s);
  ASSERT_TRUE(all_arrived());
  loss_percent_ = 5;
  for (const size_t size : {60'000, 10}) send(size);
  run(2s);
  EXPECT_TRUE(all_arrived());
  run(10s);
  EXPECT_EQ(ends_.at(1).unreachable, std::set<NodeId>{2});
}

TEST_F(LinksTest, CallsReturnToAStalledConnectionIfNoDataPacketPasses) {
  drops_ = [](Topic topic, const Bytes&) { return topic == Topic::DataPackets; };
  send(10);
  run(3s);
  const Time stall_ends = now_ + 300ms;
  drops_frame_ = [&](uint32_t, uint32_t, const Bytes&) { return now_ < stall_ends; };
  for (int i = 0; i < 30; ++i) {
    send(10);
    run(50ms);
  }
  EXPECT_TRUE(all_arrived());
}

TEST_F(LinksTest, CallsNeedNoConnectionThoughManyPeersAreStalled) {
  drops_frame_ = [](uint32_t, uint32_t, const Bytes&) { return true; };
  for (uint32_t id = 3; id <= 16; ++id) {
    map_.members[id] = {.address = {id}, .incarnation = id};
    ends_.try_emplace(id, *this, id);
    ends_.at(1).links.send(id, Lane::Bulk, Bytes(std::string(100'000, '.')));
  }
  run(1s);
  for (const NodeId id : {2, 3}) ends_.at(1).links.send(id, Lane::Calls, Bytes(std::string(6000, '.')));
  map_.members[3].suspected = true;
  run(1s);
  EXPECT_EQ(ends_.at(3).got.size(), 1U) << "its lease is running out";
  EXPECT_TRUE(ends_.at(2).got.empty()) << "its connection may only be slow";
  run(5s);
  EXPECT_EQ(ends_.at(2).got.size(), 1U);
}

TEST_F(LinksTest, ReportsPeersThatNoConnectionReachesThoughSmallCallsDo) {
  std::set<NodeId> peers;
  for (uint32_t id = 2; id <= 16; ++id) {
    map_.members[id] = {.address = {id}, .incarnation = id};
    ends_.try_emplace(id, *this, id);
    peers.insert(id);
  }
  const auto call_all_for = [&](Duration time) {
    for (const Time end = now_ + time; now_ < end; run(200ms)) {
      for (const NodeId peer : peers) ends_.at(1).links.send(peer, Lane::Calls, Bytes("call"));
    }
  };
  call_all_for(1s);
  drops_frame_ = [](uint32_t from, uint32_t to, const Bytes&) { return from == 1 || to == 1; };
  for (const NodeId peer : peers) ends_.at(1).links.send(peer, Lane::Bulk, Bytes(std::string(100'000, '.')));
  call_all_for(20s);
  EXPECT_EQ(ends_.at(1).unreachable, peers);
}

// Node 1 gets 100 KB through in each 2 s, which is how long a link waits before it drops the connection.
TEST_P(EitherLane, ASlowConnectionIsNotTakenForABlockedOne) {
  meet();
  size_t room = 0;
  drops_frame_ = [&](uint32_t from, uint32_t, const Bytes& frame) {
    if (from != 1) return false;
    const bool too_late = frame.size() > room;
    room = too_late ? 0 : room - frame.size();
    return too_late;
  };
  send(1'000'000);
  for (int turn = 0; turn < 30; ++turn) {
    room = 100'000;
    run(2s);
  }
  EXPECT_TRUE(all_arrived());
  EXPECT_TRUE(ends_.at(1).unreachable.empty());
}

TEST_F(LinksTest, ReportsAnUnsuspectedPeerThatHasNoIncarnation) {
  map_.members[2].incarnation = kNoIncarnation;
  cuts_ = {{1, 2}, {3, 2}};
  send(10);
  run(30s);
  EXPECT_EQ(ends_.at(1).unreachable, std::set<NodeId>{2});
}

TEST_F(LinksTest, BoundsItsPingsWhenEveryPeerIsSilent) {
  for (uint32_t id = 4; id < 1000; ++id) {
    map_.members[id] = {.address = {id}, .incarnation = id};
    cuts_.emplace(1, id);
    ends_.at(1).links.send(id, Lane::Calls, Bytes("call"));
  }
  cuts_.insert({{1, 2}, {1, 3}});
  run(1s);
  packets_ = 0;
  run(5s);
  EXPECT_GE(packets_, 4 * 996);
  EXPECT_LT(packets_, 5 * 1100);
}

TEST_F(LinksTest, ForgetsAPeerThatLeftTheMap) {
  cuts_ = {{1, 2}};
  send(10);
  run(100ms);
  map_.members.erase(2);
  ends_.at(1).links.on_map({.members = {2}});
  send(10);
  run(200ms);
  EXPECT_EQ(ends_.at(1).links.next_deadline(), kNever);
}

}  // namespace
}  // namespace keyspan::links
