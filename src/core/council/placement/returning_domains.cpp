#include "council/placement/returning_domains.h"

namespace keyspan::council {

void ReturningDomains::on_map(const ClusterMap& map, Time now) {
  absl::btree_map<std::string_view, Domain> counts;
  for (const auto& [node, member] : map.members) {
    if (member.domain.empty()) continue;
    domains_.try_emplace(member.domain);
    Domain& count = counts[member.domain];
    count.staying += member.stays() ? 1 : 0;
    count.silent += member.suspected && !member.forgotten ? 1 : 0;
  }
  for (auto& [name, domain] : domains_) {
    const Domain& count = counts[name];
    domain.usual = std::max(domain.has_settled(now) ? domain.staying : domain.usual, count.staying);
    if (count.staying > std::exchange(domain.staying, count.staying)) domain.grew_at = now;
    domain.silent = count.silent;
  }
}

Domains ReturningDomains::at(Time now) const {
  Domains returning;
  for (const auto& [name, domain] : domains_) {
    if (domain.silent > 0 || (domain.staying < domain.usual && !domain.has_settled(now)))
      returning.insert(name);
  }
  return returning;
}

}  // namespace keyspan::council
