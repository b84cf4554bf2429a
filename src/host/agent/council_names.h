#pragma once

#include <future>

#include "agent/config.h"

namespace keyspan::agent {

// Looks up, again and again, the `council` names that had no address at the start. A lookup may take many
// seconds, so it has a thread of its own.
class CouncilNames {
 public:
  CouncilNames(council::Participant& council, std::vector<Address> known, std::vector<UnknownName> unknown)
      : council_(council), known_(std::move(known)), unknown_(std::move(unknown)) {}

  const std::vector<Address>& known() const { return known_; }
  const std::vector<UnknownName>& unknown() const { return unknown_; }

  void poll(Time now);
  Time next_deadline() const { return unknown_.empty() ? kNever : look_at_; }

 private:
  using Found = std::vector<std::pair<std::string, Address>>;

  void begin_lookup();
  void take(const std::string& host, const Address& address);

  council::Participant& council_;
  std::vector<Address> known_;
  std::vector<UnknownName> unknown_;
  std::future<Found> lookup_;
  Time look_at_;
  Duration pause_ = 250ms;
};

}  // namespace keyspan::agent
