#include "base/codec.h"
#include "council/leases/tree.h"
#include "council/messages.h"
#include "council/testing/cluster_test.h"

namespace keyspan::council {
namespace {

class LeaseRelays : public testing::Test {
 protected:
  static constexpr int kNodes = 150;

  void SetUp() override {
    cluster_.start_all();
    ASSERT_TRUE(cluster_.settles());
    cluster_.run(8s);
    leader_ = cluster_.leader();
    // Neither votes, so that faults at them leave the council alone.
    while (lease_relay_ < 5 || lease_relay_ == member_) lease_relay_ = lease_relay_of_machine(--member_);
  }

  const ClusterMap& map() { return cluster_.agent(leader_).map(); }

  int lease_relay_of_machine(int machine) {
    const auto lease_relay =
        lease_relay_of(map(), TestCluster::address(leader_), TestCluster::address(machine));
    return static_cast<int>(lease_relay.value_or(Address()).ip - TestCluster::address(0).ip);
  }

  // Nobody is suspected or expelled.
  void expect_no_news_for(Duration time) {
    const MapVersion version = map().version;
    cluster_.run(time);
    EXPECT_EQ(map().version, version);
    EXPECT_TRUE(cluster_.healthy()) << cluster_.describe();
  }

  TestCluster cluster_{{.nodes = kNodes, .voters = 5}};
  int leader_ = 0;
  int member_ = kNodes;
  int lease_relay_ = 0;
};

TEST_F(LeaseRelays, SpareTheLeader) {
  const size_t before = cluster_.machines[leader_].messages_sent;
  expect_no_news_for(40s);
  // Heartbeats and beats are 100 a second. Answering each node would add 300.
  EXPECT_LT((cluster_.machines[leader_].messages_sent - before) / 40, 135U);
}

TEST_F(LeaseRelays, AMemberThatCannotReachItsLeaseRelayRenewsDirectly) {
  cluster_.cuts = {{member_, lease_relay_}, {lease_relay_, member_}};
  expect_no_news_for(10s);
}

TEST_F(LeaseRelays, ADeadLeaseRelayCostsItsGroupNothing) {
  const NodeId dead = cluster_.agent(lease_relay_).id;
  cluster_.crash(lease_relay_);
  const auto harms_others = [&] {
    return std::ranges::any_of(map().members,
                               [&](const auto& each) { return each.first != dead && each.second.suspected; });
  };
  EXPECT_FALSE(cluster_.run_until(harms_others, 3500ms));
  EXPECT_EQ(map().find(dead)->incarnation, kNoIncarnation);
  EXPECT_NE(lease_relay_of_machine(member_), lease_relay_);
  EXPECT_TRUE(cluster_.healthy()) << cluster_.describe();
}

TEST_F(LeaseRelays, ADeadMemberIsFoundAsSoonAsWithout) {
  const NodeId dead = cluster_.agent(member_).id;
  cluster_.crash(member_);
  EXPECT_TRUE(cluster_.run_until([&] { return map().find(dead)->suspected; }, 320ms));
  EXPECT_TRUE(cluster_.run_until([&] { return map().find(dead)->incarnation == kNoIncarnation; }, 3100ms));
}

// The cluster checks that no lease outlasts its expulsion.
TEST_F(LeaseRelays, RenewalsThatAStalledLeaseRelayKeptReviveNoLease) {
  const NodeId cut_off = cluster_.agent(member_).id;
  cluster_.pause(lease_relay_, 2s);
  cluster_.run(1s);
  for (int other = 0; other < kNodes; ++other) {
    cluster_.cuts.emplace(member_, other);
    if (other != lease_relay_) cluster_.cuts.emplace(other, member_);
  }
  EXPECT_TRUE(cluster_.run_until([&] { return map().find(cut_off)->incarnation == kNoIncarnation; }, 5s));
  cluster_.heal();
  EXPECT_TRUE(cluster_.settles());
  EXPECT_EQ(cluster_.expulsions(), 1);
}

TEST(LeaseRelayMessages, AFullBatchFitsADatagram) {
  const Renewals renewals{.renewals = std::vector<Renewal>(kRenewalsPerDatagram)};
  const Grants grants{.answer = {.voters = Voters(7)},
                      .grants = std::vector<std::pair<NodeId, Grant>>(kRenewalsPerDatagram)};
  EXPECT_LE(encode(Message(Relayed{.message = encode(Message(renewals))})).size(), kMaxDatagram);
  EXPECT_LE(encode(Message(Relayed{.message = encode(Message(grants))})).size(), kMaxDatagram);
}

}  // namespace
}  // namespace keyspan::council
