#pragma once

#include <future>

#include "agent/config.h"

namespace keyspan::agent {

// Keeps looking up the names in `council`, since a listed machine may return or be replaced at another
// address. A lookup may take many seconds, so it has a thread of its own.
class CouncilNames {
 public:
  CouncilNames(node::Node& node, std::vector<ListedName> names) : node_(node), names_(std::move(names)) {}

  const std::vector<ListedName>& names() const { return names_; }
  const ListedName* first_unknown() const;  // that has never had an address; null if there is none

  // A name that has no address now keeps its last one.
  void poll(Time now);
  Time next_deadline() const { return check_at_; }

 private:
  using Found = std::vector<std::optional<Address>>;  // in the order of names_

  bool is_urgent() const;
  void begin_lookup();
  void take(ListedName& name, const Address& address);

  node::Node& node_;
  std::vector<ListedName> names_;
  std::future<Found> lookup_;
  Time check_at_;
  Time routine_at_;
};

}  // namespace keyspan::agent
