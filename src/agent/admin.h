#pragma once

#include "agent/admin_socket.h"
#include "agent/agent.h"

namespace keyspan::agent {

// Carries out one request from the admin socket, named by its "command".
void administer(Agent& agent, const AdminSocket::Json& request, const AdminSocket::Reply& reply);

}  // namespace keyspan::agent
