#include "sim/map_audit.h"

#include <ranges>

#include "base/probe.h"

namespace keyspan::sim {
namespace {

constexpr size_t kVersionsKept = 32;
constexpr size_t kMostShardsTraced = 64;

}  // namespace

void MapAudit::on_map(const ClusterMap& map) {
  if (map.cluster != newest_.cluster) {
    for (const auto& [id, member] : newest_.members) {
      Agent& node = agent(id);
      sim_.require(!node.alive() || new_cluster_allowed_,
                   "council: the cluster started anew while node{} lived", node.machine());
      sim_.require(node.programs() == nullptr || !node.programs()->running(),
                   "council: the cluster started anew while programs ran on node{}", node.machine());
    }
    newest_ = {};
    recent_.clear();
  }
  if (const auto seen = recent_.find(map.version); seen != recent_.end()) {
    sim_.require(seen->second == map, "council: two nodes differ on version {} of the map", map.version);
  }
  if (map.version <= newest_.version) return;
  check_members(map);
  check_pids(map);
  newest_.settings = map.settings;
  newest_.shards.resize(map.shards.size());
  const bool rebooted = is_reboot(map);
  for (size_t shard = 0; shard < map.shards.size(); ++shard) {
    if (newest_.shards[shard] != map.shards[shard])
      check_shard(shard, newest_.shards[shard], map.shards[shard], rebooted);
  }
  newest_ = recent_[map.version] = map;
  if (recent_.size() > kVersionsKept) recent_.erase(recent_.begin());
}

void MapAudit::check_members(const ClusterMap& map) {
  const auto count = [&](auto test) { return std::ranges::count_if(std::views::values(map.members), test); };
  sim_.require(count(&Member::is_relieved) == 0 || count([](const Member& each) {
                                                     return each.stays() && !each.is_relieved();
                                                   }) >= map.settings.copies,
               "council: reliefs leave fewer nodes than copies");
  for (const auto& [id, before] : newest_.members) {
    const Member* after = map.find(id);
    if (after != nullptr && *after == before) continue;
    Agent& node = agent(id);
    sim_.note(
        "map {}: node{} is {}", map.version, node.machine(),
        after == nullptr
            ? "out"
            : fmt::format("incarnation {}{}{}{}", after->incarnation, after->suspected ? ", suspected" : "",
                          after->draining ? ", draining" : "", after->is_relieved() ? ", relieved" : ""));
    if (before.incarnation == kNoIncarnation ||
        (after != nullptr && after->incarnation == before.incarnation)) {
      continue;
    }
    node.condemn(before.incarnation);
    sim_.require(!node.alive() || excused_.contains(node.machine()), "council: node{} was wrongly expelled",
                 node.machine());
  }
}

void MapAudit::check_pids(const ClusterMap& map) const {
  std::multimap<uint32_t, uint32_t> ranges;
  for (const auto& [id, member] : map.members) {
    if (member.incarnation != kNoIncarnation) ranges.emplace(member.pids.first, member.pids.count);
  }
  uint32_t next_free = 0;
  for (const auto& [first, count] : ranges) {
    sim_.require(first >= std::exchange(next_free, first + count), "council: two nodes share pid {}", first);
  }
}

// Every shard is born again, and no member has ever held one.
bool MapAudit::is_reboot(const ClusterMap& map) const {
  return std::ranges::equal(newest_.shards, map.shards, std::less(), &Placement::birth, &Placement::birth) &&
         std::ranges::none_of(map.members, [&](const auto& entry) { return holders_.contains(entry.first); });
}

void MapAudit::check_shard(ShardId shard, const Placement& before, const Placement& after, bool is_reboot) {
  if (newest_.shards.size() <= kMostShardsTraced) {
    sim_.note("map: shard {} epoch {} is on {}{}{}", shard, after.epoch, describe(after.chain),
              after.lost ? " lost" : "",
              after.move ? fmt::format(", and node{} moves it to {} for epoch {}",
                                       agent(after.move->source).machine(), describe(after.move->chain),
                                       after.move->epoch)
                         : "");
  }
  sim_.require(after.epoch >= before.epoch, "council: the epoch of shard {} went back", shard);

  holders_.insert(after.chain.begin(), after.chain.end());
  std::set<int> machines;
  for (NodeId id : after.chain) machines.insert(agent(id).machine());
  sim_.require(after.chain.empty() || std::ssize(machines) >= std::min<int>(newest_.settings.copies, 2),
               "council: shard {} is active on one machine", shard);

  if (before.chain.empty() || (!after.lost && after.birth == before.birth)) return;
  const auto all_dead = [&](const Chain& chain) {
    return std::ranges::none_of(chain, [&](NodeId id) { return agent(id).alive() && !agent(id).stopping(); });
  };
  sim_.require(all_dead(before.chain) || (before.move && all_dead(before.move->chain)),
               "council: shard {} was given up while a copy lived on {}", shard, describe(before.chain));
  sim_.require(after.lost || after.lost_at > before.lost_at || is_reboot,
               "council: shard {} restarted empty in silence", shard);
  KS_PROBE("sim: a shard lost every copy");
  (newest_.settings.holds_pages(shard) ? pages_lost_ : objects_lost_) = true;
}

std::string MapAudit::describe(const Chain& chain) const {
  std::vector<std::string> names;
  for (NodeId id : chain)
    names.push_back(fmt::format("{}{}", agent(id).machine(), agent(id).alive() ? "" : " (dead)"));
  return fmt::format("[{}]", fmt::join(names, ", "));
}

}  // namespace keyspan::sim
