#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <string>

#include "base/time.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::programs {

// How long each key space's threads have waited on this node, for the metrics. Users make the spaces, so only
// a few are kept apart. One that has ended stays until its place is needed, so that a scrape still finds it.
class SpaceTimes {
 public:
  enum Kind : uint8_t { Calls, Pages, Saves };
  using Times = std::array<Duration, 3>;  // by Kind

  static constexpr size_t kMostSpaces = 64;
  static constexpr Duration kKeptIdle = 5min;
  static constexpr char kOthers[] = "(others)";  // which no space can be called

  // `name_of` gives an empty name for a space that has no process here.
  void set_names(std::function<std::string(sysv::KeySpaceId)> name_of) { name_of_ = std::move(name_of); }

  void add(sysv::KeySpaceId space, Kind kind, Time since, Time now) {
    const auto known = spaces_.find(space);
    Entry& entry = known != spaces_.end() ? known->second : admit(space, now);
    entry.times[kind] += now - since;
    entry.last = now;
  }

  // No name comes twice.
  void visit(const std::function<void(const std::string& name, const Times&)>& visitor) const;

 private:
  struct Entry {
    std::string name;
    Times times{};
    Time last;
  };

  Entry& admit(sysv::KeySpaceId space, Time now);

  std::function<std::string(sysv::KeySpaceId)> name_of_ = [](sysv::KeySpaceId) { return std::string(); };
  absl::flat_hash_map<sysv::KeySpaceId, Entry> spaces_;
  Entry others_{kOthers};
  Time full_until_;  // so that the others' calls do not each look for a place
};

}  // namespace keyspan::programs
