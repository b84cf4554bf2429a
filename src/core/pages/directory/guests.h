#pragma once

#include <map>
#include <string>

#include "model/machine.h"
#include "pages/policy/heat.h"
#include "pages/protocol.h"

namespace keyspan::pages {

// Runs a remote execution's instructions on the page's bytes, and makes its answer.
RemoteExecResult run_remote_exec(RemoteExec& exec, const Origin& from, std::span<char, kPageSize> page,
                                 Heat& heat, WallTime now);

// The pages that other shards have lodged at this one. See Lodging.
class Guests {
 public:
  // `lost_at` is the shard's.
  void lodge(const Lodge& lodge, MapVersion lost_at, Heat& heat, WallTime now);
  Homecoming evict(const Evict& evict, MapVersion lost_at, Heat& heat);

  // Declined unless the remote execution's lodging is open and the page is still worth pinning.
  RemoteExecResult exec(RemoteExec& exec, const Origin& from, MapVersion lost_at, Heat& heat, WallTime now);
  void forget(SegmentId segment);

  KS_FIELDS(guests_)

 private:
  // Kept after its eviction, since the answer may not have reached its home, and to refuse a late Lodge.
  struct Guest {
    GrantNumber number = 0;
    bool open = false;
    std::string contents;  // empty if it was never open

    KS_FIELDS(number, open, contents)
  };

  std::map<std::pair<SegmentId, PageIndex>, Guest> guests_;
};

}  // namespace keyspan::pages
