#pragma once

#include <filesystem>
#include <memory>

#include "model/ids.h"

namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace keyspan::agent {

// Serves /metrics for Prometheus. Its threads share nothing with the agent: each scrape asks the admin
// socket.
class Metrics {
 public:
  // Throws if it cannot listen.
  Metrics(const Address& listen, const std::filesystem::path& run_dir);
  ~Metrics();

 private:
  std::shared_ptr<prometheus::Collectable> source_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace keyspan::agent
