// What a process measured, in a form that adds up across processes.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "bench/clock.h"

namespace keyspan::bench {

// Durations, rounded up by less than 1%.
class Histogram {
 public:
  void record(Duration duration);
  void merge(const Histogram& other);
  uint64_t count() const;
  // The least duration that `fraction` of the records do not exceed, or 0 if there are none.
  double quantile_us(double fraction) const;

  template <typename Archive>
  void serialize(Archive& archive) {
    archive(counts_);
  }

 private:
  std::map<uint64_t, uint64_t> counts_;  // By nanoseconds.
};

struct Tally {
  std::map<std::string, Histogram> latencies;
  std::map<std::string, uint64_t> sums;  // Modulo 2^64, so they can hold fingerprints.
  std::map<std::string, uint64_t> maxima;

  void merge(const Tally& other);
  std::string encode() const;
  static Tally decode(const std::string& bytes);
};

}  // namespace keyspan::bench
