#include <fmt/format.h>

#include "abi/move.h"
#include "spread/ends/parts.h"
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

// See abi/move.h. No worker's environment starts with either variable, since a stand-in's own come first.
void help_move_if_marked(char** arguments) {
  const std::string_view first = environ[0] != nullptr ? environ[0] : "";
  const auto socket = [&] { return os::Fd(std::stoi(std::string(first.substr(first.find('=') + 1)))); };
  if (first.starts_with(kMoverMark)) move_child(socket());
  if (first.starts_with(kMovedMark)) stand_in_for_moved(socket(), arguments);
}

void serve_guest(const char* run_dir, bool needs_allocation) {
  Channel agent(STDIN_FILENO);
  Stage none;
  if (std::optional<Launch> launch = accept_guest(agent, none, needs_allocation))
    run_guest(agent, *launch, none, run_dir);
}

}  // namespace
}  // namespace keyspan::spread

int main(int argc, char** argv) {
  using namespace keyspan;
  try {
    spread::help_move_if_marked(argv);
    spread::stand_in_if_marked(argv);
    if (argc < 3 || getuid() != 0)
      throw std::runtime_error("keyspan-spread is a part of `keyspan run --spread`; use that instead");
    const bool needs_allocation = argv[2] == std::string_view("slurm");
    argc > 3 ? spread::serve_template(argv, needs_allocation)
             : spread::serve_guest(argv[1], needs_allocation);
  } catch (const std::exception& error) {
    fmt::print(stderr, "keyspan: {}\n", error.what());
    return enter::kExitKeyspanFailed;
  }
}
