// history-record: a plain System V program that writes down what it asked for and what it got.

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <map>

#include "history/recorder/calls.h"
#include "history/recorder/memory.h"
#include "history/recorder/roles.h"

namespace history {
namespace {

constexpr uint32_t kLastSlot = 4095;  // auditors count down from it

struct Options {
  std::string step;
  Header header;
  Load load;
  std::filesystem::path folder = ".";
  double seconds = 3600;
  uint32_t cold_mb = 0;
  bool one_clock = false;
};

int record(const Options& options, Part part, uint32_t slot) {
  Header header = options.header;
  header.slot = slot;
  header.role = part.role;
  header.began = now();
  Journal journal(options.folder, header);
  play(part, options.load, journal);
  journal.header().finished = now();
  return 0;
}

pid_t start(const Options& options, Part part, uint32_t slot) {
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::exit(record(options, part, slot));
}

int audit(const Options& options) {
  for (uint32_t share = 0; share < options.header.plan.shares; ++share) {
    start(options, {Role::Auditor, share}, kLastSlot - share);
  }
  int result = 0;
  for (int status = 0; wait(&status) > 0;) result |= static_cast<int>(status != 0);
  return result;
}

// Interrupts its workers now and then, so that real EINTRs are part of the history.
int supervise(const Options& options) {
  std::map<pid_t, Role> children;
  for (const Part part : parts_of_node(options.header.plan, options.load, options.header.node)) {
    const pid_t child = start(options, part, children.size());
    children[child] = part.role;
  }
  std::puts("running");
  std::fflush(stdout);

  const Nanos deadline = now() + static_cast<Nanos>(options.seconds * kSecond);
  int result = 0;
  while (!children.empty()) {
    usleep(50'000);
    for (const auto& [child, role] : children) {
      if (stopping() || now() > deadline) {
        kill(child, SIGTERM);  // again and again: one may land just before a call that sleeps
      } else if ((role == Role::Mixer || role == Role::Receiver) && fingerprint(now()) % 32 == 0) {
        kill(child, SIGUSR1);
      }
    }
    int status = 0;
    for (pid_t child = 0; (child = waitpid(-1, &status, WNOHANG)) > 0; children.erase(child)) {
      if (status != 0) fmt::print(stderr, "history-record: a process ended with wait status {:#x}\n", status);
      result |= static_cast<int>(status != 0);
    }
  }
  return result;
}

void complete(Options& options) {
  Plan& plan = options.header.plan;
  if (plan.queues == 0) plan.queues = std::clamp(plan.nodes * plan.receivers_per_node() / 2, 1U, 300U);
  plan.gates = options.load.holders.size();
  plan.cold_pages = options.cold_mb * 256;
  if (options.header.node >= plan.nodes) throw std::runtime_error("--node must be below --nodes");
  if (plan.sample > plan.queues) throw std::runtime_error("--sample must not exceed the number of queues");
}

void add_options(CLI::App& app, Options& options) {
  Plan& plan = options.header.plan;
  Load& load = options.load;
  app.option_defaults()->always_capture_default();
  app.add_option("STEP", options.step, "setup once, run on every node, then audit once")
      ->required()
      ->check(CLI::IsMember({"setup", "run", "audit"}));
  app.add_option("--node", options.header.node, "This node's number, from 0");
  app.add_option("--life", options.header.life, "Raise it for each new run on a node")
      ->check(CLI::Range(0, 255));
  app.add_option("--out", options.folder, "A folder for the records");
  app.add_option("--seconds", options.seconds, "Stop then, or at SIGTERM");

  app.option_defaults()->group("The same for every step and node");
  app.add_option("--nodes", plan.nodes)->required()->check(CLI::Range(1, 2000));
  app.add_option("--workers", plan.workers_per_node, "A node")->check(CLI::Range(3, 1000));
  app.add_option("--load", load.calls, "Multiples of 60,000 semop/s and 40,000 messages/s, in total")
      ->check(CLI::PositiveNumber);
  app.add_option("--page-load", load.pages, "Multiples of 4,000 accesses/s, in total")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--sets", plan.sets)->check(CLI::Range(1, 30000));
  app.add_option("--queues", plan.queues, "0: one for two receivers, 300 at most")
      ->check(CLI::Range(0, 30000));
  app.add_option("--message-words", plan.message_words, "Of 8 bytes, in each message")
      ->check(CLI::Range(2, 1024));
  app.add_option("--sample", plan.sample, "Record one object in this many")->check(CLI::PositiveNumber);
  app.add_option("--holders", load.holders, "Nodes that each hold a set with SEM_UNDO throughout")
      ->delimiter(',');
  app.add_option("--sleepers", load.sleepers_per_node, "A node: blocked on those sets and in msgrcv")
      ->check(CLI::Range(0, 1000));
  app.add_option("--probers", load.probers_per_node, "A node: they time calls that never have to wait")
      ->check(CLI::Range(0, 1000));
  app.add_option("--racers", load.racers_per_seat, "On each of four nodes: they race to create keys")
      ->check(CLI::Range(1, 100));
  app.add_option("--receiver-pause-ms", load.receiver_pause_ms, "After each call, so that queues fill");
  app.add_option("--cold-mb", options.cold_mb, "Of pages that probers read once")
      ->check(CLI::Range(0, 16384));
  app.add_option("--shares", plan.shares, "Set up and audit this many objects at a time")
      ->check(CLI::Range(1, 256));
  app.add_option("--key", plan.first_key, "The first of its keys; 65,536 apart for runs on one cluster");
  app.add_flag("--one-clock", options.one_clock,
               "All nodes are one machine: record CLOCK_MONOTONIC as it is");
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Runs a mix of System V calls and records them for history-check");
  add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  complete(options);
  if (options.step == "setup") {
    create_sets_and_queues(options.header.plan);
    create_segments(options.header.plan);
    return 0;
  }
  if (!options.one_clock) use_wall_clock();
  std::filesystem::create_directories(options.folder);
  if (options.step == "audit") return audit(options);
  catch_signals();
  return supervise(options);
}

}  // namespace
}  // namespace history

int main(int argc, char** argv) {
  try {
    return history::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "history-record: {}\n", error.what());
    return 1;
  }
}
