#include <fmt/format.h>

#include "cli/spread/parts.h"
#include "tracer/diversions.h"

namespace keyspan::spread {
namespace {

// See tracer::kStandInMark. The arguments are the worker's, so that `ps` shows them.
void stand_in_if_marked(char** arguments) {
  constexpr size_t kOwnVariables = 4;
  const std::string_view mark = tracer::kStandInMark;
  std::vector<char*> variables;
  for (char** each = environ; *each != nullptr; ++each)
    variables.push_back(*each + (std::string_view(*each).starts_with(mark) ? mark.size() : 0));
  if (variables.size() < kOwnVariables || variables[2] == environ[2]) return;
  variables.push_back(nullptr);
  const int file = std::stoi(variables[2]);
  os::must(fcntl(file, F_SETFD, FD_CLOEXEC), "cannot keep the worker's program");
  stand_in(variables[0], {variables[1], os::Fd(file), arguments, &variables[kOwnVariables]});
}

}  // namespace
}  // namespace keyspan::spread

int main(int argc, char** argv) {
  using namespace keyspan;
  try {
    spread::stand_in_if_marked(argv);
    if (argc != 3 || getuid() != 0)
      throw std::runtime_error("keyspan-spread is a part of `keyspan run --spread`; use that instead");
    spread::run_guest(argv[1], argv[2] == std::string_view("slurm"));
  } catch (const std::exception& error) {
    fmt::print(stderr, "keyspan: {}\n", error.what());
    return enter::kExitKeyspanFailed;
  }
}
