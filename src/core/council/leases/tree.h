#pragma once

// A large cluster is a tree of two levels under its leader. The members fall into groups by address, and the
// longest-standing one of each is its lease relay: it hands news of the map down, and gathers renewals on
// their way up. So a join changes no path, and the renewals keep open the paths that news will take.

#include <optional>
#include <vector>

#include "model/cluster_map.h"

namespace keyspan::council {

// Near the square root of `nodes`. When it doubles, each group splits in two.
size_t group_count(size_t nodes);
size_t group_of(const Address& address, size_t groups);

// The members, longest-standing first.
std::vector<NodeId> by_seniority(const ClusterMap& map);

// Nothing for the leader, or in a cluster that is small enough for all to talk to it.
std::optional<Address> lease_relay_of(const ClusterMap& map, const Address& leader, const Address& address);

}  // namespace keyspan::council
