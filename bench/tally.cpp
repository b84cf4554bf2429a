#include "bench/tally.h"

#include <algorithm>
#include <bit>
#include <cereal/archives/binary.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/string.hpp>
#include <sstream>

namespace keyspan::bench {

void Histogram::record(Duration duration) {
  constexpr int kSignificantBits = 8;
  uint64_t nanoseconds = std::max<int64_t>(duration.count(), 0);
  int dropped = std::max(static_cast<int>(std::bit_width(nanoseconds)) - kSignificantBits, 0);
  ++counts_[nanoseconds | ((uint64_t{1} << dropped) - 1)];
}

void Histogram::merge(const Histogram& other) {
  for (auto [nanoseconds, count] : other.counts_) counts_[nanoseconds] += count;
}

uint64_t Histogram::count() const {
  uint64_t total = 0;
  for (auto [nanoseconds, count] : counts_) total += count;
  return total;
}

double Histogram::quantile_us(double fraction) const {
  double wanted = fraction * static_cast<double>(count());
  uint64_t seen = 0;
  for (auto [nanoseconds, count] : counts_) {
    seen += count;
    if (static_cast<double>(seen) >= wanted) return static_cast<double>(nanoseconds) / 1000;
  }
  return 0;
}

void Tally::merge(const Tally& other) {
  for (const auto& [name, histogram] : other.latencies) latencies[name].merge(histogram);
  for (const auto& [name, value] : other.sums) sums[name] += value;
  for (const auto& [name, value] : other.maxima) maxima[name] = std::max(maxima[name], value);
}

std::string Tally::encode() const {
  std::ostringstream stream;
  cereal::BinaryOutputArchive{stream}(latencies, sums, maxima);
  return stream.str();
}

Tally Tally::decode(const std::string& bytes) {
  Tally tally;
  std::istringstream stream(bytes);
  cereal::BinaryInputArchive{stream}(tally.latencies, tally.sums, tally.maxima);
  return tally;
}

}  // namespace keyspan::bench
