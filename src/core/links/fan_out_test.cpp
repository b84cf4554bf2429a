// One node has a short message for each of 200 others, on a network with a round trip of 2 ms.

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/codec.h"
#include "links/test_end.h"

namespace keyspan::links {
namespace {

class FanOutTest : public testing::Test, public TestEnd::Wire {
 protected:
  static constexpr uint32_t kSource = 1;
  static constexpr uint32_t kNodes = 201;
  static constexpr Duration kHop = 1ms;
  static constexpr Duration kStep = 100us;

  struct End : TestEnd {
    using TestEnd::TestEnd;

    void on_unreachable(NodeId) override { ADD_FAILURE(); }
    void on_message(NodeId, Bytes message) override { EXPECT_EQ(std::string(message), text(++delivered)); }

    int sent = 0;
    int delivered = 0;
  };

  FanOutTest() {
    for (uint32_t id = 1; id <= kNodes; ++id) {
      map_.members[id] = {.address = {id}, .incarnation = id};
      ends_.try_emplace(id, *this, id);
    }
    for (int i = 0; i < 2; ++i) time_wave();  // in which the nodes meet
  }

  static std::string text(int number) { return std::to_string(number) + std::string(100, '.'); }

  Time now() const override { return now_; }
  bool passes(uint32_t, Topic, const Bytes&) override { return true; }

  void carry(uint32_t from, uint32_t to, std::function<void(Links&)> arrive) override {
    if (is_cut_(from, to)) return;
    packets_ += from == kSource || to == kSource ? 1 : 0;
    wire_.emplace_back(now_ + kHop, to, std::move(arrive));
  }

  void step() {
    for (; !wire_.empty() && std::get<0>(wire_.front()) <= now_; wire_.pop_front())
      std::get<2>(wire_.front())(ends_.at(std::get<1>(wire_.front())).links);
    for (auto& [id, end] : ends_) {
      if (end.links.next_deadline() <= now_) end.links.tick();
      end.links.flush();
    }
    now_ += kStep;
  }

  void send_to(uint32_t count) {
    for (uint32_t id = 2; id < 2 + count; ++id)
      ends_.at(kSource).links.send(id, Lane::Calls, Bytes(text(++ends_.at(id).sent)));
    step();
  }

  // Until all that the source can reach have their messages.
  Duration await_all() {
    const Time began = now_;
    const auto lacks = [&](const auto& entry) {
      return entry.second.delivered < entry.second.sent && !is_cut_(kSource, entry.first);
    };
    while (std::ranges::any_of(ends_, lacks) && now_ < began + 5s) step();
    return now_ - began;
  }

  Duration time_wave(uint32_t count = kNodes - 1) {
    for (const Time end = now_ + 200ms; now_ < end;) step();
    packets_ = 0;
    send_to(count);
    return await_all();
  }

  Time now_{100s};
  std::map<uint32_t, End> ends_;
  std::deque<std::tuple<Time, uint32_t, std::function<void(Links&)>>> wire_;
  std::function<bool(uint32_t from, uint32_t to)> is_cut_ = [](uint32_t, uint32_t) { return false; };
  uint32_t packets_ = 0;  // at the source
};

TEST_F(FanOutTest, ManyParcelsTakeAnotherHopAndFewPackets) {
  EXPECT_EQ(time_wave(), 2 * kHop);
  EXPECT_LT(packets_, kNodes / 5);
}

TEST_F(FanOutTest, FewGoStraight) { EXPECT_EQ(time_wave(FanOut::kFewest - 1), kHop); }

TEST_F(FanOutTest, AParcelThatOvertakesIsNoSignOfLoss) {
  for (int wave = 0; wave < 10; ++wave) {
    time_wave();
    packets_ = 0;
    send_to(kNodes - 1);
    const uint32_t of_the_wave = packets_;
    send_to(10);
    await_all();
    for (int i = 0; i < 50; ++i) step();
    ASSERT_EQ(packets_, of_the_wave + 10);
  }
  EXPECT_EQ(frames_, 0);
}

TEST_F(FanOutTest, ADeadAddresseeDelaysTheOthersOnce) {
  is_cut_ = [](uint32_t from, uint32_t to) { return from == 2 || to == 2; };
  const Duration first = time_wave();
  EXPECT_TRUE(first > 100ms && first < 250ms);
  for (int i = 0; i < 2; ++i) time_wave();  // new groups meet
  EXPECT_EQ(time_wave(), 2 * kHop);
}

TEST_F(FanOutTest, SoDoesAMissingPathBetweenTwoAddressees) {
  is_cut_ = [](uint32_t from, uint32_t to) { return from == 2 && to == 3; };
  EXPECT_GT(time_wave(), 100ms);
  EXPECT_LE(time_wave(), 4 * kHop);
}

}  // namespace
}  // namespace keyspan::links
