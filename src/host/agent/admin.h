#pragma once

#include "admin/server.h"
#include "agent/agent.h"

namespace keyspan::agent {

// The part of the status that any user may see.
admin::Server::Json health(Agent& agent);

// Carries out one request from the admin socket, named by its "command".
void administer(Agent& agent, const admin::Server::Json& request, const admin::Server::Reply& reply);

}  // namespace keyspan::agent
