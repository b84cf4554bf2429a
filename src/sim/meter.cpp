#include "sim/meter.h"

namespace keyspan::sim {
namespace {

constexpr Duration kWindow = 250ms;

}  // namespace

Meter::Meter(Cluster& cluster) : cluster_(cluster), nodes_(cluster.blueprint().machines) {
  fmt::print("{:<16}{:>9} | {:^32} | {:^32} | {:>11} | {:>9} | {:>6} | {:>13}\n", "", "", "messages a node",
             "kB a node", "connections", "suspected", "frozen", "new");
  fmt::print(
      "{0:<16}{1:>9} | {2:>10}{3:>10}{4:>12} | {2:>10}{3:>10}{4:>12} | {3:>11} | {5:>9} | {5:>6} | "
      "{6:>6}{7:>7}\n",
      "phase", "seconds", "median", "worst", "peak/s", "most", "maps", "chains");
  cluster.sim().every(kWindow, [this] { sample(); });
}

void Meter::end_phase(const char* name) {
  sample();
  std::vector<uint64_t> messages;
  std::vector<uint64_t> bytes;
  size_t connections = 0;
  for (int machine : cluster_.everyone()) {
    Counts& node = nodes_[machine];
    messages.push_back(node.at_sample.messages - node.at_phase.messages);
    bytes.push_back(node.at_sample.bytes - node.at_phase.bytes);
    node.at_phase = node.at_sample;
    connections = std::max(connections, cluster_.fabric().connections(machine));
  }
  std::ranges::sort(messages);
  std::ranges::sort(bytes);
  const Instant now = cluster_.sim().now();
  const ClusterMap& map = cluster_.map();
  uint64_t epochs = 0;
  for (const Placement& placement : map.shards) epochs += placement.epoch;
  const size_t middle = nodes_.size() / 2;
  fmt::print("{:<16}{:9.3f} | {:10}{:10}{:12} | {:10}{:10}{:12} | {:11} | {:9} | {:6} | {:6}{:7}\n", name,
             seconds(now - std::exchange(began_, now)), messages[middle], messages.back(),
             peak_.messages * (1s / kWindow), bytes[middle] / 1000, bytes.back() / 1000,
             peak_.bytes * (1s / kWindow) / 1000, connections, std::exchange(most_suspected_, 0),
             std::exchange(most_frozen_, 0), map.version - version_, epochs - epochs_);
  std::fflush(stdout);
  version_ = map.version;
  epochs_ = epochs;
  peak_ = {};
}

void Meter::sample() {
  for (int machine : cluster_.everyone()) {
    const Traffic& now = cluster_.fabric().traffic(machine);
    const Traffic before = std::exchange(nodes_[machine].at_sample, now);
    peak_ = {std::max(peak_.messages, now.messages - before.messages),
             std::max(peak_.bytes, now.bytes - before.bytes)};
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
