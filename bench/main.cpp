// sysv-bench: one node's share of a benchmark. It uses plain System V calls and knows nothing of Keyspan.
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "bench/check.h"
#include "bench/scenario.h"

namespace keyspan::bench {
namespace {

using Scenario = Figures (*)(Run&);

struct Launch {
  std::string scenario;
  int node = 0;
  int nodes = 1;
  key_t key = 0x0be00000;
  uint64_t seed = std::random_device()();
  Options options;
};

void run_member(const Launch& launch, Scenario scenario, int rank) {
  checked(prctl(PR_SET_PDEATHSIG, SIGKILL), "prctl");
  checked(prctl(PR_SET_TIMERSLACK, 1), "prctl");  // The default 50 us would count as latency.
  Team team(launch.key, rank, launch.options.processes);
  uint64_t seed = team.share(launch.seed);
  Run run{launch.options, team, seed, Random(fingerprint(seed) + rank)};
  Figures figures;
  try {
    figures = scenario(run);
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("rank {}, seed {}: {}", rank, seed, error.what()));
  }
  team.disband();
  if (run.leads()) fmt::print("{}\n", nlohmann::json{{"seed", seed}, {"figures", figures}}.dump());
}

// Forks this node's members and waits for them. Leaving early kills the rest.
int run_node(const Launch& launch, Scenario scenario) {
  for (int rank = launch.node; rank < launch.options.processes; rank += launch.nodes) {
    if (checked(fork(), "fork") == 0) {
      run_member(launch, scenario, rank);
      return 0;
    }
  }
  for (int status = 0; wait(&status) != -1;) {
    if (WIFSIGNALED(status))
      throw std::runtime_error(fmt::format("a member got signal {}", WTERMSIG(status)));
    if (status != 0) return 1;
  }
  return 0;
}

int run_command(int argc, char** argv) {
  const std::map<std::string, Scenario> scenarios = {{"semop", semop_flat_out},
                                                     {"messages", messages_flat_out},
                                                     {"paced-semop", paced_semop},
                                                     {"paced-messages", paced_messages},
                                                     {"call-floor", call_floor},
                                                     {"full-queue", full_queue},
                                                     {"handoff", handoff},
                                                     {"mix", customer_mix},
                                                     {"requests", requests_and_locks},
                                                     {"workers", many_workers},
                                                     {"create-race", create_race},
                                                     {"open-storm", open_storm},
                                                     {"open-existing", open_existing},
                                                     {"set-up-and-open", set_up_and_open},
                                                     {"attach-storm", attach_storm},
                                                     {"listing", listing},
                                                     {"pages", page_bandwidth},
                                                     {"miss", page_miss},
                                                     {"touched", touched_pages},
                                                     {"costs", feature_costs},
                                                     {"sleepers", wake_sleepers},
                                                     {"tcp", tcp_round_trip},
                                                     {"hot", hot_pages}};
  Launch launch;
  Options& options = launch.options;
  CLI::App app("Start this on every node, with the same options but for --node. Node 0 prints the result.");
  app.add_option("scenario", launch.scenario)->required()->check(CLI::IsMember(scenarios));
  app.add_option("--seed", launch.seed, "Repeat a run's traffic; node 0's value counts");
  app.add_option("--peer-ports", options.peer_ports, "Use these Redis or Valkey primaries on loopback");
  app.add_flag("--safe-pops", options.safe_pops, "Make the peer replicate a pop that had to wait");
  app.add_flag("--even-sets", options.even_sets, "For requests: all sets are equally busy");
  app.add_flag("--no-writes", options.no_writes, "For requests: no lock guards a write to a page");
  app.add_option("--keys", options.keys,
                 "Keys for the sets and then the queues of semop, messages and handoff");
  app.add_flag("--own-objects", options.own_objects, "Each process keeps to its own share of the objects");
  app.add_flag("--each-process", options.each_process,
               "For calls: each process also prints its own figures, to standard error");
  app.option_defaults()->always_capture_default();
  auto add = [&](const char* name, auto& value, double least, double most, const char* help) {
    using Value = std::remove_reference_t<decltype(value)>;
    app.add_option(name, value, help)->check(CLI::Range(static_cast<Value>(least), static_cast<Value>(most)));
  };
  add("--node", launch.node, 0, 9999, "This node's number");
  add("--nodes", launch.nodes, 1, 10000, "Number of nodes");
  add("--processes", options.processes, 1, 10000, "Processes on all nodes together");
  add("--seconds", options.seconds, 0.01, 86400, "Length of a timed scenario");
  add("--sets", options.sets, 1, 30000, "Semaphore sets");
  add("--queues", options.queues, 1, 30000, "Message queues");
  add("--multiplier", options.multiplier, 0.001, 1000,
      "Load of the mix; 1 is 60,000 semop/s and 40,000 messages/s");
  add("--megabytes", options.megabytes, 1, 1 << 20, "Size of the segment");
  app.add_option("--pattern", options.pattern,
                 "For hot: counters, table, tickets, spin-lock, seqlock or sums");
  add("--gap-us", options.gap_us, 0, 1e6, "For hot and paced: work between accesses or calls; 0 is flat out");
  app.add_flag("--busy", options.busy, "For hot: that work spins, where otherwise it sleeps");
  add("--stay", options.stay, 1, 1e9, "For hot: accesses before a process picks a page anew");
  add("--workers", options.workers, 1, 4000, "For workers: how many each process forks");
  add("--stride", options.stride, 1, 1 << 20, "For hot: pages from one hot page to the next");
  add("--key", launch.key, 1, 1 << 29, "First key of the meeting queues; change it after a failed run");
  CLI11_PARSE(app, argc, argv);
  if (launch.node >= launch.nodes) throw std::invalid_argument("--node must be less than --nodes");
  return run_node(launch, scenarios.at(launch.scenario));
}

}  // namespace
}  // namespace keyspan::bench

int main(int argc, char** argv) {
  try {
    return keyspan::bench::run_command(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "sysv-bench: {}\n", error.what());
    return 1;
  }
}
