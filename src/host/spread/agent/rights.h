#pragma once

#include "programs/credentials.h"
#include "spread/protocol.h"

namespace keyspan::agent {

// A guest descends from an agent, and is given only what is here. So this throws, with the reason, for a
// process that is confined in any other way than the agent is. It touches no user's file system.
spread::Rights rights_to_carry(const programs::Peer& peer, bool is_local_cluster);

}  // namespace keyspan::agent
