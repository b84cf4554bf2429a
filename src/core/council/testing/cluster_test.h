#pragma once

// A cluster of Participants on simulated time, with a faulty network and disks. It checks the council's
// safety promises after every step that could break one.

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "council/participant.h"
#include "council/timing.h"

namespace keyspan::council {

struct TestOptions {
  int nodes = 5;
  int voters = 3;
  int domains = 0;  // 0: each node is its own
  Settings settings{.object_shards = 16, .page_shards = 32};
  uint64_t seed = 1;
  bool check_maps = true;  // too slow for a very large cluster
};

class TestCluster;

// One life of an agent, with a stand-in for the layers above the council.
class TestAgent final : public Clock, public Network, public Storage, public Listener {
 public:
  TestAgent(TestCluster& cluster, int machine);

  Time now() const override;
  WallTime wall() const override { return {}; }
  void send(const Address& to, Lane lane, Bytes frame) override;
  void disconnect(const Address&, Lane) override {}
  void send_datagram(const Address& to, Topic topic, const Bytes& datagram) override;
  std::vector<Bytes> load() override;
  void write(Mode mode, std::vector<Bytes> records, std::function<void(bool)> done) override;

  void on_map_changed(const MapChange& change) override;
  void on_admitted(const Origin& origin, PidRange pids, Time deadline) override;
  void on_lease_extended(Time deadline) override;
  void on_expelled(const std::string& reason) override;
  void on_refused(const std::string& reason) override { refusal = reason; }
  void on_removed(const std::string& reason, bool was_drained) override;

  void end_programs();
  const ClusterMap& map() const { return participant->map(); }

  const int machine;
  const NodeId id;
  std::unique_ptr<Participant> participant;
  Incarnation incarnation = kNoIncarnation;  // while its programs exist
  Time lease_ends;
  Time wake_at = kNever;
  int expulsions = 0;
  std::string refusal;
  bool removed = false;
  bool drained = false;

 private:
  TestCluster& cluster_;
  Duration clock_offset_;
  ClusterMap previous_;
  MapVersion version_ = 0;
};

class TestCluster {
 public:
  struct Machine {
    std::unique_ptr<TestAgent> agent;
    Settings settings;
    std::string domain;
    std::vector<Bytes> disk;
    bool disk_full = false;
    Time disk_hangs_until;
    Time paused_until;
    size_t messages_sent = 0;
    size_t bytes_sent = 0;
  };

  explicit TestCluster(const TestOptions& options);
  ~TestCluster();

  void start(int machine);
  void start_all();
  void crash(int machine) { machines[machine].agent.reset(); }
  void restart(int machine, bool wipe = false);
  void pause(int machine, Duration time) { machines[machine].paused_until = now + time; }
  void isolate(const std::set<int>& side);
  void heal() { cuts.clear(); }

  void run(Duration time);
  // How long it took, or nothing if it was still false at the limit.
  std::optional<Duration> run_until(const std::function<bool()>& condition, Duration limit = 30s);
  bool settles(Duration limit = 30s) {
    return run_until([&] { return healthy(); }, limit).has_value();
  }

  // Every running agent is leased and has one map, in which every shard rests on running agents.
  bool healthy() const;
  std::string describe() const;
  TestAgent& agent(int machine) { return *machines[machine].agent; }
  int leader();
  int expulsions() const;
  int64_t draw(uint64_t below) { return static_cast<int64_t>(random() % below); }

  static Address address(int machine) { return {0x0a000000U + machine, 7460}; }

  const TestOptions options;
  std::mt19937_64 random;
  Time now{1h};
  std::vector<Machine> machines;
  std::set<std::pair<int, int>> cuts;   // from, to
  std::set<std::pair<int, int>> walls;  // the same, but datagrams pass
  std::optional<int> narrow;            // a machine whose port drops packets of over `narrow_bytes`
  std::optional<int> deaf_to_maps;      // a machine that keeps its lease, but gets no news
  size_t narrow_bytes = 1500;
  int loss_percent = 0;
  Duration jitter = 1ms;
  Duration copy_time = 20ms;

 private:
  friend class TestAgent;

  struct Lease {
    NodeId node = kNoNode;
    PidRange pids;
    Time until;  // on the simulation's clock
  };

  // Runs `action` on that life of the agent, if it still runs. kNoNode is whoever is there.
  void later(Duration delay, int machine, NodeId life, std::function<void(TestAgent&)> action);
  void carry(int from, const Address& to, const Bytes& bytes, bool datagram);
  void arm(TestAgent& agent);
  void check_map(const ClusterMap& map);
  void check_lease(const ClusterMap& map, Incarnation incarnation);

  std::multimap<Time, std::function<void()>> events_;
  std::map<std::pair<ClusterId, MapVersion>, ClusterMap> history_;
  std::map<ClusterId, ClusterMap> newest_;
  std::map<std::pair<ClusterId, Incarnation>, Lease> leases_;
  std::set<std::pair<ClusterId, NodeId>> departed_;
};

}  // namespace keyspan::council
