// keyspan recover: an operator's word, for what a cluster must not decide by itself.

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/target.h"

namespace keyspan::cli {

void add_recover(CLI::App& keyspan) {
  struct Options {
    Target target;
    std::string name;
  };
  auto options = std::make_shared<Options>();
  CLI::App* recover =
      keyspan.add_subcommand("recover", "Go on without machines or data that will not come back");
  recover->require_subcommand(1)->fallthrough();
  options->target.add_options(*recover);
  const auto add = [&](const char* name, const char* description) {
    return recover->add_subcommand(name, description)->fallthrough()->callback([options, name] {
      options->target.ask({{"command", name}, {"node", options->name}});
      fmt::print("The council has been asked; see `keyspan status`.\n");
    });
  };
  add("forget", "Declare that an expelled node's memory is gone for good")
      ->add_option("name", options->name, "The node's name or address")
      ->required();
  add_clear_pages(*recover, options->target);
  add("accept-loss", "Start lost shards again, empty: their keys become free");
  add("force-council",
      "Restart the council from the voters that answer. The others must be off, not cut off");
}

}  // namespace keyspan::cli
