#pragma once

#include "node/node.h"
#include "os/memory_reserve.h"
#include "os/workers.h"
#include "pager/pager.h"

namespace keyspan::agent {

// Tells the node how much memory its agent may use, and how much it does.
class MemoryWatch {
 public:
  // `configured` is the `memory_mb` setting in bytes, or 0.
  MemoryWatch(os::EventLoop& loop, node::Node& node, pager::Pager& pager, int64_t configured);

  // Needs no deadline: memory changes only while the loop turns, and that is at least once a second.
  void poll(Time now);

 private:
  struct Use {
    int64_t mapped_pages = 0;
    int64_t heap = 0;
  };

  int64_t read_limit() const;
  Use read_use() const;
  void review(Time now);

  const os::EventLoop& loop_;
  node::Node& node_;
  pager::Pager& pager_;
  const int64_t configured_;
  const os::Fd statm_;
  os::MemoryReserve reserve_;
  int64_t cgroup_limit_;
  int64_t mapped_pages_ = 0;
  Time replenish_at_ = Time::min();  // or sooner, if those change
  replication::MemoryReading reading_;
  Time read_at_ = Time::min();
  Duration read_when_awake_{};  // by EventLoop::time_awake
  Time review_at_ = Time::min();
  bool rationing_ = false;
  bool refusing_copies_ = false;
  os::Workers worker_;
};

}  // namespace keyspan::agent
