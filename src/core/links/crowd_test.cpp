// One node and many peers, on a network with a round trip of 2 ms.

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/codec.h"
#include "links/test_end.h"

namespace keyspan::links {
namespace {

class CrowdTest : public testing::Test, public TestEnd::Wire {
 protected:
  static constexpr uint32_t kHome = 1;

  struct End : TestEnd {
    using TestEnd::TestEnd;

    void on_unreachable(NodeId) override {}
    void on_message(NodeId, Bytes message) override {
      EXPECT_EQ((decode<std::pair<int, std::string>>(message).value().first), ++received);
    }

    int received = 0;
  };

  struct Path {
    Time used_at;
    Duration longest_idle{};
  };

  void start(uint32_t nodes) {
    MapChange change;
    for (uint32_t id = 1; id <= nodes; ++id) {
      map_.members[id] = {.address = {id}, .incarnation = id};
      ends_.try_emplace(id, *this, id);
      change.members.push_back(id);
    }
    for (auto& [id, end] : ends_) end.links.on_map(change);
  }

  Time now() const override { return now_; }
  bool passes(uint32_t, Topic, const Bytes&) override { return true; }

  void carry(uint32_t from, uint32_t to, std::function<void(Links&)> arrive) override {
    ++packets_;
    if (from == kHome || to == kHome) ++packets_at_home_;
    if (from == kHome) {
      Path& path = paths_from_home_.try_emplace(to, now_).first->second;
      path.longest_idle = std::max(path.longest_idle, now_ - std::exchange(path.used_at, now_));
    }
    if (!is_cut_(from, to)) wire_.emplace_back(now_ + delay_, to, std::move(arrive));
  }

  // Starts the counts again.
  void run(Duration duration) {
    packets_ = packets_at_home_ = 0;
    for (const Time end = now_ + duration; now_ < end; now_ += delay_) {
      for (; !wire_.empty() && std::get<0>(wire_.front()) <= now_; wire_.pop_front())
        std::get<2>(wire_.front())(ends_.at(std::get<1>(wire_.front())).links);
      for (auto& [id, end] : ends_) {
        if (end.links.next_deadline() <= now_) end.links.tick();
        end.links.flush();
      }
    }
  }

  void tell(uint32_t id, Lane lane = Lane::Calls, size_t size = 40) {
    ends_.at(kHome).links.send(id, lane, encode(std::pair(++told_[id], std::string(size, '.'))));
  }

  void tell_all(Lane lane = Lane::Calls, size_t size = 40) {
    for (uint32_t id = kHome + 1; id <= ends_.size(); ++id) tell(id, lane, size);
  }

  ptrdiff_t still_waiting() const {
    return std::ranges::count_if(
        told_, [&](const auto& each) { return ends_.at(each.first).received != each.second; });
  }

  Time now_{100s};
  Duration delay_ = 1ms;
  std::map<uint32_t, End> ends_;
  std::map<uint32_t, int> told_;
  std::deque<std::tuple<Time, uint32_t, std::function<void(Links&)>>> wire_;
  std::function<bool(uint32_t from, uint32_t to)> is_cut_ = [](auto, auto) { return false; };
  int packets_ = 0;
  int packets_at_home_ = 0;
  std::map<uint32_t, Path> paths_from_home_;
};

TEST_F(CrowdTest, AFirstMessageNeedsNoIntroductionAndIdlingCostsNothing) {
  start(50);
  run(40s);
  run(30s);
  EXPECT_EQ(packets_, 0);
  for (uint32_t id = 2; id <= 50; ++id) {
    tell(id);
    run(2 * delay_);
    EXPECT_EQ(still_waiting(), 0) << id;
  }
}

TEST_F(CrowdTest, NoPathOfALargeClusterIsIdleForHalfAMinute) {
  delay_ = 10ms;
  start(230);
  run(30s);
  run(60s);
  EXPECT_LE(packets_, 3 * 230 * 229);
  ASSERT_EQ(paths_from_home_.size(), 229);
  for (const auto& [id, path] : paths_from_home_)
    EXPECT_LT(std::max(path.longest_idle, now_ - path.used_at), 27s) << id;
}

TEST_F(CrowdTest, GreetingsSlowDownWhileNoneIsAnsweredAndEndWhenAllAre) {
  delay_ = 10ms;
  start(200);
  is_cut_ = [](auto, auto) { return true; };
  run(10s);
  EXPECT_LE(packets_, 200 * 64);
  is_cut_ = [](auto, auto) { return false; };
  run(30s);
  EXPECT_EQ(paths_from_home_.size(), 199);
}

TEST_F(CrowdTest, PathsThatWereSlowToOpenDoNotSeemLong) {
  delay_ = 500ms;
  start(50);
  run(10s);
  delay_ = 1ms;
  run(30s);
  for (const auto& [id, end] : ends_) EXPECT_EQ(end.links.round_trips().usual(), 2ms) << id;
}

TEST_F(CrowdTest, OnePageForEachPeerOpensNoConnectionButManyDo) {
  start(100);
  tell_all(Lane::Pages, 4200);
  run(10ms);
  EXPECT_EQ(still_waiting(), 0);
  EXPECT_EQ(frames_, 0);
  for (int page = 0; page < 10; ++page) {
    tell(2, Lane::Pages, 4200);
    run(10ms);
  }
  EXPECT_GT(frames_, 0);
}

class FanOutTest : public CrowdTest {
 protected:
  void SetUp() override {
    start(100);
    run(30s);
  }
};

TEST_F(FanOutTest, ACrowdCostsFewPacketsAndOneHop) {
  tell_all();
  run(3ms);
  EXPECT_EQ(still_waiting(), 0);
  EXPECT_LE(packets_at_home_, 12);
}

TEST_F(FanOutTest, ADataPacketThatOvertakesIsNotTakenForALoss) {
  tell_all();
  ends_.at(kHome).links.flush();
  for (uint32_t id = 2; id < 12; ++id) tell(id);
  run(20ms);
  EXPECT_EQ(still_waiting(), 0);
  EXPECT_EQ(packets_at_home_, 10);
}

TEST_F(FanOutTest, GoesRoundAReceiverThatIsDead) {
  is_cut_ = [](uint32_t from, uint32_t to) { return from == 10 || to == 10; };
  tell_all();
  run(10ms);
  ASSERT_GT(still_waiting(), 1);
  run(250ms);
  EXPECT_EQ(still_waiting(), 1);
  map_.members[10].suspected = true;
  run(6s);
  tell_all();
  run(3ms);
  EXPECT_EQ(still_waiting(), 1);
}

TEST_F(CrowdTest, WhatAReceiverHasNoPathForGoesBackWithoutATimeOut) {
  is_cut_ = [](uint32_t from, uint32_t to) { return from != kHome && to != kHome && from % 2 != to % 2; };
  start(100);
  run(30s);
  tell_all();
  run(6ms);
  EXPECT_EQ(still_waiting(), 0);
  EXPECT_LT(packets_at_home_, 99);
}

TEST(RoundTrips, AFewNeighboursDoNotMakeASlowNetworkFast) {
  RoundTrips times;
  for (NodeId peer = 1; peer <= 100; ++peer) times.add(peer, peer <= 3 ? 100us : 2ms);
  EXPECT_TRUE(times.is_slow());
  for (NodeId peer = 4; peer <= 10; ++peer) times.add(peer, 100us);
  EXPECT_FALSE(times.is_slow());
}

}  // namespace
}  // namespace keyspan::links
