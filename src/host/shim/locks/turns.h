#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace keyspan::shim {

// An unlocker takes its lock again, or wakes a local sleeper that does, long before another node can see it
// free. So now and then a wake *offers a turn*: it goes to other nodes first, while the lock stays free.
//
// This says when, for one thread. Only its time awake counts, so a lock's offers take about a tenth of the
// time however many threads queue for it. Times are in nanoseconds.
class Turns {
 public:
  // Half of the due wakes are passed over, in a pattern with no period, so each of a loop's locks is chosen.
  bool is_due(int64_t now) {
    if (next_ == 0) rest(now, 0);
    return now >= next_ && std::popcount(++due_wakes_) % 2 != 0;
  }

  void rest(int64_t now, int64_t spent) {
    next_ = now + std::clamp(kRest * spent, kShortestRest, kLongestRest);
  }

  void on_sleep(int64_t length) {
    if (next_ != 0) next_ += length;
  }

 private:
  static constexpr int kRest = 10;  // as a multiple of the time that an offer took
  static constexpr int64_t kShortestRest = 50'000'000;
  static constexpr int64_t kLongestRest = 1'000'000'000;

  int64_t next_ = 0;
  uint32_t due_wakes_ = 0;
};

}  // namespace keyspan::shim
