#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/fields.h"
#include "model/ids.h"

namespace keyspan {

using Uid = uint32_t;

// Enough of a key space's id to tell the living ones apart.
using SpaceTag = uint32_t;

// To whom memory is charged: a user, in a key space. In the default space it equals the user's id.
using Account = uint64_t;

inline Account account_of(Uid user, KeySpaceId space) { return space << 32 | user; }
inline Uid user_of(Account account) { return static_cast<Uid>(account); }
inline SpaceTag tag_of(Account account) { return account >> 32; }

// Undo lists are outside a space's quota, so they have a tag of their own.
inline SpaceTag undo_tag_of(KeySpaceId space) { return static_cast<SpaceTag>(space) ^ 1U << 31; }
inline Account undo_account_of(Uid user, KeySpaceId space) { return account_of(user, undo_tag_of(space)); }

// Snapshots' copies are charged to this id, which no user has. They only borrow memory that nothing else
// needs.
inline constexpr Uid kSnapshots = UINT32_MAX;

// The users whose objects may not grow, because memory is short. Normally none.
struct Rationing {
  bool everyone = false;
  std::vector<Uid> users;
  std::vector<SpaceTag> exempt;  // spaces with quotas, and their undo lists, ascending

  bool any() const { return everyone || !users.empty(); }
  bool bars(Account account) const {
    return (everyone || std::ranges::count(users, user_of(account)) != 0) &&
           !std::ranges::binary_search(exempt, tag_of(account));
  }

  void add(const Rationing& other) {
    if (!other.any()) return;
    if (!any()) exempt = other.exempt;
    std::erase_if(exempt, [&](SpaceTag space) { return !std::ranges::binary_search(other.exempt, space); });
    everyone |= other.everyone;
    for (Uid user : other.users) {
      if (!everyone && std::ranges::count(users, user) == 0) users.push_back(user);
    }
  }

  bool operator==(const Rationing&) const = default;
  KS_FIELDS(everyone, users, exempt)
};

}  // namespace keyspan
