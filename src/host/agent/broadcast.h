#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <nlohmann/json.hpp>

#include "node/node.h"

namespace keyspan::agent {

// Puts a question to every node, and collects the answers.
class Broadcast {
 public:
  using Json = nlohmann::json;

  using Reply = std::function<void(const Json&)>;

  // Gives this node's answer, now or later. It may throw if the question is malformed.
  using Answerer = std::function<void(const Json& question, const Reply&)>;

  Broadcast(node::Node& node, const Clock& clock, Answerer own)
      : node_(node), clock_(clock), own_(std::move(own)) {}

  // `done` gets an object with each answer under its node's name, or its address if a namesake has answered.
  // Silent nodes are left out. Given `only`, no other node is asked.
  void ask(const Json& question, Duration patience, Reply done, NodeId only = kNoNode);
  // This also waits for suspected nodes, until they are back or expelled.
  void ask_suspects_too(const Json& question, Duration patience, Reply done, NodeId only = kNoNode);
  void ask_those(bool (*is_asked)(const Member&), const Json& question, Duration patience, Reply done,
                 NodeId only = kNoNode);

  void on_peer_message(NodeId from, const Bytes& peer_message);
  void on_map_changed();  // no round waits for a node that has been expelled, even if it is back
  Time next_deadline() const;
  void tick();

 private:
  struct Round {
    Time deadline;
    absl::flat_hash_map<NodeId, Incarnation> awaited;
    Json answers = Json::object();
    Reply done;
  };

  void answer(NodeId asker, uint64_t number, const std::string& question);
  void finish(uint64_t number);

  node::Node& node_;
  const Clock& clock_;
  const Answerer own_;
  absl::btree_map<uint64_t, Round> open_;
  uint64_t last_number_ = 0;
};

}  // namespace keyspan::agent
