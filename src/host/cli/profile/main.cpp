// keyspan profile: watches running programs on every node, and says where their time went.

#include <fmt/format.h>

#include <csignal>

#include "admin/usage.h"
#include "cli/profile/print.h"
#include "cli/profile/summary.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

constexpr size_t kCommandLength = 15;  // the kernel keeps no more of a program's name

struct Options {
  Target target;
  bool json = false;
  double seconds = 5;
  size_t rows = 8;
  std::vector<std::string> programs;
  std::vector<int32_t> pids;
  std::optional<std::string> space;

  bool wants(const profile::Process& process) const {
    const auto is_named = [&](const std::string& name) {
      return name.substr(0, kCommandLength) == process.command;
    };
    return (programs.empty() || std::ranges::any_of(programs, is_named)) &&
           (pids.empty() || std::ranges::count(pids, process.pid) != 0) &&
           space.value_or(process.space) == process.space;
  }
};

// Holds an interrupt back, so that the window that is under way can end.
class Interrupt {
 public:
  Interrupt() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }

  bool take() {
    const timespec none{};
    return sigtimedwait(&signals_, nullptr, &none) == SIGINT;
  }

 private:
  sigset_t signals_{};
};

// A profile is of use even while shards are out of reach, and then has no keys.
void name_objects(const std::filesystem::path& agent, Summary& summary) {
  try {
    summary.name(ask_objects(agent, "outlines"));
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "keyspan: some keys are unknown: {}\n", error.what());
  }
}

void show_profile(const Options& options) {
  const std::filesystem::path agent = options.target.run_dir();
  Interrupt interrupt;
  Summary summary;
  name_objects(agent, summary);
  std::set<std::string> silent;
  const std::chrono::milliseconds length(std::llround(options.seconds * 1000));
  std::chrono::milliseconds watched{};
  do {
    const auto window = std::min(
        length - watched, std::chrono::duration_cast<std::chrono::milliseconds>(profile::kLongestWindow));
    const Json nodes = ask_as_user(agent, {{"command", "profile"}, {"window_ms", window.count()}});
    for (const auto& [node, answer] : nodes.items()) {
      if (!answer.contains("processes")) {
        silent.insert(node);
        continue;
      }
      for (const profile::Process& process : nlohmann::json(answer["processes"]).get<profile::Window>()) {
        if (options.wants(process)) summary.add(node, process);
      }
    }
    watched += window;
  } while (watched < length && !interrupt.take());
  name_objects(agent, summary);
  Json report{{"seconds", std::chrono::duration<double>(watched).count()}, {"silent_nodes", silent}};
  report.update(summary.report(options.rows));
  if (!options.json) return print_profile(report);
  fmt::print("{}\n", report.dump(2, ' ', false, Json::error_handler_t::replace));
}

int parse_and_profile(int argc, char** argv) {
  Options options;
  CLI::App app("Watch your running programs on every node, and say where their time goes", "keyspan profile");
  options.target.add_options(app);
  app.add_option("--seconds", options.seconds, "How long to watch (default: 5); Ctrl-C ends it early")
      ->check(CLI::Range(0.1, 3600.0));
  app.add_option("--program", options.programs, "Only processes with this name; may be repeated");
  app.add_option("--pid", options.pids, "Only this process; may be repeated");
  app.add_option("--space", options.space, "Only processes in this key space");
  app.add_option("--rows", options.rows, "How many waits and pages to list (default: 8)")
      ->check(CLI::Range(1, 1000));
  app.add_flag("--json", options.json, "Print JSON");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return admin::answer_usage(app, error, 2);
  }
  show_profile(options);
  return 0;
}

}  // namespace
}  // namespace keyspan::cli

int main(int argc, char** argv) {
  try {
    return keyspan::cli::parse_and_profile(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "keyspan: {}\n", error.what());
    return 1;
  }
}
