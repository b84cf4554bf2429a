#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/debris.h"
#include "node/poll_policy.h"
#include "replication/shard_host.h"

namespace keyspan::node {

// A second thread for a node's shards: Linux's in an agent, or an actor of the simulator.
class ShardThread {
 public:
  virtual ~ShardThread() = default;

  // Whether steps are worth a hand-over now.
  virtual bool is_wanted() const = 0;

  // Runs `work` there, and later `done` on the node's thread, outside the node's methods. One at a time.
  virtual void run(std::function<void()> work, std::function<void()> done) = 0;

  // Returns once the work has ended. It does not call `done`.
  virtual void await_work() = 0;
};

// A node's shards, of objects and pages alike, and the line of messages that wait for them.
//
// The shards are either at home, where the node's thread runs them, or lent to the other thread with one
// batch of steps. They have their own map, and reach the rest of the node only by messages. So to everyone
// else a loan looks like a delay of those messages, in order, and of the map, which the protocol must bear
// anyway. The node never waits for a loan, except in bytes_of(). See journal/decisions/shard-loops.md.
class ShardLoop final : replication::Post {
 public:
  ShardLoop(NodeId self, const ClusterMap& map, const Clock& clock, replication::Post& post,
            PollPolicy& poll_policy, replication::ShardHost::Activate activate);

  // For setting its callbacks, all of which run at home.
  replication::ShardHost& host() { return host_; }

  void set_thread(ShardThread& thread) { thread_ = &thread; }

  void on_message(NodeId from, replication::Message message, PollHint hint);
  void on_map(const MapChange& change);
  void on_memory_reading(const replication::MemoryReading& reading);
  void set_quotas(const replication::Budget::Quotas& quotas);

  // Copies and time-outs. Call it in each turn before serve(), or loans could follow each other for ever.
  // True if it did work.
  bool tend();

  // Takes waiting messages, at least one, or lends the shards with them. True if there were any.
  bool serve(Time until);

  Time next_deadline() const;

  const replication::Budget& budget() const { return loan_ ? loan_->budget : host_.admission().budget(); }
  size_t copies_refused() const { return loan_ ? loan_->copies_refused : host_.admission().copies_refused(); }
  int64_t bytes_refused() const { return loan_ ? loan_->bytes_refused : host_.admission().bytes_refused(); }
  int64_t bytes_of(ShardId shard) const;
  uint64_t pieces_copied() const { return host_.pieces_copied(); }  // no step changes it
  uint64_t steps_lent() const { return steps_lent_; }

  // For the simulator, which has one thread.
  const Machine* copy_of(ShardId shard, Epoch epoch) const { return host_.copy_of(shard, epoch); }

 private:
  // What the node may ask of the shards while they are away.
  struct Loan {
    replication::Budget budget;
    size_t copies_refused = 0;
    int64_t bytes_refused = 0;
  };

  struct Input {
    NodeId from = kNoNode;
    replication::Message message;
    PollHint hint = PollHint::Calm;
  };

  struct Output {
    NodeId to = kNoNode;
    Lane lane = Lane::Calls;
    replication::Message message;
  };

  // A step that the other thread has taken.
  struct Taken {
    PollHint hint = PollHint::Calm;
    size_t outputs_end = 0;
  };

  void send(NodeId to, Lane lane, replication::Message message) override;
  bool may_lend() const { return thread_ != nullptr && thread_->is_wanted(); }
  void open(Input input);
  void lend();
  void take_steps();
  void take_back();
  void send_outputs();
  void catch_up();
  void follow_map(const MapChange& change);

  const NodeId self_;
  const ClusterMap& nodes_map_;
  const Clock& clock_;
  replication::Post& post_;
  PollPolicy& poll_policy_;
  ShardThread* thread_ = nullptr;

  std::optional<Loan> loan_;
  std::deque<Input> line_;
  size_t others_in_line_ = 0;  // that are no steps
  uint64_t steps_lent_ = 0;

  // News that waits for the loan's end.
  std::optional<MapChange> map_change_;
  std::optional<replication::MemoryReading> reading_;
  std::optional<replication::Budget::Quotas> quotas_;

  // During a loan, the rest is the other thread's.
  alignas(64) bool keeps_outputs_ = false;
  std::deque<Input> batch_;
  std::vector<Taken> taken_;
  std::vector<Output> outputs_;
  Debris::Heaps debris_;
  ClusterMap map_;
  replication::ShardHost host_;
};

}  // namespace keyspan::node
