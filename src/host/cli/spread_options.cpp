#include "cli/spread_options.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <random>

#include "cli/table.h"
#include "os/proc.h"

namespace keyspan::cli {
namespace {

std::string take_file_name(std::string& path) {
  path = std::filesystem::path(path).filename();
  return path.empty() ? "name a program" : "";
}

std::string check_host_list(const std::string& list) {
  if (list.find('/') == std::string::npos && spread::expand_host_list(list)) return "";
  return fmt::format("{:?} is not a list of nodes, such as io,n[01-04,7]", list);
}

void check_names(const std::string& list, const Json& members) {
  for (const std::string& name : spread::expand_host_list(list).value_or(std::vector<std::string>())) {
    const auto has_it = [&](const std::string& member) {
      return member == name || spread::short_name(member) == name;
    };
    if (std::none_of(members.begin(), members.end(), has_it))
      throw std::runtime_error(fmt::format("the cluster has no node {:?}; it has {}", name,
                                           first_few(members, members.size(), printable)));
  }
}

std::vector<uint64_t> open_inodes() {
  std::vector<int> descriptors = os::ids_in(AT_FDCWD, "/proc/self/fd");
  descriptors.push_back(STDIN_FILENO);  // which is no id
  std::vector<uint64_t> inodes;
  for (const int descriptor : descriptors) {
    if (struct stat file{}; fstat(descriptor, &file) == 0) inodes.push_back(file.st_ino);
  }
  return inodes;
}

}  // namespace

void SpreadOptions::add_to(CLI::App& command) {
  CLI::Option* spread =
      command
          .add_option("--spread", plan_.programs,
                      "Run each program of this name that the job starts on the least loaded node")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->transform(CLI::Validator(take_file_name, ""))
          ->type_name("PROGRAM");
  command.add_option("--nodes", plan_.nodes, "The nodes for those (default: Slurm's allocation, or all)")
      ->check(check_host_list)
      ->type_name("LIST")
      ->needs(spread);
  command.add_option("--per-node", plan_.per_node, "The most of those on one node")
      ->check(CLI::Range(1, 1'000'000))
      ->needs(spread);
  command
      .add_flag("--loose-files", plan_.loose_files,
                "Spread those that share a file's offset, or could map a file and change it, too")
      ->needs(spread);
  command
      .add_flag("--fast-pipes", plan_.fast_pipes,
                "Let their writes to a pipe return before the bytes have arrived")
      ->needs(spread);
}

void SpreadOptions::export_plan(const Target& target) {
  if (plan_.programs.empty()) return;
  if (!plan_.nodes.empty()) {
    check_names(plan_.nodes, ask_as_user(target.run_dir(), {{"command", "node-names"}}).at("names"));
  } else if (const char* allocation = getenv("SLURM_JOB_NODELIST")) {
    if (const std::string fault = check_host_list(allocation); !fault.empty())
      throw std::runtime_error("SLURM_JOB_NODELIST: " + fault);
    plan_.nodes = allocation;
  }
  std::random_device entropy;
  plan_.job = std::uniform_int_distribution<uint64_t>()(entropy);
  plan_.outside_files = open_inodes();
  setenv(spread::kPlanVariable, plan_.text().c_str(), 1);
}

}  // namespace keyspan::cli
