#include <fmt/format.h>
#include <sys/resource.h>

#include "cli/commands.h"
#include "cli/enter/enter.h"
#include "cli/files.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

struct Options {
  Target target;
  std::vector<std::string> command;
};

void exec_enter(const Options& options) {
  if (options.command.empty())
    throw std::runtime_error("name a program: keyspan run [OPTIONS] -- PROGRAM [ARGUMENT...]");
  if (!options.target.cluster_dir.empty() && !options.target.node)
    throw std::runtime_error("say which node, with --node");
  rlimit stack{};
  getrlimit(RLIMIT_STACK, &stack);
  std::vector<std::string> words{sibling_program("keyspan-enter"), options.target.run_dir(),
                                 std::to_string(stack.rlim_cur)};
  words.insert(words.end(), options.command.begin(), options.command.end());
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    variables.push_back(enter::kVariableShield + std::string(*variable));
  }
  const std::string failure = "cannot start " + words[0];
  os::must(execve(words[0].c_str(), pointers_to(words).data(), pointers_to(variables).data()), failure);
}

}  // namespace

void add_run(CLI::App& keyspan, const std::vector<std::string>& after_dashes) {
  auto options = std::make_shared<Options>(Options{.command = after_dashes});
  CLI::App* command = keyspan.add_subcommand(
      "run", "Run a program on a node: keyspan run [OPTIONS] -- PROGRAM [ARGUMENT...]");
  options->target.add_options(*command);
  command->callback([options] {
    try {
      exec_enter(*options);
    } catch (const std::exception& error) {
      fmt::print(stderr, "keyspan: {}\n", error.what());
      std::exit(enter::kExitKeyspanFailed);  // lower statuses belong to the program
    }
  });
}

}  // namespace keyspan::cli
