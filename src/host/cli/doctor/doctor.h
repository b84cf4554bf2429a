#pragma once

#include <functional>
#include <stdexcept>
#include <string>
#include <vector>

#include "agent/config.h"

namespace keyspan::doctor {

// Thrown by a check for what does not keep a node from running. Any other exception is a problem.
struct Warning : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Finding {
  enum class Result : uint8_t { Ok, Warning, Problem };

  std::string check;
  Result result = Result::Ok;
  std::string message;  // the cause and the remedy
};

class Report {
 public:
  // Runs a check, which throws what it finds. Returns false for a problem.
  bool check(const std::string& name, const std::function<void()>& test);

  const std::vector<Finding>& findings() const { return findings_; }

 private:
  std::vector<Finding> findings_;
};

// The kernel, privileges, installation and clocks.
void examine_machine(Report& report);

// The key, this node's ports and agent, and every peer that it knows of.
void examine_cluster(Report& report, const agent::Config& config, const node::Options& options);

}  // namespace keyspan::doctor
