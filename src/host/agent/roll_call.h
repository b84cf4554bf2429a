#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <nlohmann/json.hpp>

#include "node/node.h"

namespace keyspan::agent {

// Collects every node's activity, for `keyspan top` and `keyspan status`.
class RollCall {
 public:
  using Json = nlohmann::json;

  // `own` gives this node's answer.
  RollCall(node::Node& node, const Clock& clock, std::function<Json()> own)
      : node_(node), clock_(clock), own_(std::move(own)) {}

  // `done` gets an object with each answer under its node's name. Silent nodes are left out.
  void ask(Duration patience, std::function<void(const Json&)> done);

  void on_note(NodeId from, const Bytes& note);
  Time next_deadline() const;
  void tick();

 private:
  struct Round {
    Time deadline;
    absl::flat_hash_set<NodeId> awaited;
    Json answers = Json::object();
    std::function<void(const Json&)> done;
  };

  void finish(uint64_t number);

  node::Node& node_;
  const Clock& clock_;
  const std::function<Json()> own_;
  absl::btree_map<uint64_t, Round> open_;
  uint64_t last_number_ = 0;
};

}  // namespace keyspan::agent
