#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>

namespace keyspan::admin {

// Prints the help that was asked for, or the mistake on one line. Returns the exit status.
inline int answer_usage(const CLI::App& app, const CLI::ParseError& error, int status_of_mistake) {
  if (error.get_exit_code() == 0) return app.exit(error);
  fmt::print(stderr, "{}: {}; see --help\n", app.get_name(), error.what());
  return status_of_mistake;
}

}  // namespace keyspan::admin
