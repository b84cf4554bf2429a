#pragma once

#include <optional>
#include <string>

namespace keyspan::tracer {

// What a node's tracers have worked out from programs' code, so that each need not do it again. They share
// one file in memory, which only root's processes hold. An answer is given only for the very same question,
// byte for byte, so no user's code can choose what is done to another's. Anything may be forgotten.
class Findings {
 public:
  explicit Findings(int file) : file_(file) {}

  std::optional<std::string> find(std::string_view question) const;
  void keep(std::string_view question, std::string_view answer) const;

 private:
  const int file_;
};

}  // namespace keyspan::tracer
