#include "cli/commands.h"
#include "cli/files.h"

namespace keyspan::cli {

void add_keygen(CLI::App& keyspan) {
  auto file = std::make_shared<std::string>();
  CLI::App* command = keyspan.add_subcommand("keygen", "Make a cluster key, to be copied to every node");
  command->add_option("FILE", *file, "Where to write it; must not exist")->required();
  command->callback([file] { write_new_key(*file); });
}

}  // namespace keyspan::cli
