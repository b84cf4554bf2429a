#include "council/leases/tree.h"

#include <algorithm>

#include "base/probe.h"

namespace keyspan::council {
namespace {

constexpr size_t kMostWithoutLeaseRelays = 16;
constexpr uint64_t kGolden = 0x9e3779b97f4a7c15;

// One that awaits admission comes last.
using Seniority = std::pair<bool, Incarnation>;
Seniority seniority(const Member* member) {
  return {member->incarnation == kNoIncarnation, member->incarnation};
}

}  // namespace

size_t group_count(size_t nodes) {
  size_t groups = 2;
  while (3 * groups * groups < nodes) groups *= 2;
  return groups;
}

size_t group_of(const Address& address, size_t groups) {
  const uint64_t mixed = (address.ip + (uint64_t{address.port} << 32)) * kGolden;
  return (mixed >> 32) * groups >> 32;
}

std::vector<NodeId> by_seniority(const ClusterMap& map) {
  std::vector<std::pair<Seniority, NodeId>> ranked;
  for (const auto& [node, member] : map.members) ranked.emplace_back(seniority(&member), node);
  std::ranges::sort(ranked);
  std::vector<NodeId> nodes;
  nodes.reserve(ranked.size());
  for (const auto& [rank, node] : ranked) nodes.push_back(node);
  return nodes;
}

std::optional<Address> lease_relay_of(const ClusterMap& map, const Address& leader, const Address& address) {
  if (address == leader) return std::nullopt;
  if (map.members.size() <= kMostWithoutLeaseRelays &&
      !KS_BAD_LUCK("council: a small cluster has lease relays"))
    return std::nullopt;
  std::vector<const Member*> group;
  for (const auto& [node, member] : map.members) {
    if (!member.suspected && member.address != leader) group.push_back(&member);
  }
  const size_t groups = group_count(group.size());
  std::erase_if(group, [&, own = group_of(address, groups)](const Member* member) {
    return group_of(member->address, groups) != own;
  });
  if (group.empty()) return std::nullopt;
  return std::ranges::min(group, {}, seniority)->address;
}

}  // namespace keyspan::council
