// When calls are made, and on which objects.
#pragma once

#include <absl/random/zipf_distribution.h>

#include <cstdint>
#include <random>
#include <thread>

#include "bench/clock.h"

namespace keyspan::bench {

using Random = std::mt19937_64;

// A well-mixed function of x. Sums of these compare multisets.
inline uint64_t fingerprint(uint64_t x) {
  x = (x + 1) * 0x9e3779b97f4a7c15U;
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93U;
  return x ^ (x >> 32);
}

// Draws from 0..count-1, with weight 1/(i+1)^1.01.
class Zipf {
 public:
  explicit Zipf(int count) : count_(count), distribution_(std::max(count - 1, 1), 1.01) {}
  int operator()(Random& random) { return distribution_(random) % count_; }

 private:
  int count_;
  absl::zipf_distribution<int> distribution_;
};

// Calls step(now) back to back until `end`.
template <typename Step>
void closed_loop(Time end, Step step) {
  for (Time now = Clock::now(); now < end; now = Clock::now()) step(now);
}

// Calls step(due) for each due = first + i * interval before `end`. A late step does not move the
// schedule, so timing from `due` counts the delay that it causes. Steps that have not begun by
// `give_up` are dropped; returns how many.
template <typename Step>
uint64_t open_loop(Time first, Duration interval, Time end, Time give_up, Step step) {
  uint64_t dropped = 0;
  for (Time due = first; due < end; due += interval) {
    std::this_thread::sleep_until(due);
    if (Clock::now() < give_up) {
      step(due);
    } else {
      ++dropped;
    }
  }
  return dropped;
}

}  // namespace keyspan::bench
