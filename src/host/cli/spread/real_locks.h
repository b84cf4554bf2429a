#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <tuple>

#include "os/fd.h"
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
  FileAnswer attempt(const LockCall& call);
  int holder_for(const LockCall& call);

  const Send send_;
  std::map<uint64_t, LockCall> waiting_;  // by number
  std::chrono::milliseconds pause_{};
  // The worker and its children must exclude each other, so each has an open file for its record locks.
  std::map<std::tuple<dev_t, ino_t, uint64_t>, os::Fd> holders_;
};

}  // namespace keyspan::spread
