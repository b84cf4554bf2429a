#pragma once

#include <cmath>
#include <cstdint>
#include <random>

#include "base/time.h"

namespace keyspan::sim {

// The only source of chance in a run. It avoids the standard distributions, which differ between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t next() { return engine_(); }
  int64_t below(size_t bound) { return static_cast<int64_t>(next() % bound); }
  int64_t between(int64_t low, int64_t high) { return low + below(high - low + 1); }
  Duration between(Duration low, Duration high) { return Duration(between(low.count(), high.count())); }
  bool percent(int chance) { return below(100) < chance; }

  // Every order of magnitude from `low` to `high` is equally likely.
  Duration spread(Duration low, Duration high) {
    const double fraction = static_cast<double>(below(1 << 20)) / (1 << 20);
    const double ratio = static_cast<double>(high.count()) / static_cast<double>(low.count());
    return std::chrono::duration_cast<Duration>(low * std::pow(ratio, fraction));
  }

  template <class Items>
  auto pick(const Items& items) {
    return *std::next(std::begin(items), below(std::size(items)));
  }
  template <class T>
  T one_of(std::initializer_list<T> items) {
    return pick(items);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace keyspan::sim
