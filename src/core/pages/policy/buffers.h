#pragma once

#include <optional>

#include "pages/policy/footprint.h"

namespace keyspan::pages {

// Follows a thread that is handed one *buffer* after another: in each interval it writes a single run, about
// as long as the last, but somewhere else. See journal/buffers-of-a-pool.md.
class Buffers {
 public:
  struct Guess {
    SegmentRange pages;
    bool usual = false;  // the last two buffers were as long, so it may be asked for at once
  };

  // For the first read and the first write of an interval. `after` is the object of the call before it.
  std::optional<Guess> on_fault(const Fault& fault, uint64_t after);

  // Whether the page may be the first or the last of a usual buffer that the thread has begun to write.
  bool is_end(const Fault& fault) const;

  // An interval ends, in which the thread has `used` these pages. One under a lock is not measured.
  void measure(const Footprint& used, uint64_t after);
  void begin_interval() { present_ = {}; }

 private:
  struct Present {
    std::optional<Fault> read;
    std::optional<Fault> write;
    std::optional<SegmentRange> taken;
  };

  struct Known {
    SegmentId segment = 0;
    uint64_t after = 0;   // 0 if the call was not seen
    uint64_t last = 0;    // pages
    uint64_t length = 0;  // to expect
    bool usual = false;
    bool read_first = false;
  };

  bool expects(const Fault& fault, uint64_t after) const;

  Present present_;
  Known known_;
  std::array<PageIndex, 3> places_{UINT64_MAX, UINT64_MAX, UINT64_MAX};  // of the last buffers
};

}  // namespace keyspan::pages
