#include "links/links.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

namespace keyspan::links {
namespace {

// Three nodes, whose address is their id, on a network that loses whatever crosses a cut.
class LinksTest : public testing::Test, Clock {
 protected:
  struct End : Network, Links::Listener {
    End(LinksTest& test, uint32_t id) : test(test), id(id), links(id, test.map_, test, *this, *this, id) {}

    void send(const Address& to, Lane lane, Bytes frame) override {
      test.carry(id, to.ip,
                 [from = Address{id}, lane, frame](Links& links) { links.on_frame(from, lane, frame); });
    }
    void send_datagram(const Address& to, Topic topic, const Bytes& datagram) override {
      test.carry(id, to.ip, [from = Address{id}, topic, datagram](Links& links) {
        links.on_datagram(from, topic, datagram);
      });
    }
    void disconnect(const Address&, Lane) override {}
    void on_message(NodeId, Bytes message) override { got.emplace_back(message); }
    void on_unreachable(NodeId peer) override { unreachable.insert(peer); }

    LinksTest& test;
    uint32_t id;
    Links links;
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
  WallTime wall() const override { return {}; }

  void carry(uint32_t from, uint32_t to, std::function<void(Links&)> arrive) {
    ++packets_;
    if (!cuts_.contains({from, to}) && random_() % 100 >= loss_percent_)
      wire_.emplace_back(to, std::move(arrive));
  }

  void send(size_t size) {
    sent_.push_back(std::to_string(sent_.size()) + std::string(size, '.'));
    ends_.at(1).links.send(2, Lane::Calls, Bytes(sent_.back()));
  }

  void run(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 10ms) {
      for (auto& [to, arrive] : std::exchange(wire_, {})) arrive(ends_.at(to).links);
      for (auto& [id, end] : ends_) {
        end.links.tick();
        end.links.flush();
      }
    }
  }

  bool all_arrived() { return ends_.at(2).got == sent_; }

  Time now_{100s};
  ClusterMap map_;
  std::map<uint32_t, End> ends_;
  std::set<std::pair<uint32_t, uint32_t>> cuts_;
  unsigned loss_percent_ = 0;
  std::mt19937 random_{1};
  std::deque<std::pair<uint32_t, std::function<void(Links&)>>> wire_;
  std::vector<std::string> sent_;
  int packets_ = 0;
};

TEST_F(LinksTest, SendsABatchAsOneFrameThenGoesQuiet) {
  for (int i = 0; i < 50; ++i) send(10);
  run(2s);
  EXPECT_TRUE(all_arrived());
  EXPECT_EQ(packets_, 2);
  EXPECT_EQ(ends_.at(1).links.next_deadline(), kNever);
  EXPECT_EQ(ends_.at(2).links.next_deadline(), kNever);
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
