#include "bench/scenario.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace keyspan::bench {

Tally Run::total(const Tally& mine) const {
  Tally all = team.total(mine);
  if (options.each_process) {
    Figures figures;
    for (const auto& [name, histogram] : mine.latencies) add_latency(figures, name, histogram);
    fmt::print(stderr, "{}\n",
               nlohmann::json{{"rank", team.rank()}, {"figures", figures}, {"sums", mine.sums}}.dump());
  }
  return all;
}

}  // namespace keyspan::bench
