#pragma once

#include "spread/agent/guests.h"
#include "spread/agent/stand_ins.h"
#include "spread/agent/started_names.h"

namespace keyspan::agent {

// One incarnation's part in `keyspan run --spread`; see spread/protocol.h. It must go before the server does,
// and the loop must not turn in between.
class Spreader final : os::Task {
 public:
  Spreader(SpreadContext context, Broadcast& broadcast);
  ~Spreader() override;

  void on_peer_message(NodeId from, const Bytes& peer_message);
  void on_map_changed();
  void on_programs_killed() { guests_.fall_silent(); }
  void when_orphans_are_gone(int32_t target, std::function<void(bool has_others)> done) {
    guests_.when_orphans_are_gone(target, std::move(done));
  }

  // Takes the place of on_peer_message on a node that does not serve.
  static void refuse(node::Node& node, NodeId from, const Bytes& peer_message);

  // Serves a kill that is about this node's stand-ins; see abi/spread_marks.h. False for any other.
  bool serve(const programs::Signal& signal, const std::function<void(int error)>& done);

  // As Server::deliver, for a signal that may be from a spread worker, or for one.
  void deliver(const programs::Signal& signal, const programs::SignalRouter& route,
               const std::function<void(int error)>& done);

  // This node's answer to the question "load".
  Broadcast::Json load(NodeId asker) const;

  // Those programs of a plan, given as text, that its job has not started.
  std::string list_unstarted(const std::string& plan) const {
    return started_.missing_from(spread::Plan::parse(plan).value_or(spread::Plan{}));
  }

  Time eager_until() const { return context_.eagerness.until(); }
  bool is_stand_in(int32_t pid) const { return stand_ins_.contains(pid); }
  std::optional<Origin> host_of(int32_t pid) const { return stand_ins_.host_of(pid); }
  const Guests& guests() const { return guests_; }

 private:
  void deliver_here(const programs::Signal& signal, const std::function<void(int error)>& done);
  void note_start(uint64_t job, const std::string& name);
  bool poll() override;
  Time prepare_to_sleep() override;

  SpreadContext context_;
  Placer placer_;
  StartedNames started_;
  StandIns stand_ins_{context_, placer_, std::bind_front(&Spreader::note_start, this)};
  Guests guests_{context_, placer_, stand_ins_};
};

}  // namespace keyspan::agent
