#pragma once

#include <chrono>

#include "cli/spread/streams.h"
#include "tracer/guest.h"

namespace keyspan::spread {

// Takes input that the worker shares with other processes only for a read, so that it takes no byte of
// theirs. A thread that polls is woken by a preview: a copy, which is removed again before any held read.
// Nothing tells a pipe's writer of a sleeper, so this looks at /proc, often at first.
class Demand {
 public:
  Demand(Channel& channel, const Streams& streams, const tracer::Guest& guest)
      : channel_(channel), streams_(streams), guest_(guest) {}

  // For a sink of the streams.
  void add(uint32_t stream) { inputs_[stream]; }

  // Call it before the streams get the data. False for a preview that is too late, which they must not get.
  bool admits(const Data& data);

  // For a held read. If this is true, what the real pipe has for it comes within a round trip, and end_fetch
  // must follow that.
  bool begin_fetch(uint32_t stream, uint64_t size);
  void end_fetch(uint32_t stream);

  // Looks at the threads of the worker's cgroup, if that is due. Returns when to call again, as for poll.
  int look(const os::Fd& cgroup);

  void end_previews();

 private:
  using Clock = std::chrono::steady_clock;
  using Want = std::pair<Flow::Kind, uint32_t>;
  static constexpr Want kNothing{Flow::Kind::Wanted, 0};

  struct Input {
    Want want = kNothing;
    size_t previewed = 0;
    os::Fd pipe;  // the reading end, while there is a preview
    int fetches = 0;
  };

  void ask(uint32_t stream, Want want);
  void end_preview(uint32_t stream);
  Want awaited_from(uint32_t stream, const os::Fd& cgroup) const;

  Channel& channel_;
  const Streams& streams_;
  const tracer::Guest& guest_;
  std::map<uint32_t, Input> inputs_;  // by stream
  Clock::time_point next_look_;
  std::chrono::milliseconds pause_{};
};

}  // namespace keyspan::spread
