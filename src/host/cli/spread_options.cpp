#include "cli/spread_options.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <random>

#include "cli/enter/enter.h"
#include "cli/table.h"
#include "os/proc.h"

namespace keyspan::cli {
namespace {

// A blank or a pattern's character is far likelier a slip than part of a name, so only a path may have one.
std::string take_file_name(std::string& word) {
  const std::string path(absl::StripAsciiWhitespace(word));
  word = std::filesystem::path(path).filename();
  if (word.empty()) return "name a program";
  if (word != path || word.find_first_of(" \t\r\n;*?[{") == word.npos) return "";
  return fmt::format(
      "{:?} is not one program's name; separate names with commas, and use no pattern. "
      "For a program that has this very name, write {:?}",
      word, "./" + word);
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
  const auto add_names = [&](const char* option, std::vector<std::string>& names, const char* help) {
    return command.add_option(option, names, help)
        ->delimiter(',')
        ->allow_extra_args(false)
        ->transform(CLI::Validator(take_file_name, ""))
        ->type_name("PROGRAM");
  };
  const CLI::Option* programs =
      add_names("--spread", plan_.programs,
                "Run each program of this name that the job starts on the least loaded node");
  const CLI::Option* masters =
      add_names("--spread-forks", plan_.masters,
                "Move each child that a program of this name forks to the least loaded node");
  const auto needs_names = [=](const std::string&) -> std::string {
    return programs->count() + masters->count() != 0 ? "" : "requires --spread or --spread-forks";
  };
  command.add_option("--nodes", plan_.nodes, "The nodes for those (default: Slurm's allocation, or all)")
      ->check(needs_names)
      ->check(check_host_list)
      ->type_name("LIST");
  command.add_option("--per-node", plan_.per_node, "The most of those on one node")
      ->check(needs_names)
      ->check(CLI::Range(1, 1'000'000));
  command
      .add_flag("--loose-files", plan_.loose_files,
                "Spread those that might map or lock a file that they inherit, too")
      ->check(needs_names);
  command.add_flag("--fast-pipes")->group("");  // has no effect, but scripts for 0.7.0 may have it
}

void SpreadOptions::export_plan(const Target& target) {
  if (plan_.programs.empty() && plan_.masters.empty()) return;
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
  const spread::Plan names{.job = plan_.job, .programs = plan_.programs, .masters = plan_.masters};
  setenv(enter::kOwnPlanVariable, names.text().c_str(), 1);
}

}  // namespace keyspan::cli
