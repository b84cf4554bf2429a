#include "sim/meter.h"

namespace keyspan::sim {
namespace {

constexpr Duration kWindow = 250ms;

}  // namespace

Meter::Meter(Cluster& cluster) : cluster_(cluster), nodes_(cluster.blueprint().machines) {
  fmt::print("{:24}|{:^32}|{:^21}|{:^21}|{:^6}|{:^28}|{:^14}|{:^12}\n", "", "packets a node", "kB a node",
             "handshakes a node", "links", "thousands sent in all", "most nodes", "new");
  fmt::print(
      "{0:<16}{1:>8}|{2:>8}{3:>8}{4:>8}{5:>8}|{2:>7}{3:>7}{4:>7}|{2:>7}{3:>7}{4:>7}|{4:>6}|"
      "council  pings parcel frames|suspect frozen| maps chains\n",
      "phase", "seconds", "median", "leader", "worst", "peak/s");
  cluster.sim().every(kWindow, [this] { sample(); });
}

// In this phase: for the median node, the leader and the busiest node.
std::string Meter::spread(uint64_t Traffic::* field, uint64_t unit, int width) const {
  std::vector<uint64_t> counts;
  counts.reserve(nodes_.size());
  for (const Counts& node : nodes_) counts.push_back((node.at_sample.*field - node.at_phase.*field) / unit);
  const int leader = cluster_.leader();
  const uint64_t of_leader = leader < 0 ? 0 : counts[leader];
  std::ranges::sort(counts);
  return fmt::format("{1:{0}}{2:{0}}{3:{0}}", width, counts[counts.size() / 2], of_leader, counts.back());
}

void Meter::end_phase(const char* name) {
  sample();
  size_t connections = 0;
  for (int machine : cluster_.everyone())
    connections = std::max(connections, cluster_.fabric().connections(machine));
  std::string sent;
  for (size_t kind = 0; kind < census_.size(); ++kind)
    sent += fmt::format("{:7}", (cluster_.fabric().census()[kind] - census_[kind]) / 1000);
  const Instant now = cluster_.sim().now();
  const ClusterMap& map = cluster_.map();
  uint64_t epochs = 0;
  for (const Placement& placement : map.shards) epochs += placement.epoch;
  fmt::print("{:<16}{:8.2f}|{}{:8}|{}|{}|{:6}|{}|{:7}{:7}|{:5}{:7}\n", name,
             seconds(now - std::exchange(began_, now)), spread(&Traffic::messages, 1, 8),
             std::exchange(peak_, 0) * (1s / kWindow), spread(&Traffic::bytes, 1000, 7),
             spread(&Traffic::handshakes, 1, 7), connections, sent, std::exchange(most_suspected_, 0),
             std::exchange(most_frozen_, 0), map.version - version_, epochs - epochs_);
  std::fflush(stdout);
  for (Counts& node : nodes_) node.at_phase = node.at_sample;
  census_ = cluster_.fabric().census();
  version_ = map.version;
  epochs_ = epochs;
}

void Meter::sample() {
  for (int machine : cluster_.everyone()) {
    const Traffic& now = cluster_.fabric().traffic(machine);
    peak_ = std::max(peak_, now.messages - std::exchange(nodes_[machine].at_sample, now).messages);
  }
  const size_t suspected =
      std::ranges::count_if(cluster_.map().members, [](const auto& each) { return each.second.suspected; });
  most_suspected_ = std::max(most_suspected_, suspected);
  const size_t frozen = std::ranges::count_if(cluster_.everyone(), [&](int machine) {
    return cluster_.programs(machine) != nullptr && !cluster_.programs(machine)->running();
  });
  most_frozen_ = std::max(most_frozen_, frozen);
}

}  // namespace keyspan::sim
