#pragma once

#include <chrono>
#include <map>

#include "spread/channel.h"

namespace keyspan::spread {

// The locks that a stand-in takes for its worker, on the real files. It must go on passing signals, so it
// tries a contended lock again and again in place of sleeping on it.
class RealLocks {
 public:
  explicit RealLocks(Send send) : send_(std::move(send)) {}

  void serve(const LockCall& call);

  // Returns when to call again, as for poll.
  int retry();

 private:
  const Send send_;
  std::map<uint64_t, LockCall> waiting_;  // by number
  std::chrono::milliseconds pause_{};
};

}  // namespace keyspan::spread
