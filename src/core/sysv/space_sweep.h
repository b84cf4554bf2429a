#pragma once

#include "sysv/gatherer.h"

namespace keyspan::sysv {

// A keeper's part in removing spaces. Every shard closes them and names their objects, and each of those then
// gets an ordinary IPC_RMID: so sleepers, open offers and attached segments fare as they always do.
// `last_id` numbers the gatherings.
void sweep_spaces(SpaceRange spaces, const Settings& settings, Gatherer& gatherer, CallId& last_id,
                  std::function<void()> done);

}  // namespace keyspan::sysv
