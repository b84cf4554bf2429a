// A crowd of callers and one hot node, on a network with a round trip of 2 ms.

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "base/codec.h"
#include "links/test_end.h"

namespace keyspan::links {
namespace {

class AggregatorTest : public testing::Test, public TestEnd::Wire {
 protected:
  static constexpr uint32_t kHot = 1;
  static constexpr uint32_t kNodes = 100;
  static constexpr Duration kStep = 100us;

  struct Envelope {
    int64_t number = 0;
    Time sent;
    std::string text;

    KS_FIELDS(number, sent, text)
  };

  struct End : TestEnd {
    End(AggregatorTest& test, uint32_t id) : TestEnd(test, id), test(test) {}

    void on_unreachable(NodeId) override { ADD_FAILURE(); }
    void on_message(NodeId from, Bytes message) override {
      const Envelope envelope = decode<Envelope>(message).value();
      EXPECT_EQ(envelope.number, ++test.ends_.at(from).delivered);
      test.slowest_ = std::max(test.slowest_, test.now_ - envelope.sent);
    }

    AggregatorTest& test;
    int64_t sent = 0;
    int64_t delivered = 0;
  };

  AggregatorTest() {
    for (uint32_t id = 1; id <= kNodes; ++id) {
      map_.members[id] = {.address = {id}, .incarnation = id};
      ends_.try_emplace(id, *this, id);
    }
  }

  Time now() const override { return now_; }

  bool passes(uint32_t to, Topic topic, const Bytes&) override {
    if (topic == Topic::DataPackets && to != kHot) aggregators_.insert(to);
    return true;
  }

  void carry(uint32_t from, uint32_t to, std::function<void(Links&)> arrive) override {
    if (from == dead_ || to == dead_) return;
    to_hot_ += to == kHot ? 1 : 0;
    wire_.emplace_back(now_ + delay_, to, std::move(arrive));
  }

  // Starts the counts again.
  void run(Duration duration, int64_t calls_a_second) {
    to_hot_ = frames_ = 0;
    slowest_ = {};
    aggregators_.clear();
    std::poisson_distribution<int> calls(1e-9 + static_cast<double>(calls_a_second) / (1s / kStep));
    for (const Time end = now_ + duration; now_ < end; now_ += kStep) {
      for (; !wire_.empty() && std::get<0>(wire_.front()) <= now_; wire_.pop_front())
        std::get<2>(wire_.front())(ends_.at(std::get<1>(wire_.front())).links);
      for (int count = calls(random_); count > 0; --count) {
        End& caller = ends_.at(2 + random_() % (kNodes - 1));
        if (caller.id == dead_) continue;
        const std::string text(random_() % 2 == 0 ? 120 : 380, '.');
        caller.links.send(kHot, Lane::Calls, encode(Envelope{++caller.sent, now_, text}));
      }
      for (auto& [id, end] : ends_) {
        if (end.links.next_deadline() <= now_) end.links.tick();
        end.links.flush();
      }
    }
  }

  void expect_all_arrive() {
    run(1s, 0);
    for (const auto& [id, end] : ends_) EXPECT_TRUE(id == dead_ || end.sent == end.delivered) << id;
  }

  Time now_{100s};
  Duration delay_ = 1ms;
  std::map<uint32_t, End> ends_;
  std::mt19937 random_{1};
  std::deque<std::tuple<Time, uint32_t, std::function<void(Links&)>>> wire_;
  uint32_t dead_ = 0;
  int to_hot_ = 0;
  Duration slowest_{};
  std::set<uint32_t> aggregators_;
};

TEST(DataPacket, HasTheStatedOverhead) {
  constexpr uint64_t kMost = UINT64_MAX;
  const Piece piece{kMost, Bytes(std::string(Flight::kPiece, '.'))};
  const DataPacket data_packet{kMost, kMost,           Lane::Repair,  kMost, true,
                               true,  Route::Returned, {kMost, true}, piece};
  EXPECT_EQ(encode(data_packet, Format::Compact).size(), DataPacket::kOverhead + Flight::kPiece);
}

TEST(Crowding, TakesHeavyCallersForNoCrowdWhereverInAWindowTheyBegin) {
  for (const Duration idle : {10ms, 100ms, 150ms, 200ms}) {
    Crowding crowding;
    crowding.allow(true);
    std::array<Crowding::Share, 30> callers;
    const Time start(100s);
    crowding.on_data_packet(start);
    for (Time now = start + idle; now < start + 1s; now += 1ms) {
      for (uint32_t id = 1; Crowding::Share & caller : callers) {
        crowding.on_data_packet(now);
        crowding.on_calls(caller);
        crowding.on_heard(id++, caller, {}, now);
      }
      ASSERT_EQ(crowding.advice(99, {}, now).aggregator, kNoNode) << idle / 1ms;
      ASSERT_EQ(crowding.advice(30, callers.back(), now).aggregator, kNoNode) << idle / 1ms;
    }
  }
}

// Callers catch up after any stall, and then go on at the rate that they had.
TEST(Crowding, ABurstDoesNotHideACrowdForGood) {
  for (const int rate : {400, 500, 620, 750, 850}) {
    Crowding crowding;
    crowding.allow(true);
    std::array<Crowding::Share, 22> callers;
    Time now(100s);
    const auto is_crowded_after = [&](Duration time, int data_packets_a_second) {
      for (const Time end = now + time; now < end; now += Duration(1s) / data_packets_a_second) {
        for (uint32_t id = 1; Crowding::Share & caller : callers) {
          crowding.on_data_packet(now);
          crowding.on_calls(caller);
          crowding.on_heard(id++, caller, {}, now);
        }
      }
      return crowding.advice(22, callers.back(), now).aggregator != kNoNode;
    };
    EXPECT_TRUE(is_crowded_after(1s, rate)) << rate;
    EXPECT_FALSE(is_crowded_after(1s, 2000));
    EXPECT_FALSE(is_crowded_after(750ms, rate)) << "paths must not change often";
    EXPECT_TRUE(is_crowded_after(1250ms, rate)) << rate;
  }
}

TEST_F(AggregatorTest, HalvesACrowdedNodesPacketsUntilItCools) {
  run(1500ms, 16'000);
  run(1s, 16'000);
  EXPECT_LT(to_hot_, 8000);
  EXPECT_EQ(frames_, 0);
  EXPECT_EQ(aggregators_.size(), 4);
  EXPECT_LT(slowest_, 4ms);

  run(1500ms, 2000);
  run(500ms, 2000);
  EXPECT_TRUE(aggregators_.empty());
  expect_all_arrive();
}

TEST_F(AggregatorTest, IsNotUsedOnAFastNetwork) {
  delay_ = 100us;
  run(1500ms, 16'000);
  EXPECT_TRUE(aggregators_.empty());
}

TEST_F(AggregatorTest, GoesRoundOneThatDiesBeforeTheCouncilKnows) {
  run(1500ms, 16'000);
  dead_ = *aggregators_.rbegin();
  run(2s, 16'000);
  EXPECT_LT(slowest_, 1s) << "the last receipt, then the first probe";
  expect_all_arrive();
}

TEST_F(AggregatorTest, GoesRoundOneThatIsSuspected) {
  run(1500ms, 16'000);
  dead_ = *aggregators_.rbegin();
  run(250ms, 16'000);
  map_.members[dead_].suspected = true;
  run(2s, 16'000);
  EXPECT_LT(slowest_, 300ms);
  run(1s, 16'000);
  EXPECT_LT(to_hot_, 8000);
  expect_all_arrive();
}

}  // namespace
}  // namespace keyspan::links
