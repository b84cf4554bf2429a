// Random faults from a seed. COUNCIL_SEEDS=FIRST:COUNT picks other seeds, and COUNCIL_LOG=1 shows the log.

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/probe.h"
#include "council/testing/cluster_test.h"

namespace keyspan::council {
namespace {

class Chaos {
 public:
  explicit Chaos(uint64_t seed) : cluster_(options_for(seed)), old_disks_(cluster_.machines.size()) {
    cluster_.loss_percent = static_cast<int>(cluster_.draw(3) * cluster_.draw(8));
    cluster_.jitter = 1ms * (1 + cluster_.draw(30));
    cluster_.copy_time = 1ms * cluster_.draw(1000);
    // Recovery promises nothing if most disks lie, so only one machine's disk is ever old or wiped.
    bad_disk_ = pick();
  }

  void run() {
    cluster_.start_all();
    for (int fault = 0; fault < 40; ++fault) {
      strike();
      cluster_.run(1ms * cluster_.draw(cluster_.draw(3) == 0 ? 5000 : 400));
      restart_removed();
    }
    spdlog::info("healing");
    cluster_.heal();
    cluster_.loss_percent = 0;
    for (TestCluster::Machine& machine : cluster_.machines) machine.disk_full = false;
    cluster_.start_all();
    EXPECT_TRUE(recovers()) << cluster_.describe();
  }

 private:
  static TestOptions options_for(uint64_t seed) {
    std::mt19937_64 random(~seed);
    TestOptions options{.nodes = 3 + static_cast<int>(random() % 7), .seed = seed};
    options.voters = random() % 8 == 0 ? 1 : options.nodes >= 5 && random() % 2 == 0 ? 5 : 3;
    options.domains = random() % 2 == 0 ? 0 : 3;
    options.settings = {.copies = static_cast<uint8_t>(2 + random() % 2),
                        .lease = 1s * (1 + random() % 3),
                        .pids_per_node = 400000,
                        .object_shards = 4,
                        .page_shards = static_cast<uint16_t>(4 + random() % 30)};
    return options;
  }

  int pick() { return static_cast<int>(cluster_.draw(cluster_.machines.size())); }

  void strike() {
    const int machine = pick();
    const int other = pick();
    TestCluster::Machine& host = cluster_.machines[machine];
    TestAgent* agent = host.agent.get();
    const TestAgent* peer = cluster_.machines[other].agent.get();
    const int64_t kind = cluster_.draw(16);
    spdlog::info("{} ms: fault {} on node{} and node{}", (cluster_.now - Time(1h)) / 1ms, kind, machine,
                 other);
    switch (kind) {
      case 0:
        return cluster_.crash(machine);
      case 1:
      case 2:
        return cluster_.restart(machine);
      case 3:
        if (cluster_.options.voters == 1) return;
        cluster_.machines[bad_disk_].disk =
            cluster_.draw(2) == 0 ? old_disks_[bad_disk_] : std::vector<Bytes>();
        return cluster_.restart(bad_disk_);
      case 4:
        old_disks_[bad_disk_] = cluster_.machines[bad_disk_].disk;
        cluster_.machines[bad_disk_].disk_full = cluster_.options.voters > 1 && cluster_.draw(3) == 0;
        return;
      case 5:
        return cluster_.pause(machine, 1ms * cluster_.draw(5000));
      case 6:
        return cluster_.isolate({machine, other});
      case 7:
        for (int to = 0; to < cluster_.options.nodes; ++to) {
          if (cluster_.draw(2) == 0)
            cluster_.cuts.insert(other % 2 ? std::pair(machine, to) : std::pair(to, machine));
        }
        return;
      case 8:
        if (agent != nullptr) agent->end_programs();
        return;
      case 9:
        if (agent == nullptr || peer == nullptr || cluster_.draw(2) == 0) return;
        return cluster_.draw(2) == 0 ? agent->participant->drain(peer->id)
                                     : agent->participant->forget(peer->id);
      case 10:
        if (agent != nullptr) agent->participant->accept_loss();
        return;
      case 11:
      case 12:
        return cluster_.start_all();
      default:
        return cluster_.heal();
    }
  }

  void restart_removed() {
    for (int machine = 0; machine < cluster_.options.nodes; ++machine) {
      if (cluster_.machines[machine].agent && cluster_.agent(machine).removed) cluster_.restart(machine);
    }
  }

  // The operator accepts losses, ends drains that have too few nodes to finish, and forces a recovery only
  // when the council asks for that because of lost logs.
  bool recovers() {
    for (int second = 0; second < 90; ++second) {
      cluster_.run(1s);
      restart_removed();
      if (cluster_.healthy()) return true;
      for (int machine = 0; machine < cluster_.options.nodes; ++machine) {
        TestAgent& agent = cluster_.agent(machine);
        agent.participant->accept_loss();
        const std::string reason = agent.participant->status().waiting_for;
        if (second % 20 != 19) continue;
        if (reason.find("lost their logs") != std::string::npos) {
          KS_PROBE("test: operator forced a recovery");
          agent.participant->force_recovery();
        }
        if (reason.find("draining") != std::string::npos) {
          cluster_.restart(machine);
          break;
        }
      }
    }
    return false;
  }

  TestCluster cluster_;
  std::vector<std::vector<Bytes>> old_disks_;
  int bad_disk_ = 0;
};

TEST(CouncilChaos, KeepsItsPromisesAndRecovers) {
  const char* wanted = std::getenv("COUNCIL_SEEDS");
  const std::pair<std::string, std::string> range = absl::StrSplit(wanted != nullptr ? wanted : "0:150", ':');
  const uint64_t first = std::stoull(range.first);
  static std::mt19937_64 luck;
  bad_luck = [](const char*) { return luck() % 4 == 0; };
  for (uint64_t seed = first; seed < first + std::stoull(range.second) && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    luck.seed(seed);
    Chaos(seed).run();
  }
  bad_luck = nullptr;
  for (const Probe* probe : Probe::all()) std::cout << probe->hits << "\t" << probe->name << "\n";
}

}  // namespace
}  // namespace keyspan::council
