#pragma once

// A key space is to the cluster what an IPC namespace is to a machine. See journal/decisions/key-spaces.md.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "model/ids.h"
#include "sysv/keyspaces/space_settings.h"

namespace keyspan::sysv {

using keyspan::KeySpaceId;

// It always exists, has no owner, and lets anyone in.
inline constexpr KeySpaceId kDefaultSpace = 0;
inline constexpr std::string_view kDefaultSpaceName = "default";

inline constexpr size_t kMaxSpaceName = 64;
inline constexpr size_t kMaxSpaceGuests = 64;  // users, and as many groups
inline constexpr size_t kMaxSpacesPerUser = 256;
inline constexpr size_t kMaxUsersSpaces = 16384;  // in all. Root's count against neither limit

// The part of a space's id that decides where its keys live. A restored space gets an id with the same.
inline uint8_t salt_of(KeySpaceId space) { return static_cast<uint8_t>(space); }

// Letters, digits and "_.:-", from a letter or a digit.
bool is_space_name(std::string_view name);
std::string bad_name_text(std::string_view name);

// Only root makes such a space, and never by entering it. So no user can take a scheduler's name first, and a
// late task cannot bring its job's space back.
inline bool is_reserved_name(std::string_view name) { return name.find(':') != std::string_view::npos; }

// Who may enter, besides the owner and root.
struct Guests {
  std::vector<uint32_t> users;
  std::vector<uint32_t> groups;

  KS_FIELDS(users, groups)
};

struct SpaceRecord {
  KeySpaceId id = kDefaultSpace;
  std::string name;
  uint32_t owner = 0;
  uint32_t creator = 0;
  Guests guests;
  Overrides overrides;

  KS_FIELDS(id, name, owner, creator, guests, overrides)
};

// A request to the SpaceDirectory.
struct SpaceCall {
  enum class Verb : uint8_t {
    // Gives the id, of a new space if need be. Given a `space`, no other will do. It is in use until a Leave.
    Enter,
    Create,   // gives the id, also of a space that `owner` has already
    Allow,    // replaces the guests
    Remove,   // gives the id, once the objects are removed
    List,     // the data is an encoded std::vector<SpaceRecord>, of those that the caller may enter
    Release,  // ends the holder's hold, and has the space removed once it is unused
    Leave,    // takes back `entries` of this node's Enters, whose programs have all ended
    // Applies `overrides`, as Create does. With ERANGE, ENOMEM and EDQUOT, the data is encoded Overrides: the
    // cap, the room or the use that is in the way.
    Set,
    SetDefaults,  // these two give an encoded SitePolicy
    SetCaps,      // for `owner`
    Watch,    // answered once the Bulletin's version is not `number`; `room` is for the last one's applicant
    Restore,  // gives the id of an empty space with the salt of `space`, which is part of restore `number`
    Commit,   // these two end that restore, and give the number of its spaces
    Abort,
    Describe,  // for one who may manage it: the data is an encoded SpaceRecord
    Freeze,    // keeps every change waiting, until a Thaw with this `number` or its node's expulsion
    Thaw,
  };

  Verb verb = Verb::List;
  std::string name;
  uint32_t owner = 0;
  Guests guests;
  std::string holder;  // with Create, begins a hold
  KeySpaceId space = kDefaultSpace;
  uint64_t entries = 0;
  Overrides overrides;
  bool resets = false;  // what was set before is forgotten
  uint64_t number = 0;
  uint64_t room = 0;
  SitePolicy policy;           // that a Commit adds, for root
  std::vector<uint32_t> pids;  // that a Commit's snapshot names

  KS_FIELDS(verb, name, owner, guests, holder, space, entries, overrides, resets, number, room, policy, pids)
};

// Both ends are in it.
struct SpaceRange {
  KeySpaceId first = 0;
  KeySpaceId last = 0;

  bool contains(KeySpaceId space) const { return first <= space && space <= last; }
  KS_FIELDS(first, last)
};

}  // namespace keyspan::sysv
