#include "agent/metrics.h"

#include <fmt/format.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <cmath>
#include <limits>

#include "admin/client.h"

namespace keyspan::agent {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;

ClientMetric histogram(const admin::Json& times, std::vector<ClientMetric::Label> labels = {}) {
  ClientMetric metric{.label = std::move(labels)};
  metric.histogram.sample_count = times.at("count");
  metric.histogram.sample_sum = times.at("seconds");
  uint64_t total = 0;
  for (const uint64_t count : times.at("buckets")) {
    const int bucket = static_cast<int>(metric.histogram.bucket.size());
    metric.histogram.bucket.push_back({total += count, std::ldexp(1e-6, bucket)});
  }
  metric.histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  return metric;
}

// They take a look at every shard, so one node reports them for all. A silent shard must not cost it its
// other metrics.
std::vector<MetricFamily> quota_metrics(const std::filesystem::path& run_dir) try {
  const admin::Json answer =
      admin::ask_agent(run_dir, {{"command", "list-quotas"}}, std::chrono::seconds(3), admin::kUsersSocket);
  std::vector<MetricFamily> families;
  for (const std::string name : {"quota_bytes", "quota_used_bytes"}) {
    MetricFamily family{"keyspan_space_" + name, "", MetricType::Gauge};
    for (const admin::Json& space : answer.at("spaces"))
      family.metric.push_back({.label = {{"space", space.at("name")}}, .gauge = {space.at(name)}});
    if (!family.metric.empty()) families.push_back(std::move(family));
  }
  return families;
} catch (const std::exception&) {
  return {};
}

MetricFamily space_waits(const std::filesystem::path& run_dir) {
  MetricFamily family{"keyspan_space_wait_seconds_total", "Time that a key space's threads have waited",
                      MetricType::Counter};
  const admin::Json answer = admin::ask_agent(run_dir, {{"command", "space-times"}});
  for (const auto& [space, causes] : answer.at("spaces").items()) {
    for (const auto& [cause, seconds] : causes.items())
      family.metric.push_back({.label = {{"space", space}, {"cause", cause}}, .counter = {seconds}});
  }
  return family;
}

class Source final : public prometheus::Collectable {
 public:
  explicit Source(std::filesystem::path run_dir) : run_dir_(std::move(run_dir)) {}

  // An agent that does not answer has no metrics, which Prometheus shows as such.
  std::vector<MetricFamily> Collect() const override try {
    const admin::Json activity = admin::ask_agent(run_dir_, {{"command", "activity"}});
    std::vector<MetricFamily> families{{"keyspan_call_seconds",
                                        "Time from a call's arrival to its result, sleep included",
                                        MetricType::Histogram}};
    for (const auto& [call, times] : activity.at("calls").items())
      families[0].metric.push_back(histogram(times, {{"call", call}}));
    families.push_back({"keyspan_fault_seconds",
                        "Time from a page fault's arrival to its end",
                        MetricType::Histogram,
                        {histogram(activity.at("faults"))}});
    families.push_back(space_waits(run_dir_));
    for (const auto& [name, value] : activity.at("counters").items()) {
      families.push_back(
          {fmt::format("keyspan_{}_total", name), "", MetricType::Counter, {{.counter = {value}}}});
    }
    for (const auto& [name, value] : activity.at("gauges").items()) {
      families.push_back({"keyspan_" + name, "", MetricType::Gauge, {{.gauge = {value}}}});
    }
    if (activity.at("speaks_for_cluster"))
      std::ranges::move(quota_metrics(run_dir_), std::back_inserter(families));
    return families;
  } catch (const std::exception&) {
    return {};
  }

 private:
  std::filesystem::path run_dir_;
};

}  // namespace

Metrics::Metrics(const Address& listen, const std::filesystem::path& run_dir)
    : source_(std::make_shared<Source>(run_dir)) {
  try {
    // A client that sends nothing holds the one thread for that long.
    exposer_ = std::make_unique<prometheus::Exposer>(std::vector<std::string>{
        "listening_ports", to_string(listen), "num_threads", "1", "request_timeout_ms", "2000"});
  } catch (const std::exception&) {
    throw std::runtime_error(
        fmt::format("cannot serve metrics on {}: free that port, or set `metrics`", to_string(listen)));
  }
  exposer_->RegisterCollectable(source_);
}

Metrics::~Metrics() = default;

}  // namespace keyspan::agent
