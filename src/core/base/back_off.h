#pragma once

#include <algorithm>
#include <cstdint>

namespace keyspan {

// Rations a gamble such as polling: after each miss it lets twice as many chances go by, up to 127.
class BackOff {
 public:
  bool take_chance() {
    if (to_skip_ == 0) return true;
    --to_skip_;
    return false;
  }
  void on_hit() { misses_ /= 2; }
  void on_miss() {
    misses_ = std::min<uint8_t>(misses_ + 1, kMostMisses);
    to_skip_ = (1 << misses_) / 2 - 1;
  }

 private:
  static constexpr uint8_t kMostMisses = 8;

  uint8_t misses_ = 0;
  uint8_t to_skip_ = 0;
};

}  // namespace keyspan
