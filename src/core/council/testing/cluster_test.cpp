#include "council/testing/cluster_test.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>

#include "base/codec.h"
#include "council/map/delta.h"
#include "council/messages.h"

namespace keyspan::council {

TestAgent::TestAgent(TestCluster& cluster, int machine)
    : machine(machine),
      id(cluster.random() | 1),
      cluster_(cluster),
      clock_offset_(1s * cluster.draw(100000)) {
  const TestOptions& options = cluster.options;
  std::vector<Address> council(options.voters);
  for (int voter = 0; voter < options.voters; ++voter) council[voter] = TestCluster::address(voter);
  const std::string domain = options.domains == 0 ? cluster.machines[machine].domain
                                                  : fmt::format("rack{}", machine % options.domains);
  participant = std::make_unique<Participant>(
      Identity{id, TestCluster::address(machine), fmt::format("node{}", machine), domain,
               cluster.newest_.empty()},
      council, cluster.machines[machine].settings, *this, *this, *this, *this, cluster.random());
}

Time TestAgent::now() const { return cluster_.now + clock_offset_; }

void TestAgent::send(const Address& to, Lane /*lane*/, Bytes frame) {
  EXPECT_LE(frame.size(), kMaxFrame);
  cluster_.carry(machine, to, frame, false);
}

void TestAgent::send_datagram(const Address& to, Topic /*topic*/, const Bytes& datagram) {
  EXPECT_LE(datagram.size(), kMaxDatagram);
  cluster_.carry(machine, to, datagram, true);
}

std::vector<Bytes> TestAgent::load() { return cluster_.machines[machine].disk; }

void TestAgent::write(Mode mode, std::vector<Bytes> records, std::function<void(bool)> done) {
  const Duration hang = std::max<Duration>(cluster_.machines[machine].disk_hangs_until - cluster_.now, 0s);
  cluster_.later(hang + 1ms * (1 + cluster_.draw(5)), machine, id,
                 [this, mode, records = std::move(records), done = std::move(done)](TestAgent&) {
                   TestCluster::Machine& host = cluster_.machines[machine];
                   if (mode == Mode::Replace || host.disk_full) host.disk.clear();
                   if (!host.disk_full) host.disk.insert(host.disk.end(), records.begin(), records.end());
                   done(!host.disk_full);
                 });
}

void TestAgent::on_map_changed(const MapChange& change) {
  EXPECT_GT(map().version, std::exchange(version_, map().version));
  cluster_.check_map(map());
  if (cluster_.options.check_maps) {
    const MapChange real = difference(std::exchange(previous_, map()), map());
    for (const ShardId shard : real.shards) EXPECT_EQ(std::ranges::count(change.shards, shard), 1);
    for (const NodeId node : real.members) EXPECT_EQ(std::ranges::count(change.members, node), 1);
  }
  for (const ShardId shard : change.shards) {
    const std::optional<Move>& move = map().shards[shard].move;
    if (!move || move->source != id) continue;
    cluster_.later(cluster_.copy_time, machine, id, [shard, epoch = move->epoch](TestAgent& self) {
      self.participant->activate(shard, epoch);
    });
  }
  const Member* self = map().find(id);
  if (self != nullptr && self->draining && incarnation != kNoIncarnation) {
    cluster_.later(100ms, machine, id, [](TestAgent& agent) { agent.end_programs(); });
  }
}

void TestAgent::on_admitted(const Origin& origin, PidRange pids, Time deadline) {
  EXPECT_EQ(incarnation, kNoIncarnation);
  EXPECT_GT(pids.first, 300U);
  EXPECT_LE(pids.first + pids.count, 4194304U);
  for (const auto& [key, lease] : cluster_.leases_) {
    if (key.first != map().cluster || lease.until <= cluster_.now || deadline <= now()) continue;
    EXPECT_FALSE(lease.pids.contains(pids.first) || pids.contains(lease.pids.first)) << "pid ranges overlap";
  }
  incarnation = origin.incarnation;
  EXPECT_TRUE(cluster_.leases_.try_emplace({map().cluster, incarnation}, id, pids).second);
  on_lease_extended(deadline);
  if (map().find(id)->draining)
    cluster_.later(100ms, machine, id, [](TestAgent& self) { self.end_programs(); });
}

void TestAgent::on_lease_extended(Time deadline) {
  lease_ends = deadline;
  cluster_.leases_.at({map().cluster, incarnation}).until = deadline - clock_offset_;
  cluster_.check_lease(cluster_.newest_.at(map().cluster), incarnation);
}

void TestAgent::on_expelled(const std::string& reason) {
  EXPECT_FALSE(reason.empty());
  EXPECT_NE(incarnation, kNoIncarnation);
  ++expulsions;
  cluster_.later(1ms * cluster_.draw(100), machine, id, [](TestAgent& self) { self.end_programs(); });
}

void TestAgent::on_removed(const std::string& /*reason*/, bool was_drained) {
  EXPECT_FALSE(std::exchange(removed, true));
  drained = was_drained;
}

void TestAgent::end_programs() {
  if (incarnation == kNoIncarnation) return;
  cluster_.leases_.at({map().cluster, std::exchange(incarnation, kNoIncarnation)}).until = kLongAgo;
  participant->programs_gone();
}

TestCluster::TestCluster(const TestOptions& options)
    : options(options), random(options.seed), machines(options.nodes) {
  spdlog::set_level(std::getenv("COUNCIL_LOG") != nullptr ? spdlog::level::info : spdlog::level::off);
  for (Machine& machine : machines) machine.settings = options.settings;
}

TestCluster::~TestCluster() = default;

void TestCluster::start(int machine) {
  machines[machine].paused_until = now;
  machines[machine].agent = std::make_unique<TestAgent>(*this, machine);
  arm(agent(machine));
}

void TestCluster::start_all() {
  for (int machine = 0; machine < options.nodes; ++machine) {
    if (!machines[machine].agent) start(machine);
  }
}

void TestCluster::restart(int machine, bool wipe) {
  crash(machine);
  if (wipe) machines[machine].disk.clear();
  start(machine);
}

void TestCluster::isolate(const std::set<int>& side) {
  for (const int inside : side) {
    for (int outside = 0; outside < options.nodes; ++outside) {
      if (!side.contains(outside)) cuts.insert({{inside, outside}, {outside, inside}});
    }
  }
}

void TestCluster::later(Duration delay, int machine, NodeId life, std::function<void(TestAgent&)> action) {
  events_.emplace(now + delay, [this, machine, life, action = std::move(action)]() mutable {
    const Machine& host = machines[machine];
    if (!host.agent || (life != kNoNode && host.agent->id != life)) return;
    if (now < host.paused_until) return later(host.paused_until - now, machine, life, std::move(action));
    action(*host.agent);
    arm(*host.agent);
  });
}

void TestCluster::arm(TestAgent& agent) {
  const Time wake = now + std::max<Duration>(agent.participant->next_deadline() - agent.now(), 1us);
  if (wake >= agent.wake_at) return;
  agent.wake_at = wake;
  later(wake - now, agent.machine, agent.id, [wake](TestAgent& self) {
    if (self.wake_at != wake) return;
    self.wake_at = kNever;
    self.participant->tick();
  });
}

static bool carries_news(const Bytes& bytes) {
  std::optional<Message> message = decode<Message>(bytes);
  while (message && std::holds_alternative<Relayed>(*message))
    message = decode<Message>(std::get<Relayed>(*message).message);
  return message && std::holds_alternative<MapNews>(*message);
}

void TestCluster::carry(int from, const Address& to, const Bytes& bytes, bool datagram) {
  ++machines[from].messages_sent;
  machines[from].bytes_sent += bytes.size();
  const int target = static_cast<int>(to.ip - address(0).ip);
  if (target == deaf_to_maps && carries_news(bytes)) return;
  if ((from == narrow || target == narrow) && bytes.size() > narrow_bytes) return;
  if (!datagram && walls.contains({from, target})) return;
  if (cuts.contains({from, target}) || draw(100) < loss_percent) return;
  const bool faulty = datagram && loss_percent > 0;
  for (int copies = faulty && draw(50) == 0 ? 2 : 1; copies > 0; --copies) {
    const Duration straggle = faulty && draw(200) == 0 ? 1ms * draw(8000) : 0ms;
    later(200us + Duration(draw(jitter.count())) + straggle, target, kNoNode, [=](TestAgent& agent) {
      datagram ? agent.participant->on_datagram(address(from), bytes)
               : agent.participant->on_frame(address(from), bytes);
    });
  }
}

void TestCluster::run(Duration time) {
  const Time end = now + time;
  while (!events_.empty() && events_.begin()->first <= end) {
    auto event = events_.extract(events_.begin());
    now = event.key();
    event.mapped()();
  }
  now = end;
}

std::optional<Duration> TestCluster::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time start = now;
  while (!condition()) {
    if (now - start >= limit) return std::nullopt;
    run(10ms);
  }
  return now - start;
}

// No map may show an incarnation as expelled while its programs can still run.
void TestCluster::check_lease(const ClusterMap& map, Incarnation incarnation) {
  const Lease& lease = leases_.at({map.cluster, incarnation});
  const Origin origin{incarnation, lease.node};
  if (map.knows(origin) && map.standing(origin) == Standing::Expelled) {
    EXPECT_LT(lease.until + lease_margin(map.settings.lease), now)
        << "incarnation " << incarnation << " was expelled while leased";
  }
}

// A new chain may have two of three copies only if there was no third node, or if it has every node that
// is neither leaving nor expelled, and then it must. One who skips maps cannot tell.
static void expect_enough_copies(const ClusterMap& before, const ClusterMap& map, const Chain& chain) {
  const size_t reachable =
      std::ranges::count_if(map.members, [](const auto& each) { return !each.second.suspected; });
  const size_t distinct = std::set<NodeId>(chain.begin(), chain.end()).size();
  const size_t lasting = std::ranges::count_if(map.members, [](const auto& each) {
    return each.second.stays() || (!each.second.draining && each.second.incarnation != kNoIncarnation);
  });
  const bool has_all_that_stay = std::ranges::all_of(map.members, [&](const auto& each) {
    return !each.second.stays() || std::ranges::count(chain, each.first) != 0;
  });
  const bool may_be_short =
      reachable < 3 || (lasting < 3 && has_all_that_stay) || map.version != before.version + 1;
  EXPECT_EQ(distinct, chain.size());
  EXPECT_FALSE(distinct == 3 && lasting < 3 && map.version == before.version + 1);
  EXPECT_TRUE(distinct == map.settings.copies || (distinct == 2 && map.settings.copies == 3 && may_be_short));
}

void TestCluster::check_map(const ClusterMap& map) {
  if (options.check_maps) {
    const auto known = history_.try_emplace({map.cluster, map.version}, map).first;
    EXPECT_TRUE(known->second == map) << "two maps of version " << map.version;
  }
  ClusterMap& newest = newest_[map.cluster];
  if (map.version <= newest.version) return;
  const ClusterMap before = std::exchange(newest, map);
  EXPECT_GE(map.last_incarnation, before.last_incarnation);
  for (const auto& [key, lease] : leases_) {
    if (key.first == map.cluster) check_lease(map, key.second);
  }
  std::set<Address> addresses;
  for (const auto& [node, member] : map.members) {
    EXPECT_TRUE(addresses.insert(member.address).second);
    EXPECT_FALSE(departed_.contains({map.cluster, node})) << "a node came back into the map";
  }
  for (const auto& [node, member] : before.members) {
    if (map.find(node) == nullptr) departed_.emplace(map.cluster, node);
  }
  for (size_t shard = 0; shard < before.shards.size(); ++shard) {
    const Placement& was = before.shards[shard];
    const Placement& is = map.shards[shard];
    EXPECT_GE(is.epoch, was.epoch);
    if (is.epoch == was.epoch) {
      EXPECT_EQ(is.chain, was.chain);
      EXPECT_TRUE(!was.move || (is.move && (is.move == was.move || is.move->epoch > was.move->epoch)));
    }
    if (is.chain != was.chain && !is.chain.empty() && !(was.move && was.move->chain == is.chain)) {
      expect_enough_copies(before, map, is.chain);
    }
    if (is.move) {
      EXPECT_GT(is.move->epoch, is.epoch);
      EXPECT_EQ(std::ranges::count(is.chain, is.move->source), 1);
      if (is.move != was.move) expect_enough_copies(before, map, is.move->chain);
    }
    if (is.lost && is.epoch == was.epoch + 1 && !was.move) {
      for (const NodeId node : was.chain) EXPECT_EQ(map.find(node), nullptr);
    }
  }
}

bool TestCluster::healthy() const {
  const ClusterMap* map = nullptr;
  std::set<NodeId> running;
  for (const Machine& machine : machines) {
    const TestAgent* agent = machine.agent.get();
    if (agent == nullptr || agent->drained) continue;
    if (map == nullptr) map = &agent->map();
    if (agent->incarnation == kNoIncarnation || agent->map().version != map->version) return false;
    if (leases_.at({agent->map().cluster, agent->incarnation}).until < now + map->settings.lease / 2)
      return false;
    running.insert(agent->id);
  }
  if (map == nullptr) return false;
  for (const auto& [node, member] : map->members) {
    const bool runs = running.contains(node);
    if (member.suspected == runs || (member.incarnation != kNoIncarnation) != runs || member.draining)
      return false;
  }
  return std::ranges::all_of(map->shards, [&](const Placement& placement) {
    return !placement.move &&
           placement.chain.size() == std::min<size_t>(map->settings.copies, running.size()) &&
           std::ranges::all_of(placement.chain, [&](NodeId node) { return running.contains(node); });
  });
}

std::string TestCluster::describe() const {
  std::string text;
  for (const Machine& machine : machines) {
    if (!machine.agent) continue;
    const TestAgent& agent = *machine.agent;
    const Status status = agent.participant->status();
    text += fmt::format("node{}: map {}, incarnation {}, leader {}, {} voters, {} records{}; {}\n",
                        agent.machine, agent.map().version, agent.incarnation,
                        status.leader ? to_string(*status.leader) : "none", status.voters.size(),
                        machine.disk.size(), agent.removed ? ", removed" : "", status.waiting_for);
  }
  return text;
}

int TestCluster::leader() {
  for (const Machine& machine : machines) {
    if (machine.agent && machine.agent->participant->status().leader == address(machine.agent->machine)) {
      return machine.agent->machine;
    }
  }
  ADD_FAILURE() << "no leader";
  return 0;
}

int TestCluster::expulsions() const {
  int count = 0;
  for (const Machine& machine : machines) count += machine.agent ? machine.agent->expulsions : 0;
  return count;
}

}  // namespace keyspan::council
