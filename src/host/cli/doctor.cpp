#include <unistd.h>

#include "cli/commands.h"
#include "cli/files.h"
#include "os/fd.h"

namespace keyspan::cli {

// The work is keyspan-doctor's, and so are the options.
void add_doctor(CLI::App& keyspan) {
  CLI::App* command =
      keyspan.add_subcommand("doctor", "Check this machine, its settings and its peers, and give remedies");
  command->prefix_command()->set_help_flag();
  command->callback([command] {
    std::vector<std::string> words = command->remaining();
    words.insert(words.begin(), sibling_program("keyspan-doctor"));
    os::must(execv(words[0].c_str(), pointers_to(words).data()), "cannot start keyspan-doctor");
  });
}

}  // namespace keyspan::cli
