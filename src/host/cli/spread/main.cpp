#include <fmt/format.h>

#include "cli/spread/parts.h"
#include "tracer/diversions.h"

int main(int argc, char** argv) {
  using namespace keyspan;
  try {
    // The arguments are the worker's, so that `ps` shows them.
    const std::string_view mark = tracer::kStandInMark;
    if (environ[0] != nullptr && environ[1] != nullptr && std::string_view(environ[0]).starts_with(mark) &&
        std::string_view(environ[1]).starts_with(mark))
      spread::stand_in(environ[0] + mark.size(), environ[1] + mark.size(), argv, environ + 2);
    if (argc != 3 || getuid() != 0)
      throw std::runtime_error("keyspan-spread is a part of `keyspan run --spread`; use that instead");
    spread::run_guest(argv[1], argv[2] == std::string_view("slurm"));
  } catch (const std::exception& error) {
    fmt::print(stderr, "keyspan: {}\n", error.what());
    return enter::kExitKeyspanFailed;
  }
}
