#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "sysv/keyspaces/space_settings.h"

namespace keyspan::cli {

// The options --memory and --limit.
class SettingOptions {
 public:
  void add_to(CLI::App& command, const char* memory_help);

  // `--memory none` gives a quota of 0. Throws for a bad value.
  sysv::Overrides parse() const;

 private:
  std::optional<std::string> memory_;
  std::vector<std::string> limits_;
};

}  // namespace keyspan::cli
