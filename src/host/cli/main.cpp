// keyspan: runs programs on a cluster, shows its state, and starts clusters on one machine.

#include <fmt/format.h>

#include "admin/usage.h"
#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace keyspan::cli;
  CLI::App app("System V IPC across a cluster, for unmodified programs.", "keyspan");
  app.set_version_flag("--version", KEYSPAN_VERSION);
  app.require_subcommand(1);
  // A program's arguments never meet the parser, which would split or expand some of them.
  char** const end = argv + argc;
  const std::string_view first = argc > 1 ? argv[1] : "";
  char** const dashes =
      first == "run" || first == "login" ? std::find(argv, end, std::string_view("--")) : end;
  const std::vector<std::string> program(dashes == end ? end : dashes + 1, end);
  add_run(app, program);
  add_login(app, program);
  for (const auto add :
       {add_space, add_status, add_top, add_ps, add_blocked, add_profile, add_doctor, add_init, add_drain,
        add_relieve, add_shutdown, add_recover, add_dump, add_keygen, add_up, add_grow, add_down, add_drill})
    add(app);
  try {
    app.parse(dashes - argv, argv);
    return 0;
  } catch (const CLI::ParseError& error) {
    return keyspan::admin::answer_usage(app, error, 2);
  } catch (const std::exception& error) {
    fmt::print(stderr, "keyspan: {}\n", error.what());
    return 1;
  }
}
