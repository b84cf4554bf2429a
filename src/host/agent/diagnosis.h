#pragma once

#include "admin/server.h"
#include "agent/program_search.h"
#include "agent/turns.h"

namespace keyspan::agent {

class Agent;

// Serves `keyspan top`, `blocked` and `profile`. Root sees everything. Any other user sees the objects that
// they own or made, and their own processes.
class Diagnosis {
 public:
  using Json = admin::Server::Json;
  using Reply = admin::Server::Reply;

  explicit Diagnosis(Agent& agent) : agent_(agent) {}

  // False if the command is none of its own. Throws if the request is malformed or cannot be served.
  bool serve(const Json& request, uint32_t user, Reply reply);

  // This node's answer to a question that serve() has put to all.
  void answer(const Json& question, const Reply& reply);

  ProgramSearch& program_search() { return program_search_; }

 private:
  void list_objects(const Json& request, uint32_t user, const Reply& reply);
  void list_pages(uint32_t user, Duration patience, const Reply& reply);
  void ask_every_node(const Json& question, Duration patience, const Reply& reply);

  Agent& agent_;
  ProgramSearch program_search_{agent_};
  Turns turns_{8};  // each request goes to every shard or node
};

}  // namespace keyspan::agent
