// history-check: judges what history-record wrote. Exits with 0 if all is well, 1 on a violation, else 2.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "history/checker/checks.h"
#include "history/checker/summary.h"

namespace history {
namespace {

void add_milliseconds(CLI::App& app, const char* name, Nanos& time, const char* help) {
  app.add_option_function<double>(
         name, [&time](double value) { time = static_cast<Nanos>(value * kMillisecond); }, help)
      ->check(CLI::Range(0.0, 1e7))
      ->default_str(fmt::format("{}", static_cast<double>(time) / kMillisecond));
}

void print_calls(const History& history) {
  for (const Process& process : history.processes) {
    for (const Record& record : process.records) fmt::print("{}\n", describe(process, record));
  }
}

int run(int argc, char** argv) {
  History history;
  Assumptions& assumed = history.assumed;
  std::vector<std::filesystem::path> folders;
  std::string fault_log;
  std::string offsets_file;
  std::string json_file;
  Nanos window = 5 * kSecond;
  bool dump = false;
  CLI::App app("Checks a recorded run against Keyspan's promises, and reports the stalls around each fault");
  app.add_option("FOLDERS", folders, "With *.history files in or below them")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--faults", fault_log, "The fault log")->check(CLI::ExistingFile);
  app.add_option("--offsets", offsets_file, "Lines of NODE MILLISECONDS: how far each clock was ahead")
      ->check(CLI::ExistingFile);
  add_milliseconds(app, "--skew-ms", assumed.skew,
                   "The most that two clocks differ, the fault log's included");
  add_milliseconds(app, "--save-ms", assumed.save_within, "A page left alone this long must not be lost");
  add_milliseconds(app, "--wake-ms", assumed.wake_within, "A sleeper must not miss its turn for this long");
  app.add_flag("!--no-strict-saves", assumed.strict_saves, "The cluster has that setting off");
  add_milliseconds(app, "--window-ms", window, "Report the calls of this long after each fault");
  app.add_option("--json", json_file, "Also write the report to this file");
  app.add_flag("--dump", dump, "Print every recorded call instead");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }

  if (std::ifstream log(fault_log); log) history.faults = Faults(log);
  read_processes(folders, history);
  if (std::ifstream offsets(offsets_file); offsets) subtract_offsets(offsets, history);
  if (dump) {
    print_calls(history);
    return 0;
  }
  const Findings findings = check(history);
  const nlohmann::ordered_json summary = summarize(history, findings, window);
  print_summary(summary);
  if (!json_file.empty() && !(std::ofstream(json_file) << summary << std::flush)) {
    throw std::runtime_error("cannot write " + json_file);
  }
  return findings.rules().empty() ? 0 : 1;
}

}  // namespace
}  // namespace history

int main(int argc, char** argv) {
  try {
    return history::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "history-check: {}\n", error.what());
    return 2;
  }
}
