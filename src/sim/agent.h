#pragma once

#include <deque>
#include <memory>

#include "node/node.h"
#include "sim/fabric.h"
#include "sim/hardware.h"
#include "sim/programs.h"

namespace keyspan::sim {

// One life of an agent process: the shipping Node, with simulated surroundings in place of Linux. It
// outlives its death, so that events which name it stay harmless.
class Agent final : public Endpoint, Network, council::Storage, node::Host, node::ShardThread {
 public:
  struct Hooks {
    std::function<void(const ClusterMap&)> on_map;
    std::function<void(const std::string& reason)> on_removed;
  };

  Agent(Simulation& sim, Fabric& fabric, Hardware& hardware, const node::Options& options, Hooks hooks);

  // Runs `action` in the agent's next turn, unless it is dead by then.
  void post(Action action);

  // Inputs pile up while it is stalled.
  void set_stalled(bool stalled);

  // Keeps its loop from everything else for so long, of which it has a processor for `work`.
  void occupy(Duration time, Duration work);

  // From now on it lends its shards for every step, and each loan lasts at least so long. Or it lends no
  // more.
  void lend_shards(std::optional<Duration> time);

  // As on SIGTERM: kills its programs, tells the council, and soon exits.
  void stop();
  void die(bool powered);

  bool alive() const { return node_.has_value(); }
  bool stopping() const { return stopping_; }
  int machine() const { return hardware_.index; }
  Time now() const { return hardware_.clock.now(); }
  NodeId id() const { return id_; }
  node::Node& node() { return *node_; }
  Ram& ram() { return ram_; }

  // Null unless an incarnation is under way.
  Programs* programs() const;
  void condemn(Incarnation incarnation);
  void on_programs_gone();

 private:
  void wake_at(Instant when);
  void take_turn();
  void after_work(Duration cost, Action output);
  void follow_drain();

  void receive(std::function<void(NetworkListener&)> input) override;
  void shake_hands() override;
  bool has_room_for_datagram() const override;

  void send(const Address& to, Lane lane, Bytes frame) override;
  void disconnect(const Address& to, Lane lane) override;
  void send_datagram(const Address& to, Topic topic, const Bytes& datagram) override;

  std::vector<Bytes> load() override { return hardware_.disk.records(); }
  void write(Mode mode, std::vector<Bytes> records, std::function<void(bool)> done) override;

  void on_map_changed() override;
  void on_admitted(PidRange pids, Time lease_end) override;
  void on_lease_extended(Time lease_end) override;
  void on_expelled(const std::string& reason) override;
  void on_refused(const std::string& reason) override;
  void on_removed(const std::string& reason, bool drained) override;
  void on_peer_message(NodeId /*from*/, const Bytes& /*note*/) override {}
  council::Vitals vitals() const override;

  bool is_wanted() const override { return lends_; }
  void run(std::function<void()> work, std::function<void()> done) override;
  void await_work() override;

  Simulation& sim_;
  Fabric& fabric_;
  Hardware& hardware_;
  const NodeId id_;
  const Hooks hooks_;
  Ram ram_;
  std::vector<std::unique_ptr<Programs>> incarnations_;
  std::deque<Action> inbox_;
  Instant next_turn_ = kEndOfTime;
  Instant busy_until_{};
  Duration work_{};  // beside that for packets
  int idle_turns_ = 0;
  Incarnation condemned_ = kNoIncarnation;
  bool lends_ = false;
  Duration least_loan_{};
  std::function<void()> shard_work_;  // until the shards' thread does it
  bool stalled_ = false;
  bool stopping_ = false;
  std::optional<node::Node> node_;
};

}  // namespace keyspan::sim
