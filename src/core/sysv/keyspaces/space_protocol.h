#pragma once

// How the SpaceDirectory's decisions reach the shards and the nodes.

#include "sysv/call.h"

namespace keyspan::sysv {

// What every object shard must know of a space. As a notice it is a keeper's job: to send it to each in a
// Configure, and then say Configured.
struct SpaceConfig {
  KeySpaceId space = 0;
  uint64_t version = 0;  // from one counter for all spaces. With 0 it changes nothing, and only asks
  Overrides overrides;
  uint64_t restore = 0;    // the number of the restore that is under way, or 0
  uint64_t committed = 0;  // of the last one that succeeded
  SitePolicy policy;       // with the default space's, so that it outlives the directory

  uint64_t id() const { return version; }
  KS_FIELDS(space, version, overrides, restore, committed, policy)
};

// Also takes back the shard's unused part of the space's quota. Answered with Done, whose data is the
// shard's own Configured.
struct Configure {
  CallId call = 0;
  SpaceConfig config;

  KS_FIELDS(call, config)
};

struct Configured {
  KeySpaceId space = 0;
  uint64_t version = 0;
  uint64_t used = 0;   // by each shard at its own moment, so what has moved may count twice
  uint64_t least = 0;  // that each has used since its last config. So much was in use as this one set out
  std::optional<SpaceConfig> newest;  // that any has, if this one only asks

  KS_FIELDS(space, version, used, least, newest)
};

// To kSpacesShard, for a home that needs more of a space's quota. Answered with a MemoryLoan.
struct Borrow {
  CallId call = 0;
  KeySpaceId space = 0;
  uint64_t bytes = 0;

  KS_FIELDS(call, space, bytes)
};

// One of no bytes that is not refused means: try again.
struct MemoryLoan {
  uint64_t version = 0;  // it is void under any other SpaceConfig
  uint64_t bytes = 0;
  bool refused = false;

  KS_FIELDS(version, bytes, refused)
};

// To the home. Answered with Done, after which the borrower says Delivered to kSpacesShard.
struct Lend {
  CallId call = 0;
  KeySpaceId space = 0;
  MemoryLoan loan;

  KS_FIELDS(call, space, loan)
};

struct Delivered {
  CallId borrow = 0;
  KeySpaceId space = 0;

  KS_FIELDS(borrow, space)
};

// What every node must know. It is the data of the answer to a Watch.
struct Bulletin {
  struct Entry {
    KeySpaceId space = 0;
    std::string name;
    Overrides overrides;

    KS_FIELDS(space, name, overrides)
  };

  uint64_t version = 0;
  std::vector<Entry> spaces;            // that override anything
  KeySpaceId applicant = 0;             // the next Watch is to say how large a quota this one could have
  uint64_t wanted = 0;                  // by it, if that is more than it has
  std::vector<KeySpaceId> living;       // all spaces, if `wanted` is set
  std::vector<uint32_t> restored_pids;  // see NamedPids

  KS_FIELDS(version, spaces, applicant, wanted, living, restored_pids)
};

}  // namespace keyspan::sysv
