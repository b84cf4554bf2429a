#pragma once

// A bad network between a local cluster's nodes: each packet leaves by a TUN device, and is put back late,
// twice or never. This stands in for netem, which many kernels lack.

#include <atomic>
#include <cstdint>
#include <string>

namespace keyspan::cli {

struct Weather {
  double delay_ms = 0;  // of every packet
  double loss = 0;      // percent of the packets, as are the next two
  double repeats = 0;
  double late = 0;  // others overtake these
  double late_ms = 20;
  std::string source = "all";  // the address whose packets are affected

  // With Ethernet's 1,500 bytes, carrying the packets would itself be a job's bottleneck.
  int mtu = 65000;
};

struct WeatherCounts {
  std::atomic<uint64_t> lost = 0;
  std::atomic<uint64_t> repeated = 0;
  std::atomic<uint64_t> late = 0;
};

// Starts threads that carry the packets of the caller's network namespace. The network is mended when the
// calling process ends. Each namespace allows one call.
const WeatherCounts& start_weather(const Weather& weather);

}  // namespace keyspan::cli
