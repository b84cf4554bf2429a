#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/fields.h"

namespace keyspan {

using Uid = uint32_t;

// The users whose objects may not grow, because memory is short. Normally none.
struct Rationing {
  bool everyone = false;
  std::vector<Uid> users;

  bool any() const { return everyone || !users.empty(); }
  bool bars(Uid user) const { return everyone || std::ranges::find(users, user) != users.end(); }

  void add(const Rationing& other) {
    everyone |= other.everyone;
    for (Uid user : other.users) {
      if (!bars(user)) users.push_back(user);
    }
  }

  bool operator==(const Rationing&) const = default;
  KS_FIELDS(everyone, users)
};

}  // namespace keyspan
