#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>

#include "agent/broadcast.h"

namespace keyspan::agent {

// A note in the data folder names the last agent that a shutdown ended. The next start tells a shutdown that
// missed some nodes from a crash by it.
void write_shutdown_note(const std::filesystem::path& data_dir, NodeId node);
NodeId read_shutdown_note(const std::filesystem::path& data_dir);

// This agent's part in `keyspan shutdown`, in which every agent ends and hands nothing over.
class Shutdown {
 public:
  // `stop` is called once, when this agent hears the order.
  Shutdown(node::Node& node, const Clock& clock, Broadcast& broadcast, std::function<void()> stop)
      : node_(node), clock_(clock), broadcast_(broadcast), stop_(std::move(stop)) {}

  // Passes an operator's order to every member. The reply names those that did not confirm it.
  void order(Broadcast::Reply reply, bool is_saved = false);
  void obey();

  bool has_begun() const { return ends_at_ != kNever; }

  // Call it often once it has begun. True when the agent may end.
  bool advance();

 private:
  void on_answers(const Broadcast::Json& answers);

  node::Node& node_;
  const Clock& clock_;
  Broadcast& broadcast_;
  const std::function<void()> stop_;
  Time ends_at_ = kNever;

  std::vector<Broadcast::Reply> operators_;
  absl::flat_hash_set<NodeId> confirmed_;
  std::vector<NodeId> silent_;
  bool is_saved_ = false;
  bool asking_ = false;
  Time give_up_at_;
};

}  // namespace keyspan::agent
