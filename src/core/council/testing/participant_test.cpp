// Named scenarios. All times are simulated, so the bounds do not depend on this machine.

#include <gmock/gmock.h>

#include <algorithm>

#include "council/context.h"
#include "council/testing/cluster_test.h"

namespace keyspan::council {
namespace {

using testing::HasSubstr;

class Council : public testing::TestWithParam<uint64_t> {
 protected:
  TestCluster& make(TestOptions options = {}) {
    options.seed = GetParam();
    return cluster_.emplace(options);
  }

  TestCluster& boot(const TestOptions& options = {}) {
    TestCluster& cluster = make(options);
    cluster.start_all();
    EXPECT_TRUE(cluster.settles(3s));
    cluster.run(2s + 1ms * cluster.draw(1000));
    return cluster;
  }

  void TearDown() override {
    if (HasFailure()) std::cerr << cluster_->describe();
  }

 private:
  std::optional<TestCluster> cluster_;
};

bool depends_on(const ClusterMap& map, NodeId node) {
  return std::ranges::any_of(map.shards, [&](const Placement& placement) {
    return std::ranges::count(placement.move ? placement.move->chain : placement.chain, node) > 0;
  });
}

size_t count_lost(const ClusterMap& map) { return std::ranges::count_if(map.shards, &Placement::lost); }

std::set<Address> voter_addresses(const TestAgent& agent) {
  std::set<Address> addresses;
  for (const Voter& voter : agent.participant->status().voters) addresses.insert(voter.address);
  return addresses;
}

void expect_failover(TestCluster& cluster, int victim, Duration moves_within, Duration expelled_within) {
  const NodeId id = cluster.agent(victim).id;
  const ClusterMap& map = cluster.agent((victim + 1) % cluster.options.nodes).map();
  const Time crashed = cluster.now;
  cluster.crash(victim);
  EXPECT_TRUE(cluster.run_until([&] { return !depends_on(map, id); }));
  EXPECT_LE(cluster.now - crashed, moves_within);
  EXPECT_TRUE(cluster.run_until([&] { return map.find(id)->incarnation == kNoIncarnation; }));
  EXPECT_LE(cluster.now - crashed, expelled_within);
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, OneNodeServesAndReboots) {
  TestCluster& cluster = boot({.nodes = 1, .voters = 1, .settings = {.copies = 1}});
  cluster.restart(0);
  EXPECT_FALSE(cluster.settles(3s));
  EXPECT_TRUE(cluster.settles(2s));
}

TEST_P(Council, FoundingWaitsForEveryConfiguredAddress) {
  TestCluster& cluster = make();
  for (const int machine : {4, 2, 3, 0}) {
    cluster.start(machine);
    cluster.run(2s);
  }
  EXPECT_EQ(cluster.agent(0).map().version, 0U);
  EXPECT_THAT(cluster.agent(0).participant->status().waiting_for, HasSubstr("10.0.0.1"));
  cluster.start(1);
  EXPECT_TRUE(cluster.settles(2s));
}

TEST_P(Council, CrashOfAFollower) {
  TestCluster& cluster = boot();
  expect_failover(cluster, (cluster.leader() + 1 + static_cast<int>(cluster.draw(4))) % 5, 350ms, 3400ms);
}

TEST_P(Council, CrashOfTheLeader) {
  TestCluster& cluster = boot();
  expect_failover(cluster, cluster.leader(), 800ms, 3900ms);
}

TEST_P(Council, ShortCutsExpelNobody) {
  TestCluster& cluster = boot();
  for (int machine = 0; machine < 5; ++machine) {
    cluster.isolate({machine});
    cluster.run(1s);
    cluster.heal();
    ASSERT_TRUE(cluster.settles());
  }
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, TotalOutageExpelsNobody) {
  TestCluster& cluster = boot({.nodes = 8});
  for (int machine = 0; machine < 8; ++machine) cluster.isolate({machine});
  cluster.run(30s);
  cluster.heal();
  EXPECT_TRUE(cluster.settles(2s));
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, NobodyIsExpelledWhileMostAreSilent) {
  TestCluster& cluster = boot({.nodes = 8});
  cluster.isolate({0, 1, 2});
  cluster.run(30s);
  cluster.heal();
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

size_t count_admitted(const ClusterMap& map) {
  return std::ranges::count_if(map.members,
                               [](const auto& each) { return each.second.incarnation != kNoIncarnation; });
}

TEST_P(Council, NoNodeRunsProgramsUnawareOfASuspectThatIsExpelled) {
  TestCluster& cluster = boot();
  const NodeId victim = cluster.agent(4).id;
  cluster.deaf_to_maps = 3;
  cluster.crash(4);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.agent(0).map().find(victim)->incarnation == kNoIncarnation; }, 6s));
  ASSERT_FALSE(cluster.agent(3).map().find(victim)->suspected);
  const Time expelled_at = cluster.agent(3).now();
  cluster.run(1s);
  EXPECT_LT(cluster.agent(3).lease_ends, expelled_at);
  cluster.deaf_to_maps.reset();
  ASSERT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, NoNodeRunsProgramsUnawareOfAnEndThatWasReported) {
  TestCluster& cluster = boot();
  const Origin victim{cluster.agent(4).incarnation, cluster.agent(4).id};
  cluster.deaf_to_maps = 3;
  cluster.agent(4).end_programs();
  const auto stands = [&](Standing standing) { return cluster.agent(0).map().standing(victim) == standing; };
  ASSERT_TRUE(cluster.run_until([&] { return !stands(Standing::Trusted); }, 1s));
  EXPECT_TRUE(stands(Standing::Suspected));
  EXPECT_FALSE(cluster.agent(0).map().find(victim.node)->suspected) << "its shards need not move";
  ASSERT_TRUE(cluster.run_until([&] { return stands(Standing::Expelled); }, 8s));
  ASSERT_EQ(cluster.agent(3).map().standing(victim), Standing::Trusted);
  EXPECT_LT(cluster.agent(3).lease_ends, cluster.agent(3).now());
  cluster.deaf_to_maps.reset();
  ASSERT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, MostNodesAreExpelledInTheEndIfTheyStayAway) {
  TestCluster& cluster = boot({.nodes = 8});
  for (int machine = 3; machine < 8; ++machine) cluster.crash(machine);
  cluster.run(65s);
  EXPECT_EQ(count_admitted(cluster.agent(0).map()), 3U);
}

TEST_P(Council, ADeadDomainIsExpelledAfterTheLeaseWhateverItsSize) {
  TestCluster& cluster = make({.nodes = 9});
  for (int machine = 3; machine < 9; ++machine) cluster.machines[machine].domain = "compute";
  cluster.start_all();
  ASSERT_TRUE(cluster.settles());
  for (int machine = 3; machine < 9; ++machine) cluster.crash(machine);
  cluster.run(5s);
  EXPECT_EQ(count_admitted(cluster.agent(0).map()), 3U);
}

TEST_P(Council, ADrainedVotersSeatStaysInItsDomain) {
  TestCluster& cluster = boot({.nodes = 9, .domains = 3});
  cluster.agent(1).participant->drain(cluster.agent(0).id);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(0).removed; }));
  cluster.run(1s);
  std::set<std::string> domains;
  for (const Voter& voter : cluster.agent(1).participant->status().voters)
    domains.insert(cluster.agent(1).map().find(voter.node)->domain);
  EXPECT_EQ(domains.size(), 3U);
}

TEST_P(Council, ThreeCopiesBecomeTwoWhileOnlyTwoNodesAreLeft) {
  TestCluster& cluster =
      boot({.nodes = 3, .settings = {.copies = 3, .object_shards = 16, .page_shards = 32}});
  const int victim = static_cast<int>(cluster.draw(3));
  cluster.crash(victim);
  EXPECT_TRUE(cluster.settles(6s));
  cluster.start(victim);
  EXPECT_TRUE(cluster.settles(6s));
}

// Enough shards that every repair's delta is a frame.
constexpr Settings kManyShards{.object_shards = 128, .page_shards = 128};

TEST_P(Council, AMemberThatNoConnectionFromTheLeaderReachesGetsTheMap) {
  TestCluster& cluster = boot({.nodes = 6, .settings = kManyShards});
  cluster.walls = {{cluster.leader(), 4}, {4, cluster.leader()}};
  cluster.crash(5);
  EXPECT_TRUE(cluster.settles(6s));
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, AMemberThatNoConnectionAtAllReachesIsExpelledOnceItMissesAMap) {
  TestCluster& cluster = boot({.nodes = 6, .settings = kManyShards});
  const ClusterMap& map = cluster.agent(0).map();
  for (int machine = 0; machine < 6; ++machine) {
    if (machine != 4) cluster.walls.insert({{machine, 4}, {4, machine}});
  }
  cluster.crash(5);
  cluster.run(25s);
  EXPECT_EQ(map.find(cluster.agent(4).id)->incarnation, kNoIncarnation);
  EXPECT_TRUE(map.find(cluster.agent(4).id)->suspected);
  EXPECT_EQ(cluster.agent(4).expulsions, 1);
  EXPECT_EQ(cluster.expulsions(), 1);
  cluster.walls.clear();
  EXPECT_TRUE(cluster.settles());
}

TEST_P(Council, AVoterThatNoConnectionFromTheLeaderReachesStillCounts) {
  TestCluster& cluster = boot({.settings = kManyShards});
  const int leader = cluster.leader();
  cluster.walls = {{leader, (leader + 1) % 3}, {(leader + 1) % 3, leader}};
  cluster.crash((leader + 2) % 3);
  EXPECT_TRUE(cluster.settles(10s));
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, AVoterThatNoConnectionAtAllReachesStillCounts) {
  // Counted from the leader.
  for (const auto& [walled, crashed] : {std::pair(1, 2), {0, 1}, {1, 0}}) {
    TestCluster& cluster = boot({.nodes = 6, .settings = {.copies = 3}, .check_maps = false});
    const int voter = (cluster.leader() + walled) % 3;
    const int victim = (cluster.leader() + crashed) % 3;
    const NodeId dead = cluster.agent(victim).id;
    for (int machine = 0; machine < 6; ++machine) {
      if (machine != voter) cluster.walls.insert({{machine, voter}, {voter, machine}});
    }
    cluster.loss_percent = 1;
    cluster.crash(victim);
    const ClusterMap& map = cluster.agent(5).map();
    ASSERT_TRUE(cluster.run_until([&] {
      return !depends_on(map, dead) && !depends_on(map, cluster.agent(voter).id);
    })) << walled
        << crashed;
    cluster.run(5s);
    EXPECT_EQ(cluster.expulsions(), cluster.agent(voter).expulsions);
    EXPECT_GT(cluster.agent(5).lease_ends, cluster.agent(5).now());
  }
}

TEST_P(Council, AVoterThatOnlySmallPacketsReachStillCounts) {
  // The first makes a suspicion that fits one datagram.
  for (const Settings& settings : {Settings{.object_shards = 16, .page_shards = 16}, kManyShards}) {
    TestCluster& cluster = boot({.nodes = 6, .settings = settings});
    const int victim = (cluster.leader() + 2) % 3;
    const NodeId dead = cluster.agent(victim).id;
    cluster.narrow = (cluster.leader() + 1) % 3;
    cluster.narrow_bytes = 500;
    cluster.crash(victim);
    const ClusterMap& map = cluster.agent(5).map();
    EXPECT_TRUE(cluster.run_until([&] { return map.find(dead)->incarnation == kNoIncarnation; }));
  }
}

TEST_P(Council, TheOnlyListedMachineServesOnThoughItIsToldToForgetItself) {
  TestCluster& cluster = boot({.nodes = 3, .voters = 1});
  cluster.agent(1).participant->forget(cluster.agent(0).id);
  cluster.run(10s);
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, AnExpelledNodeThatCannotGetTheMapIsGivenNoShards) {
  TestCluster& cluster = boot();
  const ClusterMap& map = cluster.agent(0).map();
  cluster.deaf_to_maps = 4;
  cluster.isolate({4});
  cluster.run(5s);
  cluster.heal();
  cluster.run(30s);
  EXPECT_FALSE(depends_on(map, cluster.agent(4).id));
  cluster.deaf_to_maps.reset();
  EXPECT_TRUE(cluster.settles());
}

TEST_P(Council, ANewcomerThatCannotGetTheMapIsExpelledOnlyOnce) {
  TestCluster& cluster = boot();
  const ClusterMap& map = cluster.agent(0).map();
  cluster.deaf_to_maps = 4;
  cluster.restart(4);
  cluster.run(40s);
  const MapVersion version = map.version;
  cluster.run(60s);
  EXPECT_EQ(map.version, version);
  EXPECT_FALSE(depends_on(map, cluster.agent(4).id));
  cluster.deaf_to_maps.reset();
  EXPECT_TRUE(cluster.settles());
}

TEST_P(Council, AHungDiskAndACrashDoNotStopTheCouncil) {
  TestCluster& cluster = boot();
  const int hung = static_cast<int>(cluster.draw(3));
  cluster.machines[hung].disk_hangs_until = cluster.now + 1h;
  cluster.crash((hung + 1) % 3);
  EXPECT_TRUE(cluster.settles(8s));
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, StallOfTheWholeMachineRaisesNoSuspicion) {
  TestCluster& cluster = boot();
  const MapVersion version = cluster.agent(0).map().version;
  for (int machine = 0; machine < 5; ++machine) cluster.pause(machine, 10s);
  cluster.run(15s);
  EXPECT_EQ(cluster.agent(0).map().version, version);
  EXPECT_TRUE(cluster.healthy());
}

TEST_P(Council, NodesThatWereCutOffBrieflyGetTheirOwnShardsBack) {
  TestCluster& cluster = boot({.nodes = 7});
  const auto chains = [&] {
    std::vector<Chain> all;
    for (const Placement& placement : cluster.agent(0).map().shards) all.push_back(placement.chain);
    return all;
  };
  const std::vector<Chain> before = chains();
  for (int machine = 4; machine < 7; ++machine) {
    for (int other = 0; other < 7; ++other) cluster.cuts.insert({{machine, other}, {other, machine}});
  }
  cluster.run(1s + 1ms * cluster.draw(1500));
  EXPECT_NE(chains(), before);
  cluster.heal();
  cluster.run(10s);
  EXPECT_EQ(chains(), before);
}

TEST_P(Council, ANodeThatStallsNowAndThenHoldsUpNoDrainAndNoBalancing) {
  TestCluster& cluster = make({.nodes = 7});
  for (int machine = 0; machine < 7; ++machine) cluster.machines[machine].domain = machine < 5 ? "a" : "b";
  for (int machine = 0; machine < 5; ++machine) cluster.start(machine);
  ASSERT_TRUE(cluster.settles());
  const ClusterMap& map = cluster.agent(0).map();
  const auto stall = [&](int times) {
    for (; times > 0; --times) {
      cluster.pause(4, 600ms);
      cluster.run(2500ms + 50ms * GetParam());
    }
  };
  stall(2);
  cluster.agent(0).participant->drain(cluster.agent(3).id);
  stall(2);
  EXPECT_FALSE(depends_on(map, cluster.agent(3).id));

  cluster.start(5);
  stall(2);
  for (const Placement& placement : map.shards)
    EXPECT_NE(map.find(placement.chain[0])->domain, map.find(placement.chain[1])->domain);

  cluster.start(6);
  stall(6);
  EXPECT_TRUE(depends_on(map, cluster.agent(6).id));
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, NodeThatCannotHearIsExpelledAndReturns) {
  TestCluster& cluster = boot();
  for (int machine = 0; machine < 4; ++machine) cluster.cuts.emplace(machine, 4);
  cluster.run(6s);
  EXPECT_EQ(cluster.agent(0).map().find(cluster.agent(4).id)->incarnation, kNoIncarnation);
  cluster.heal();
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.agent(4).expulsions, 1);
}

TEST_P(Council, NodeCutOffFromTheLeaderAloneKeepsItsLease) {
  TestCluster& cluster = boot();
  const int leader = cluster.leader();
  for (const int machine : {(leader + 1) % 3, 4}) {
    const int64_t ways = cluster.draw(3);
    if (ways != 0) cluster.cuts.emplace(leader, machine);
    if (ways != 1) cluster.cuts.emplace(machine, leader);
  }
  cluster.run(5s);
  ASSERT_TRUE(cluster.healthy());
  const MapVersion version = cluster.agent(4).map().version;
  cluster.run(20s);
  EXPECT_EQ(cluster.agent(4).map().version, version);
  EXPECT_EQ(cluster.expulsions(), 0);

  cluster.heal();
  cluster.run(5s);
  const size_t sent = cluster.machines[4].messages_sent;
  cluster.run(10s);
  EXPECT_LE(cluster.machines[4].messages_sent - sent, 241U);  // beats, renewals and echoes, with no detour
}

TEST_P(Council, ProgramsGoneGivesANewIncarnationAtOnce) {
  TestCluster& cluster = boot();
  TestAgent& agent = cluster.agent(3);
  const Incarnation first = agent.incarnation;
  cluster.run(1ms);
  agent.end_programs();
  EXPECT_TRUE(cluster.run_until([&] { return agent.incarnation > first; }, 400ms));
  EXPECT_EQ(agent.expulsions, 0);
}

TEST_P(Council, OnlyALastingLinkDisputeExpelsOneOfThePair) {
  TestCluster& cluster = boot();
  const auto link_dispute = [&](int reports) {
    for (int report = 0; report < reports; ++report) {
      cluster.agent(3).participant->report_unreachable(cluster.agent(4).id);
      cluster.agent(4).participant->report_unreachable(cluster.agent(3).id);
      cluster.run(1s);
    }
    cluster.run(5s);
  };
  link_dispute(2);
  EXPECT_EQ(cluster.expulsions(), 0);
  link_dispute(5);
  EXPECT_EQ(cluster.expulsions(), 1);
  EXPECT_TRUE(cluster.settles());
}

TEST_P(Council, ALinkDisputeIsBlamedOnTheNodeThatIsAlsoCutFromTheLeader) {
  TestCluster& cluster = boot();
  const int lone = 3 + static_cast<int>(cluster.draw(2));
  const int leader = cluster.leader();
  cluster.cuts.insert({{lone, leader}, {leader, lone}});
  cluster.run(5s);
  for (int report = 0; report < 5; ++report) {
    cluster.agent(3).participant->report_unreachable(cluster.agent(4).id);
    cluster.agent(4).participant->report_unreachable(cluster.agent(3).id);
    cluster.run(1s);
  }
  cluster.run(5s);
  EXPECT_EQ(cluster.agent(lone).expulsions, 1);
  EXPECT_EQ(cluster.expulsions(), 1);
}

TEST_P(Council, ALinkDisputeIsBlamedOnTheNodeWhosePortDropsLargePackets) {
  for (const int narrow : {3, 4}) {
    TestCluster& cluster = boot();
    cluster.narrow = narrow;
    for (int report = 0; report < 5; ++report) {
      cluster.agent(3).participant->report_unreachable(cluster.agent(4).id);
      cluster.agent(4).participant->report_unreachable(cluster.agent(3).id);
      cluster.run(1s);
    }
    cluster.run(5s);
    cluster.narrow.reset();
    EXPECT_TRUE(cluster.settles());
    EXPECT_EQ(cluster.agent(narrow).expulsions, 1);
    EXPECT_EQ(cluster.expulsions(), 1);
  }
}

TEST_P(Council, LostVotersAreReplacedAndNewcomersStillJoin) {
  TestCluster& cluster = boot({.nodes = 8});
  for (const int machine : {0, 1}) {
    cluster.crash(machine);
    ASSERT_TRUE(cluster.settles());
  }
  EXPECT_EQ(voter_addresses(cluster.agent(7)).size(), 3U);
  cluster.crash(2);
  cluster.run(10s);
  EXPECT_FALSE(cluster.agent(7).participant->status().leader);
  const ClusterId id = cluster.agent(7).map().cluster;
  for (const int machine : {0, 1, 2}) cluster.restart(machine, true);
  ASSERT_TRUE(cluster.settles());
  cluster.run(3s);
  EXPECT_EQ(cluster.agent(0).map().cluster, id);
  EXPECT_THAT(
      voter_addresses(cluster.agent(7)),
      testing::ElementsAre(TestCluster::address(0), TestCluster::address(1), TestCluster::address(2)));
}

TEST_P(Council, SubstitutesGoOnAloneOnceTheLastListedMachineHasDrained) {
  for (const auto& [voters, nodes] : {std::pair(1, 3), {3, 5}, {3, 7}, {5, 8}, {5, 11}}) {
    TestCluster& cluster = make({.nodes = nodes + 1, .voters = voters});
    for (int machine = 0; machine < nodes; ++machine) cluster.start(machine);
    for (int machine = 0; machine < voters; ++machine) {
      ASSERT_TRUE(cluster.settles()) << voters << " of " << nodes;
      if (machine == voters - 1 || cluster.draw(2) == 0) {
        cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(machine).drained; }))
            << voters << " of " << nodes;
      }
      cluster.crash(machine);
    }
    cluster.run(10s);
    EXPECT_TRUE(cluster.healthy()) << voters << " of " << nodes;
    cluster.start_all();
    EXPECT_TRUE(cluster.settles());
    EXPECT_EQ(cluster.expulsions(), 0);
  }
}

TEST_P(Council, StopsLeaveTwoNodesServingThoughThreeCopiesAreWanted) {
  for (const auto& [voters, nodes] : {std::pair(1, 3), {3, 3}, {3, 5}, {5, 7}}) {
    TestCluster& cluster = boot({.nodes = nodes,
                                 .voters = voters,
                                 .settings = {.copies = 3, .object_shards = 16, .page_shards = 32}});
    for (int machine = 0; machine < nodes - 2; ++machine) {
      cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
      ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(machine).drained; })) << nodes;
      cluster.crash(machine);
    }
    cluster.run(10s);
    EXPECT_TRUE(cluster.healthy()) << nodes;
    cluster.start_all();
    EXPECT_TRUE(cluster.settles());
    EXPECT_EQ(cluster.agent(0).map().shards.front().chain.size(), 3);
    EXPECT_EQ(cluster.expulsions(), 0);
  }
}

// Machines crash ('c') or are stopped ('s') in turn. The rest must serve, and so must all when they return.
void expect_service_after(TestCluster& cluster, std::string_view ends) {
  SCOPED_TRACE(ends);
  for (int machine = 0; machine < std::ssize(ends); ++machine) {
    if (ends[machine] == 's') {
      cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
      ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(machine).drained; }));
    }
    cluster.crash(machine);
    cluster.run(10s);
    ASSERT_TRUE(cluster.healthy());
  }
  cluster.start_all();
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, StopsLeaveTwoNodesServingThoughVotersHaveCrashed) {
  for (const std::string_view ends : {"css", "scs", "ccs", "sscss", "ssccs", "ssssscs"})
    expect_service_after(boot({.nodes = static_cast<int>(ends.size()) + 2, .voters = 5}), ends);
}

TEST_P(Council, AStopBesideADeadVoterLeavesACouncilThatBearsAnotherCrash) {
  expect_service_after(boot({.nodes = 5, .voters = 5}), "csc");
}

TEST_P(Council, StopsLeaveTwoOfThreeCopiesThoughANodeIsExpelled) {
  expect_service_after(boot({.nodes = 4, .settings = {.copies = 3, .object_shards = 16, .page_shards = 32}}),
                       "cs");
}

TEST_P(Council, ARollCallFindsAFormerMemberThatCannotJoin) {
  TestCluster& cluster = boot({.nodes = 6});
  for (const int machine : {0, 1, 2, 3}) cluster.crash(machine);
  const auto outsiders = [&] {
    cluster.run(6s);
    cluster.agent(5).participant->call_roll();
    cluster.run(1s);
    return cluster.agent(5).participant->outsiders();
  };
  EXPECT_TRUE(outsiders().empty());
  cluster.start(3);
  EXPECT_EQ(outsiders(), std::vector{TestCluster::address(3)});
  cluster.agent(3).participant->note_stop();
  EXPECT_TRUE(outsiders().empty());
}

TEST_P(Council, EveryNodeSaysWhatTheNewestLogWaitsFor) {
  TestCluster& cluster = boot({.nodes = 6});
  for (const int listed : {0, 1, 2}) {
    TestAgent& leaving = cluster.agent(listed);
    leaving.participant->drain(leaving.id);
    ASSERT_TRUE(cluster.run_until([&] { return leaving.removed; }));
    cluster.crash(listed);
    cluster.run(3s);
  }
  for (const int substitute : {3, 4, 5}) cluster.crash(substitute);
  const auto expect_of_the_first = [&](int machines, const std::string& words) {
    cluster.run(10s);
    for (int machine = 0; machine < machines; ++machine) {
      const std::string said = cluster.agent(machine).participant->status().waiting_for;
      EXPECT_NE(said.find(words), std::string::npos) << machine << ": " << said;
    }
  };
  for (const int listed : {0, 1, 2}) cluster.start(listed);
  cluster.restart(3, true);
  expect_of_the_first(4, "the council waits for");
  for (const int substitute : {4, 5}) cluster.restart(substitute, true);
  expect_of_the_first(6, "lost their logs");
  cluster.agent(5).participant->force_recovery();
  EXPECT_TRUE(cluster.settles());
}

TEST_P(Council, ADrainThatAnotherNodeCallsOffAtOnceStaysOff) {
  TestCluster& cluster = boot();
  cluster.copy_time = 2s;
  const NodeId leaver = cluster.agent(3).id;
  const auto is_draining = [&] { return cluster.agent(4).map().find(leaver)->draining; };
  cluster.agent(3).participant->drain(leaver);
  ASSERT_TRUE(cluster.run_until(is_draining));
  cluster.agent(4).participant->cancel_drain(leaver);
  ASSERT_TRUE(cluster.run_until(std::not_fn(is_draining)));
  EXPECT_FALSE(cluster.run_until(is_draining, 3s));
}

TEST_P(Council, FormerVotersTakeSeatsInACouncilThatABlankNodeWasForcedToForm) {
  TestCluster& cluster = boot({.nodes = 5});
  for (const int machine : {0, 1, 2}) {
    cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(machine).drained; }));
    cluster.crash(machine);
  }
  cluster.start_all();
  cluster.run(20s);
  for (const int machine : {1, 2}) cluster.crash(machine);
  cluster.restart(0, true);
  cluster.run(3s);
  cluster.isolate({0});
  cluster.agent(0).participant->force_recovery();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(0).participant->status().leader.has_value(); }));
  cluster.heal();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.agent(0).participant->status().voters.size() == 3; }));
}

TEST_P(Council, FormerVotersDropABranchThatOldLogsHaveReplaced) {
  TestCluster& cluster = boot({.nodes = 5});
  const std::array old{cluster.machines[0].disk, cluster.machines[1].disk, cluster.machines[2].disk};
  const auto stand_in = [&] {
    for (const int machine : {0, 1}) {
      cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
      ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(machine).drained; }));
      cluster.crash(machine);
    }
    ASSERT_TRUE(cluster.settles());
    cluster.start_all();
    cluster.run(20s);
  };
  stand_in();
  for (const int machine : {0, 1, 2}) {
    cluster.machines[machine].disk = old[machine];
    cluster.restart(machine);
  }
  cluster.run(10s);
  cluster.agent(4).participant->accept_loss();
  ASSERT_TRUE(cluster.settles());
  stand_in();
  EXPECT_TRUE(cluster.settles());
}

TEST_P(Council, ADrainThatIsCalledOffEndsEitherWay) {
  TestCluster& cluster = boot();
  TestAgent& leaver = cluster.agent(static_cast<int>(cluster.draw(4)));
  const Duration delay = 1ms * cluster.draw(2500);
  cluster.agent(4).participant->drain(leaver.id);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(4).map().find(leaver.id)->draining; }));
  cluster.run(delay);
  cluster.agent(4).participant->cancel_drain(leaver.id);
  cluster.run(5s);
  EXPECT_TRUE(cluster.settles());
  EXPECT_TRUE(delay > 1s || !leaver.removed);
  EXPECT_NE(leaver.drained, depends_on(cluster.agent(4).map(), leaver.id));
}

TEST_P(Council, SubstitutesGoOnAloneOnlyOnAnOperatorsWord) {
  TestCluster& cluster = boot({.nodes = 8});
  for (const int machine : {0, 1, 2}) {
    ASSERT_TRUE(cluster.settles());
    cluster.crash(machine);
    cluster.run(5s);
  }
  EXPECT_FALSE(cluster.settles());
  cluster.agent(7).participant->force_recovery();
  ASSERT_TRUE(cluster.settles());
  cluster.crash(cluster.leader());
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, EveryNodeCrashesInTurn) {
  TestCluster& cluster = boot({.nodes = 3});
  const ClusterId id = cluster.agent(0).map().cluster;
  for (int turn = 0; turn < 6; ++turn) {
    cluster.restart(turn % 3, turn % 2 == 0);
    ASSERT_TRUE(cluster.settles(5s));
  }
  EXPECT_EQ(cluster.agent(0).map().cluster, id);
}

TEST_P(Council, RestartedMajorityRecoversAndLossWaitsForTheOperator) {
  TestCluster& cluster = boot({.nodes = 4});
  cluster.restart(0, true);
  cluster.restart(1);
  cluster.restart(2);
  const ClusterMap& map = cluster.agent(3).map();
  cluster.run(15s);
  const size_t lost = count_lost(map);
  EXPECT_GT(lost, 0U);
  cluster.agent(0).participant->accept_loss();
  ASSERT_TRUE(cluster.settles());
  EXPECT_EQ(std::ranges::count_if(map.shards, [](const Placement& each) { return each.lost_at != 0; }), lost);
  EXPECT_EQ(cluster.agent(3).expulsions, 0);
}

TEST_P(Council, WipedMajorityNeedsAnOperatorAndKeepsTheSurvivors) {
  TestCluster& cluster = boot();
  for (const int machine : {0, 1, 2}) cluster.restart(machine, true);
  cluster.run(15s);
  EXPECT_FALSE(cluster.agent(0).participant->status().leader);
  EXPECT_THAT(cluster.agent(0).participant->status().waiting_for, HasSubstr("force a recovery"));
  cluster.agent(4).participant->force_recovery();
  cluster.run(10s);
  cluster.agent(4).participant->accept_loss();
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, OldDisksLoseToASurvivorsMap) {
  TestCluster& cluster = boot();
  const std::vector<Bytes> old = cluster.machines[0].disk;
  cluster.agent(4).end_programs();
  ASSERT_TRUE(cluster.settles());
  for (const int machine : {0, 1, 2}) {
    cluster.machines[machine].disk = old;
    cluster.restart(machine);
  }
  cluster.run(10s);
  cluster.agent(4).participant->accept_loss();
  EXPECT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, LogsFromBeforeARebootLoseToTheLivingCluster) {
  TestCluster& cluster = boot({.nodes = 4 + static_cast<int>(GetParam() % 5)});
  const std::vector<Bytes> old = cluster.machines[0].disk;
  for (int machine = 0; machine < cluster.options.nodes; ++machine) cluster.crash(machine);
  cluster.start_all();
  ASSERT_TRUE(cluster.settles());
  const ClusterId living = cluster.agent(3).map().cluster;
  for (const int machine : {0, 1, 2}) {
    cluster.machines[machine].disk = old;
    cluster.restart(machine);
  }
  cluster.run(10s);
  if (cluster.options.nodes > 5) cluster.agent(3).participant->force_recovery();
  cluster.run(10s);
  EXPECT_EQ(cluster.agent(0).map().cluster, living);
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, AForcedCouncilPrefersTheLivingClusterToItsOldLog) {
  TestCluster& cluster = boot({.nodes = 7});
  const std::vector<Bytes> old = cluster.machines[0].disk;
  for (int machine = 0; machine < 7; ++machine) cluster.crash(machine);
  cluster.machines[6].disk = old;
  cluster.start_all();
  ASSERT_TRUE(cluster.settles());
  for (const int machine : {0, 1, 2}) cluster.crash(machine);
  cluster.run(5s);
  cluster.agent(6).participant->force_recovery();
  cluster.run(10s);
  EXPECT_TRUE(cluster.agent(3).participant->status().leader);
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, MembersThatNeverVotedCanBeForcedToFormOneCouncil) {
  TestCluster& cluster = boot({.nodes = 8});
  for (const int machine : {0, 1, 2}) cluster.crash(machine);
  cluster.run(5s);
  for (int machine = 3; machine <= 3 + static_cast<int>(GetParam() % 5); ++machine)
    cluster.agent(machine).participant->force_recovery();
  cluster.run(10s);
  const std::optional<Address> leader = cluster.agent(3).participant->status().leader;
  ASSERT_TRUE(leader);
  for (int machine = 4; machine < 8; ++machine)
    EXPECT_EQ(cluster.agent(machine).participant->status().leader, leader);
  EXPECT_EQ(voter_addresses(cluster.agent(3)).size(), 3U);
  EXPECT_EQ(cluster.expulsions(), 0);
}

// Two survivors have logs, as one has that stood in for a voter. The word goes to one without, or to all.
TEST_P(Council, FormerVotersAreForcedIntoOneCouncil) {
  TestCluster& cluster = boot({.nodes = 8});
  for (const int machine : {6, 7}) {
    cluster.machines[machine].disk = cluster.machines[0].disk;
    cluster.restart(machine);
    ASSERT_TRUE(cluster.settles());
  }
  const int expulsions = cluster.expulsions();
  for (const int machine : {0, 1, 2}) cluster.crash(machine);
  cluster.run(5s);
  for (int machine = 3; machine <= (GetParam() % 2 == 0 ? 3 : 7); ++machine)
    cluster.agent(machine).participant->force_recovery();
  cluster.run(10s);
  const std::optional<Address> leader = cluster.agent(3).participant->status().leader;
  ASSERT_TRUE(leader);
  for (int machine = 4; machine < 8; ++machine) {
    cluster.isolate({machine});  // it then looks for a leader everywhere, and would find a rival
    cluster.run(2s);
    cluster.heal();
    cluster.run(4s);
  }
  for (int machine = 4; machine < 8; ++machine) {
    EXPECT_EQ(cluster.agent(machine).map().cluster, cluster.agent(3).map().cluster);
    EXPECT_EQ(cluster.agent(machine).participant->status().leader,
              cluster.agent(3).participant->status().leader);
  }
  EXPECT_EQ(cluster.expulsions(), expulsions);
}

// The cut-off leader's log ends in a change that was never committed, and the members have another.
TEST_P(Council, AForcedCouncilPrefersTheMembersMapToItsOwnOfTheSameVersion) {
  TestCluster& cluster = boot({.nodes = 6});
  const int leader = cluster.leader();
  const ClusterMap& map = cluster.agent(3).map();
  const MapVersion version = map.version;
  cluster.copy_time = 10s;
  cluster.isolate({leader});
  ASSERT_TRUE(cluster.run_until([&] { return map.version > version; }));
  for (const int other : {1, 2}) cluster.crash((leader + other) % 3);
  const ClusterMap before = map;
  cluster.heal();
  cluster.run(1s);
  cluster.agent(leader).participant->force_recovery();
  for (const Time end = cluster.now + 10s; map.version == before.version && cluster.now < end;)
    cluster.run(100us);
  EXPECT_GT(map.version, before.version);
  EXPECT_TRUE(map.shards == before.shards);
}

TEST_P(Council, AFewMembersThatAreCutOffCannotBeForcedToFormACouncil) {
  TestCluster& cluster = boot({.nodes = 8});
  cluster.isolate({6, 7});
  cluster.run(5s);
  cluster.agent(7).participant->force_recovery();
  cluster.run(10s);
  EXPECT_FALSE(cluster.agent(7).participant->status().leader);
}

TEST_P(Council, NorCanTheyIfOneOfThemWasOnceAVoter) {
  TestCluster& cluster = boot({.nodes = 8});
  cluster.machines[6].disk = cluster.machines[0].disk;
  cluster.restart(6);
  ASSERT_TRUE(cluster.settles());
  cluster.isolate({6, 7});
  cluster.run(5s);
  cluster.agent(6 + static_cast<int>(GetParam() % 2)).participant->force_recovery();
  cluster.run(10s);
  EXPECT_FALSE(cluster.agent(6).participant->status().leader);
  EXPECT_FALSE(cluster.agent(7).participant->status().leader);
}

TEST_P(Council, NorIfOneOfThemStandsInAsAVoter) {
  TestCluster& cluster = boot({.nodes = 9});
  cluster.crash(0);
  ASSERT_TRUE(cluster.settles());
  cluster.run(3s);
  const int stand_in =
      static_cast<int>(voter_addresses(cluster.agent(8)).rbegin()->ip - TestCluster::address(0).ip);
  const int other = stand_in == 8 ? 7 : 8;
  ASSERT_GT(stand_in, 2);
  cluster.isolate({stand_in, other});
  cluster.run(5s);
  cluster.agent(other).participant->force_recovery();
  cluster.run(10s);
  EXPECT_FALSE(cluster.agent(stand_in).participant->status().leader);
}

TEST_P(Council, ADomainThatIsPartlyBackIsNotCrowdedUntilItIsKnownToStaySmall) {
  const bool crashes = GetParam() % 2 == 0;
  TestCluster& cluster = make({.nodes = 8});
  for (int machine = 0; machine < 8; ++machine) cluster.machines[machine].domain = machine < 4 ? "a" : "b";
  cluster.start_all();
  const ClusterMap& map = cluster.agent(0).map();
  const auto seats_of_last = [&] {
    cluster.run(10s);
    return std::ranges::count_if(map.shards, [&](const Placement& each) {
      return std::ranges::count(each.chain, cluster.agent(7).id) > 0;
    });
  };
  std::vector<NodeId> gone;
  for (int machine = 4; machine < 8; ++machine) {
    ASSERT_TRUE(cluster.settles());
    EXPECT_TRUE(machine < 7 || seats_of_last() == std::ssize(map.shards)) << "a shard gave up its domain";
    gone.push_back(cluster.agent(machine).id);
    if (!crashes) cluster.agent(0).participant->drain(gone.back());
    ASSERT_TRUE(cluster.run_until([&] { return crashes || cluster.agent(machine).drained; }));
    cluster.crash(machine);
  }
  ASSERT_TRUE(cluster.settles());
  cluster.start(7);
  EXPECT_EQ(seats_of_last(), std::ssize(map.shards) / 2);
  cluster.pause(3, 1s);
  EXPECT_LE(seats_of_last(), std::ssize(map.shards) * 2 / 3 + 1);
  for (const NodeId node : gone) cluster.agent(0).participant->forget(node);
  cluster.run(kDomainStart);
  EXPECT_EQ(seats_of_last(), std::ssize(map.shards));
}

TEST_P(Council, StopsTakeTurnsButThoseOfOneDomainGoTogether) {
  TestCluster& cluster = boot({.nodes = 9, .domains = 3});
  const ClusterMap& map = cluster.agent(0).map();
  for (const int machine : {4, 7, 5, 8})
    cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
  const auto draining = [&] {
    std::multiset<std::string> domains;
    for (const auto& [node, member] : map.members) {
      if (member.draining) domains.insert(member.domain);
    }
    return domains;
  };
  ASSERT_TRUE(cluster.run_until([&] { return !draining().empty(); }));
  cluster.run(500ms);
  const std::multiset<std::string> first = draining();
  EXPECT_EQ(first.size(), 2U);
  EXPECT_EQ(first.count(*first.begin()), 2U);
  EXPECT_TRUE(cluster.run_until([&] { return draining().size() > draining().count(*first.begin()); }));
}

TEST_P(Council, StopsOfADomainThatHoldsEveryCopyOfAShardTakeTurns) {
  TestCluster& cluster = make({.nodes = 7});
  for (int machine = 0; machine < 7; ++machine) cluster.machines[machine].domain = machine < 5 ? "a" : "b";
  cluster.start_all();
  ASSERT_TRUE(cluster.settles());
  for (const int machine : {5, 6}) cluster.crash(machine);
  ASSERT_TRUE(cluster.settles());
  cluster.copy_time = 1h;
  for (const int machine : {3, 4})
    cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
  cluster.run(10s);
  const ClusterMap& map = cluster.agent(0).map();
  EXPECT_NE(map.find(cluster.agent(3).id)->draining, map.find(cluster.agent(4).id)->draining);
}

TEST_P(Council, ALateStopJoinsItsDomainsTurnThoughTheLeaderHasLeftWithIt) {
  TestCluster& cluster = boot({.nodes = 9, .domains = 3});
  const int leader = cluster.leader();
  const ClusterMap& map = cluster.agent((leader + 1) % 3).map();
  const auto stop = [&](int machine) {
    cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
  };
  cluster.copy_time = 10s;
  stop(leader);
  stop(leader + 3);
  cluster.run(3s);
  ASSERT_NE(cluster.leader(), leader);
  stop(leader + 6);
  cluster.run(500ms);
  EXPECT_TRUE(map.find(cluster.agent(leader + 6).id)->draining);
}

TEST_P(Council, AStuckDrainKeepsItsTurnForLongerThanAStopLastsButNotForEver) {
  TestCluster& cluster = boot({.nodes = 6});
  const ClusterMap& map = cluster.agent(0).map();
  const auto drains = [&](int machine) { return map.find(cluster.agent(machine).id)->draining; };
  cluster.copy_time = 1h;
  cluster.agent(3).participant->drain(cluster.agent(3).id);
  cluster.run(1s);
  for (const int machine : {4, 5})
    cluster.agent(machine).participant->drain_in_turn(cluster.agent(machine).id);
  cluster.run(62s);
  EXPECT_FALSE(drains(4) || drains(5));
  cluster.run(20s);
  EXPECT_NE(drains(4), drains(5));
}

TEST_P(Council, ALostShardIsRebornOnlyOnceEveryRunningNodeKnowsOfTheLoss) {
  TestCluster& cluster = boot({.nodes = 8, .settings = kManyShards});
  const ClusterMap& map = cluster.agent(cluster.leader()).map();
  const auto machine_of = [&](NodeId node) {
    return static_cast<int>(map.find(node)->address.ip - TestCluster::address(0).ip);
  };
  const auto placement = std::ranges::find_if(map.shards, [&](const Placement& each) {
    return std::ranges::all_of(each.chain,
                               [&](NodeId node) { return machine_of(node) > 2 && machine_of(node) < 7; });
  });
  ASSERT_NE(placement, map.shards.end());
  const Chain chain = placement->chain;
  for (const NodeId node : chain) cluster.crash(machine_of(node));
  cluster.run(10s);
  cluster.deaf_to_maps = 7;
  for (const NodeId node : chain) cluster.agent(1).participant->forget(node);
  cluster.run(2s);
  cluster.agent(1).participant->accept_loss();
  cluster.run(5s);
  ASSERT_EQ(count_lost(cluster.agent(7).map()), 0U);
  EXPECT_GT(count_lost(map), 0U);
  cluster.deaf_to_maps.reset();
  EXPECT_TRUE(cluster.settles());
}

TEST_P(Council, ThreeVotersNeverBecomeTwo) {
  TestCluster& cluster = boot({.nodes = 3});
  const auto stays_whole_until = [&](const std::function<bool()>& done) {
    EXPECT_TRUE(cluster.run_until([&] {
      EXPECT_EQ(voter_addresses(cluster.agent(0)).size(), 3U);
      return done();
    }));
  };
  cluster.agent(0).participant->drain(cluster.agent(2).id);
  stays_whole_until([&] { return cluster.agent(2).removed; });
  cluster.restart(2);
  stays_whole_until(
      [&] { return has_voter(cluster.agent(0).participant->status().voters, cluster.agent(2).id); });
}

TEST_P(Council, RestartOfEveryNodeIsACleanReboot) {
  TestCluster& cluster = boot();
  for (int machine = 0; machine < 5; ++machine) {
    cluster.crash(machine);
    cluster.machines[machine].settings.page_shards = 8;
  }
  for (int machine = 0; machine < 4; ++machine) cluster.start(machine);
  cluster.run(5s);
  EXPECT_THAT(cluster.agent(0).refusal, HasSubstr("node4"));
  cluster.start(4);
  ASSERT_TRUE(cluster.settles(2s));
  EXPECT_EQ(cluster.agent(0).map().shards.size(), 24U);
  for (const Placement& placement : cluster.agent(0).map().shards) EXPECT_EQ(placement.lost_at, 0U);
}

TEST_P(Council, ARebootedClusterGoesOnWithOtherPids) {
  TestCluster& cluster = boot();
  const ClusterMap old = cluster.agent(0).map();
  for (int machine = 0; machine < 5; ++machine) cluster.crash(machine);
  cluster.start_all();
  ASSERT_TRUE(cluster.settles());
  for (const auto& [node, member] : cluster.agent(0).map().members) {
    for (const auto& [earlier, was] : old.members) EXPECT_FALSE(was.pids.contains(member.pids.first));
  }
}

// The first machine is back, with no shard yet, as the last two stop.
TEST_P(Council, ANewcomerThatOutlivesTheClusterSeesALossOnlyIfItHadAnAnswer) {
  for (const bool had_an_answer : {false, true}) {
    TestCluster& cluster = make();
    cluster.start_all();
    ASSERT_TRUE(cluster.settles());
    for (const int machine : {0, 1, 2}) {
      cluster.agent(3).participant->drain(cluster.agent(machine).id);
      cluster.run(10s);
    }
    cluster.crash(0);
    cluster.crash(1);
    cluster.crash(2);
    for (const int machine : {0, 1, 2}) cluster.start(machine);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(0).incarnation != kNoIncarnation; }));
    if (had_an_answer) cluster.agent(0).participant->note_shard_answer();
    for (const int machine : {3, 4}) cluster.crash(machine);
    cluster.run(1s * cluster.draw(8));
    cluster.start_all();
    cluster.run(15s);
    const ClusterMap& map = cluster.agent(0).map();
    EXPECT_EQ(count_lost(map), had_an_answer ? map.shards.size() : 0);
    EXPECT_EQ(cluster.healthy(), !had_an_answer);
    for (const Placement& placement : map.shards) EXPECT_EQ(placement.lost_at, 0U);
  }
}

// One agent is still trying to hand its shards over when the others return.
TEST_P(Council, AnAgentThatOutlivesAStopOfAllMakesNoLossOfIt) {
  for (const bool is_stopping : {true, false}) {
    TestCluster& cluster = boot();
    const auto last = static_cast<int>(cluster.draw(5));
    const int late = last == 4 ? 3 : 4;
    if (is_stopping) cluster.agent(last).participant->note_stop();
    for (int machine = 0; machine < 5; ++machine) {
      if (machine != last) cluster.crash(machine);
    }
    for (int machine = 0; machine < 5; ++machine) {
      if (machine != last && machine != late) cluster.start(machine);
    }
    cluster.run(1s * cluster.draw(15));
    cluster.start(late);
    cluster.run(15s);
    const ClusterMap& map = cluster.agent(late).map();
    EXPECT_EQ(count_lost(map) == 0, is_stopping);
    EXPECT_EQ(map.members.size(), is_stopping ? 4 : 5);
    if (!is_stopping) continue;
    cluster.restart(last);
    EXPECT_TRUE(cluster.settles());
  }
}

TEST_P(Council, AnAgentThatStopsKeepsTheClusterAliveWhileNothingIsLost) {
  TestCluster& cluster = boot();
  for (const int machine : {0, 1, 2}) {
    cluster.agent(3).participant->drain(cluster.agent(machine).id);
    cluster.run(10s);
  }
  const ClusterId before = cluster.agent(3).map().cluster;
  cluster.agent(3).participant->note_stop();
  for (const int machine : {0, 1, 2, 4}) cluster.crash(machine);
  cluster.start_all();
  ASSERT_TRUE(cluster.settles());
  EXPECT_EQ(cluster.agent(0).map().cluster, before);
}

TEST_P(Council, FullDisksDoNotStopTheCouncil) {
  TestCluster& cluster = boot();
  for (TestCluster::Machine& machine : cluster.machines) machine.disk_full = true;
  expect_failover(cluster, cluster.leader(), 800ms, 3900ms);
  for (TestCluster::Machine& machine : cluster.machines) machine.disk_full = false;
  cluster.run(6s);
  EXPECT_FALSE(cluster.machines[cluster.leader()].disk.empty());
}

TEST_P(Council, DrainRetiresEvenTheLeader) {
  TestCluster& cluster = boot({.nodes = 3});
  for (int turn = 0; turn < 3; ++turn) {
    const int leader = cluster.leader();
    TestAgent& leaving = cluster.agent(leader);
    cluster.agent((leader + 1) % 3).participant->drain(leaving.id);
    ASSERT_TRUE(cluster.run_until([&] { return leaving.removed; }, 10s));
    EXPECT_TRUE(leaving.drained);
    cluster.restart(leader);
    ASSERT_TRUE(cluster.settles(5s));
    cluster.run(1s);
  }
  EXPECT_EQ(cluster.expulsions(), 0);
}

TEST_P(Council, NodeExpelledWhileDrainingComesBackBeforeItLeaves) {
  TestCluster& cluster = boot();
  const Incarnation last = cluster.agent(0).map().last_incarnation;
  cluster.pause(4, 6s);
  cluster.agent(0).participant->drain(cluster.agent(4).id);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.agent(4).removed; }, 10s));
  EXPECT_TRUE(cluster.agent(4).drained);
  EXPECT_EQ(cluster.agent(0).map().last_incarnation, last + 1);
}

TEST_P(Council, ShardsOfSilentNodesWaitUntilTheyAreForgotten) {
  TestCluster& cluster = boot({.nodes = 7});
  const ClusterMap& map = cluster.agent(cluster.leader()).map();
  const auto machine_of = [&](NodeId node) {
    return map.find(node)->address.ip - TestCluster::address(0).ip;
  };
  const auto placement = std::ranges::find_if(map.shards, [&](const Placement& each) {
    return std::ranges::all_of(each.chain, [&](NodeId node) { return machine_of(node) > 2; });
  });
  ASSERT_NE(placement, map.shards.end());
  const Chain chain = placement->chain;
  for (const NodeId node : chain) cluster.crash(static_cast<int>(machine_of(node)));
  cluster.run(20s);
  EXPECT_EQ(count_lost(map), 0U);
  for (const NodeId node : chain) cluster.agent(1).participant->forget(node);
  cluster.run(1s);
  EXPECT_GT(count_lost(map), 0U);
}

TEST_P(Council, RefusalsSayWhy) {
  TestCluster& cluster = make({.settings = {.pids_per_node = 1300000, .object_shards = 4, .page_shards = 4}});
  cluster.machines[3].settings.lease = 5s;
  for (int machine = 0; machine < 4; ++machine) cluster.start(machine);
  cluster.run(3s);
  cluster.start(4);
  cluster.run(2s);
  EXPECT_THAT(cluster.agent(3).refusal, HasSubstr("lease"));
  EXPECT_THAT(cluster.agent(4).refusal, HasSubstr("pid ranges"));
}

// All restart until an odd machine leads. Two are enough to hold shards.
TEST_P(Council, OddSettingsEndWithTheNodesThatHadThem) {
  for (const auto& [odd, return_corrected] : {std::pair(1, true), {1, false}, {2, true}}) {
    TestCluster& cluster = make({.nodes = 5, .voters = 5, .check_maps = false});
    const Settings usual = cluster.machines[4].settings;
    for (int machine = 0; machine < odd; ++machine) ++cluster.machines[machine].settings.pids_per_node;
    cluster.start_all();
    for (cluster.run(10s); cluster.agent(4).refusal.empty(); cluster.run(10s)) {
      for (int machine = 0; machine < 5; ++machine) cluster.crash(machine);
      cluster.start_all();
    }
    for (int machine = 0; machine < odd; ++machine) {
      cluster.crash(machine);
      cluster.machines[machine].settings = usual;
      if (return_corrected) cluster.start(machine);
    }
    // A lone member that is silent is most of the cluster, and is kept for a minute.
    ASSERT_TRUE(cluster.settles(return_corrected ? 10s : 70s)) << odd << " odd, return " << return_corrected;
    EXPECT_EQ(cluster.agent(4).map().settings, usual);
  }
}

TEST_P(Council, ANodeWithAnotherPagePolicyIsRefused) {
  TestCluster& cluster = make({.nodes = 7});
  cluster.machines[3].settings.pages = {.strict_saves = false};
  cluster.start_all();
  cluster.run(5s);
  EXPECT_THAT(cluster.agent(3).refusal, HasSubstr("(pages.strict_saves)"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Council, testing::Range<uint64_t>(0, 10));

TEST(LargeCouncil, AMemberThatGetsNoMapHasAsLongAsALinkWouldGiveIt) {
  TestCluster cluster({.nodes = 400, .check_maps = false});
  cluster.start_all();
  ASSERT_TRUE(cluster.settles());
  const ClusterMap& map = cluster.agent(0).map();
  cluster.deaf_to_maps = 399;
  cluster.agent(398).end_programs();
  const auto is_out = [&] { return map.find(cluster.agent(399).id)->suspected; };
  EXPECT_FALSE(cluster.run_until(is_out, 20s));
  EXPECT_TRUE(cluster.run_until(is_out, 20s));
}

TEST(LargeCouncil, AThousandNodesStartAndLoseTheirLeader) {
  TestCluster cluster({.nodes = 1000, .voters = 5, .domains = 25, .settings = {}, .check_maps = false});
  for (int machine = 999; machine >= 0; --machine) cluster.start(machine);
  ASSERT_TRUE(cluster.settles(5s));
  cluster.run(2s);
  const int leader = cluster.leader();
  EXPECT_LT(cluster.agent(0).map().version, 20U);
  EXPECT_LT(cluster.machines[leader].bytes_sent, size_t{32} << 20);

  const size_t by_leader = cluster.machines[leader].messages_sent;
  const size_t by_member = cluster.machines[500].messages_sent;
  cluster.run(1s);
  EXPECT_LT(cluster.machines[leader].messages_sent - by_leader, 300U);
  EXPECT_LT(cluster.machines[500].messages_sent - by_member, 25U);
  expect_failover(cluster, leader, 800ms, 3900ms);
}

}  // namespace
}  // namespace keyspan::council
