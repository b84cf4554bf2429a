#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <set>

#include "differential/compare.h"
#include "differential/generate.h"

namespace differential {
namespace {

using namespace std::chrono_literals;

struct Options {
  std::string launcher = "env";
  uint64_t seed = 1;
  uint64_t calls = 100'000;
  int jobs = 2;
  int patience_seconds = 20;
  int mismatches = 1;
  std::set<std::string> without;
  bool verbose = false;
};

// Shared by the jobs.
struct Totals {
  std::atomic<uint64_t> scripts, calls, events, sleeps, wakes;
  std::atomic<int> mismatches;
};

void count(const Run& run, Totals& totals) {
  for (size_t i = 0; i < run.steps.size(); i++) {
    const bool ended = run.expected[i].contains(run.steps[i].actor);
    (is_system_v_call(run.steps[i]) ? totals.calls : totals.events)++;
    totals.sleeps += !ended;
    totals.wakes += run.expected[i].size() - ended;
  }
}

void print(const std::string& text) {
  fputs(text.c_str(), stdout);
  fflush(stdout);
}

void run_job(const Options& options, Totals& totals) {
  checked(unshare(CLONE_NEWIPC), "unshare (run as root)");
  const std::chrono::seconds patience(options.patience_seconds);
  World kernel("env", patience);
  World subject(options.launcher, patience);
  while (totals.calls < options.calls && totals.mismatches < options.mismatches) {
    const uint64_t seed = options.seed + totals.scripts++;
    Script script = generate(seed);
    std::erase_if(script, [&](const Step& step) {
      return options.without.contains(std::string(kActionNames.at(static_cast<size_t>(step.action))));
    });
    const Run run = compare(script, kernel, subject);
    count(run, totals);
    if (options.verbose) print(fmt::format("seed {}:\n{}", seed, describe(run)));
    if (!run.mismatch || totals.mismatches++ >= options.mismatches) continue;
    // Shrinking repeats a hang many times, so it waits less. The result is then confirmed in full.
    subject.set_patience(250ms);
    const Run shrunk = shrink(run, kernel, subject, 60s);
    subject.set_patience(patience);
    const Run confirmed = compare(shrunk.steps, kernel, subject);
    print(confirmed.mismatch
              ? fmt::format("seed {}: mismatch at step {}, shrunk to {} steps:\n{}", seed, run.steps.size(),
                            confirmed.steps.size(), describe(confirmed))
              : fmt::format("seed {}: mismatch that does not repeat:\n{}", seed, describe(run)));
  }
}

int run_jobs(const Options& options) {
  void* memory = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  checked(memory == MAP_FAILED ? -1 : 0, "mmap");
  Totals& totals = *new (memory) Totals{};
  const auto start = std::chrono::steady_clock::now();
  for (int job = 0; job < options.jobs; job++) {
    if (checked(fork(), "fork") > 0) continue;
    run_job(options, totals);
    return 0;
  }
  bool broken = false;
  for (int status = 0; wait(&status) > 0;) broken |= status != 0;
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  fmt::print("{} scripts, {} calls ({} slept, {} woken by others), {} other steps, {} mismatches, {:.1f} s\n",
             totals.scripts.load(), totals.calls.load(), totals.sleeps.load(), totals.wakes.load(),
             totals.events.load(), totals.mismatches.load(), elapsed.count());
  return broken ? 2 : totals.mismatches > 0;
}

int run_tester(int argc, char** argv) {
  Options options;
  CLI::App app("Runs random System V IPC scripts on the bare kernel and on a subject, and compares them.");
  app.option_defaults()->always_capture_default();
  app.add_option("--launcher", options.launcher,
                 "Shell command that starts a program on the subject's node $NODE (0 to 2) on this machine");
  app.add_option("--seed", options.seed, "Seed of the first script; --calls 1 --jobs 1 runs that one alone");
  app.add_option("--calls", options.calls, "Start no script after this many calls")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.jobs, "Scripts run at once")->check(CLI::Range(1, 256));
  app.add_option("--patience", options.patience_seconds, "Seconds until a missing reply counts as a sleep")
      ->check(CLI::PositiveNumber);
  app.add_option("--mismatches", options.mismatches, "Stop after this many")->check(CLI::PositiveNumber);
  app.add_option("--without", options.without, "Actions to leave out")
      ->check(CLI::IsMember(std::vector<std::string>(kActionNames.begin(), kActionNames.end())));
  app.add_flag("--verbose", options.verbose, "Print every script with the kernel's results");
  CLI11_PARSE(app, argc, argv);
  return run_jobs(options);
}

}  // namespace
}  // namespace differential

int main(int argc, char** argv) {
  try {
    if (argc == 4 && std::string_view(argv[1]) == "--actor")
      differential::run_actor(argv[2], std::stoi(argv[3]));
    return differential::run_tester(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "differential: {}\n", error.what());
    return 2;
  }
}
