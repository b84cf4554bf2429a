#pragma once

#include "node/shard_loop.h"
#include "os/workers.h"

namespace keyspan::agent {

// The thread that takes the shards' steps while the loop is full. Destroy it before the Node.
class ShardWorker final : public node::ShardThread {
 public:
  explicit ShardWorker(os::EventLoop& loop) : loop_(loop), worker_(loop, os::Workers::one_if_allowed()) {}

  bool is_wanted() const override { return loop_.helper_policy().wants_helpers() && worker_.available(); }
  void run(std::function<void()> work, std::function<void()> done) override;
  void await_work() override { worker_.await_work(); }

  // Call it in each turn, just before the Node's poll().
  void poll();

 private:
  os::EventLoop& loop_;
  Time lent_at_;
  Duration spent_{};  // on the present batch; the worker's until that is done
  os::Workers worker_;
};

}  // namespace keyspan::agent
