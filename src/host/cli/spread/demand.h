#pragma once

#include <chrono>

#include "cli/spread/streams.h"

namespace keyspan::spread {

// Asks for input that the worker shares with other processes only while it waits for some, so that it takes
// no byte of theirs. Nothing tells a pipe's writer of a reader, so this looks at /proc, often at first.
class Demand {
 public:
  Demand(Channel& channel, const Streams& streams) : channel_(channel), streams_(streams) {}

  // For a sink of the streams.
  void add(uint32_t stream) { wanted_[stream] = 0; }

  void on_data(uint32_t stream);

  // Looks at the threads of the worker's cgroup, if that is due. Returns when to call again, as for poll.
  int look(const os::Fd& cgroup);

 private:
  using Clock = std::chrono::steady_clock;

  Channel& channel_;
  const Streams& streams_;
  std::map<uint32_t, uint32_t> wanted_;  // by stream
  Clock::time_point next_look_;
  std::chrono::milliseconds pause_{};
};

}  // namespace keyspan::spread
