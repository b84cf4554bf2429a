// Subcommands that are programs of their own, so that starting a job does not load their libraries.

#include <unistd.h>

#include "cli/commands.h"
#include "cli/files.h"
#include "os/fd.h"

namespace keyspan::cli {
namespace {

// The work is keyspan-NAME's, and so are the options.
void add_sibling(CLI::App& keyspan, const std::string& name, const std::string& description) {
  CLI::App* command = keyspan.add_subcommand(name, description);
  command->prefix_command()->set_help_flag();
  command->callback([command, program = "keyspan-" + name] {
    std::vector<std::string> words = command->remaining();
    words.insert(words.begin(), sibling_program(program.c_str()));
    os::must(execv(words[0].c_str(), pointers_to(words).data()), ("cannot start " + program).c_str());
  });
}

}  // namespace

void add_doctor(CLI::App& keyspan) {
  add_sibling(keyspan, "doctor", "Check this machine, its settings and its peers, and give remedies");
}

void add_profile(CLI::App& keyspan) {
  add_sibling(keyspan, "profile", "Watch running programs, and say where their time goes");
}

}  // namespace keyspan::cli
