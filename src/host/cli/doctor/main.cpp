// keyspan doctor: says what would keep this machine from being a good node, and what to do about it.

#include <bpf/libbpf.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "admin/usage.h"
#include "cli/admin_client.h"
#include "cli/doctor/doctor.h"
#include "cli/local_cluster.h"
#include "warden/warden.h"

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

using admin::kInstalledConfig;

constexpr const char* kResultNames[] = {"ok", "warning", "problem"};

// Which node to examine: this machine's, or one of a local cluster's.
struct Subject {
  std::string config_file;
  std::filesystem::path cluster_dir;
  int node = 0;
};

agent::Config own_config(std::string file) {
  if (file.empty() && std::filesystem::exists(kInstalledConfig)) file = kInstalledConfig;
  if (file.empty()) throw Warning("there is no file, so ports and peers were not checked; give --config");
  agent::Config config;
  agent::read_config_file(file, config);
  return config;
}

// Also moves this process into the cluster's network.
agent::Config local_config(const cli::LocalCluster& cluster, int node) {
  agent::Config config;
  agent::read_config_file(cluster.config_file(cluster.checked(node)), config);
  config.council = cluster.council();
  config.listen = cli::LocalCluster::ip(node);
  config.key_file = cluster.key_file();
  config.data_dir = cluster.data_dir(node);
  config.run_dir = cluster.run_dir(node);
  cluster.enter_network();
  return config;
}

Report examine(const Subject& subject) {
  Report report;
  if (!report.check("kernel", warden::check_kernel)) return report;
  examine_machine(report);
  agent::Config config;
  std::optional<node::Options> options;
  report.check("settings", [&] {
    config = subject.cluster_dir.empty()
                 ? own_config(subject.config_file)
                 : local_config(cli::LocalCluster::open(subject.cluster_dir), subject.node);
    std::vector<agent::ListedName> names;
    options = agent::node_options(config, &names);
    std::erase_if(options->council, std::mem_fn(&Address::is_nowhere));
    const auto unknown = std::ranges::find_if(names, &Address::is_nowhere, &agent::ListedName::address);
    if (unknown != names.end())
      throw Warning(unknown->failure + "; this node can join a cluster, but not start one");
    if (options->settings.copies == 1)
      throw Warning("a crash loses objects; list 3 or 5 machines as the council");
  });
  if (options) examine_cluster(report, config, *options);
  return report;
}

int parse_and_examine(int argc, char** argv) {
  Subject subject;
  bool json = false;
  CLI::App app("Check this machine, its settings and its peers, and give remedies", "keyspan doctor");
  CLI::Option* config = app.add_option("--config", subject.config_file,
                                       fmt::format("The agent's TOML file (default: {})", kInstalledConfig));
  CLI::Option* dir =
      app.add_option("--dir", subject.cluster_dir, "A local cluster's folder, as given to `keyspan up`")
          ->excludes(config);
  app.add_option("--node", subject.node, "One of its nodes (default: 0)")->needs(dir);
  app.add_flag("--json", json, "Print JSON");
  try {
    app.parse(argc, argv);
    if (geteuid() != 0) throw CLI::ValidationError("only root can make these checks");
  } catch (const CLI::ParseError& error) {
    return admin::answer_usage(app, error, 2);
  }

  const Report report = examine(subject);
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

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::off);  // the agent's code would log into the report
  libbpf_set_print(nullptr);
  return keyspan::doctor::parse_and_examine(argc, argv);
}
