// keyspan doctor: says what would keep this machine from being a good node, and what to do about it.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cli/admin_client.h"
#include "cli/doctor/doctor.h"

namespace keyspan::doctor {

bool Report::check(const std::string& name, const std::function<void()>& test) {
  try {
    test();
    findings_.push_back({name});
  } catch (const Warning& warning) {
    findings_.push_back({name, Finding::Result::Warning, warning.what()});
  } catch (const std::exception& problem) {
    findings_.push_back({name, Finding::Result::Problem, problem.what()});
  }
  return findings_.back().result != Finding::Result::Problem;
}

namespace {

constexpr char kInstalledConfig[] = "/etc/keyspan/keyspan.toml";
constexpr const char* kResultNames[] = {"ok", "warning", "problem"};

Report examine(std::string config_file) {
  Report report;
  examine_machine(report);
  if (config_file.empty() && std::filesystem::exists(kInstalledConfig)) config_file = kInstalledConfig;
  agent::Config config;
  std::optional<node::Options> options;
  report.check("settings", [&] {
    if (config_file.empty())
      throw Warning("there is no file, so ports and peers were not checked; give --config");
    agent::read_config_file(config_file, config);
    options = agent::node_options(config);
    if (options->settings.copies == 1)
      throw Warning("a crash loses objects; list 3 or 5 machines as the council");
  });
  if (options) examine_cluster(report, config, *options);
  return report;
}

int parse_and_examine(int argc, char** argv) {
  std::string config_file;
  bool json = false;
  CLI::App app("Check this machine, its settings and its peers, and give remedies", "keyspan doctor");
  app.add_option("--config", config_file,
                 fmt::format("The agent's TOML file (default: {})", kInstalledConfig));
  app.add_flag("--json", json, "Print JSON");
  CLI11_PARSE(app, argc, argv);

  const Report report = examine(config_file);
  cli::Json checks = cli::Json::array();
  bool healthy = true;
  for (const auto& [check, result, message] : report.findings()) {
    const char* name = kResultNames[static_cast<int>(result)];
    healthy &= result != Finding::Result::Problem;
    checks.push_back({{"check", check}, {"result", name}, {"message", message}});
    if (!json) fmt::print("{:8} {}{}{}\n", name, check, message.empty() ? "" : ": ", message);
  }
  const cli::Json whole{{"healthy", healthy}, {"checks", checks}};
  if (json) fmt::print("{}\n", whole.dump(2, ' ', false, cli::Json::error_handler_t::replace));
  return healthy ? 0 : 1;
}

}  // namespace
}  // namespace keyspan::doctor

int main(int argc, char** argv) { return keyspan::doctor::parse_and_examine(argc, argv); }
