#pragma once

#include "sysv/listing/gatherer.h"

namespace keyspan::sysv {

// A keeper's part in removing spaces. Every shard closes them and names their objects, and each of those then
// gets an ordinary IPC_RMID: so sleepers, open offers and attached segments fare as they always do.
// `last_id` numbers the gatherings.
void sweep_spaces(SpaceRange spaces, const Settings& settings, Gatherer& gatherer, CallId& last_id,
                  std::function<void()> done);

// A keeper's part in the rebirth of a shard, which has forgotten the spaces' settings and removals. If the
// directory is lost too, its own rebirth will close them all.
void remind_of_removals(ShardId shard, ShardPort& port, Gatherer& gatherer, CallId id);

}  // namespace keyspan::sysv
