#pragma once

// What a node carries between the SpaceDirectory and the other shards, which cannot talk to each other.

#include "sysv/listing/gatherer.h"

namespace keyspan::sysv {

// A keeper's part in a change of settings, or in a count.
void spread_config(const SpaceConfig& config, ShardPort& port, Gatherer& gatherer, CallId id);

// Gets a home more of a space's quota. Unless that is refused, the call that needs it is to try again.
void borrow_memory(const Borrow& borrow, ShardId home, ShardPort& port, Gatherer& gatherer,
                   std::function<void(bool refused)> done);

}  // namespace keyspan::sysv
