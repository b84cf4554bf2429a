#include "sim/campaign.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <map>
#include <span>

#include "base/check.h"
#include "base/probe.h"

namespace keyspan::sim {
namespace {

constexpr rlim_t kMostCpuSeconds = 60;

struct Tally {
  std::atomic<uint64_t> hits;
  std::atomic<uint64_t> runs;
};

struct Job {
  const Scenario* kind = nullptr;
  uint64_t seed = 0;
  int output = -1;
  std::string expected;  // on a second run, the output of the first
};

class Runner {
 public:
  explicit Runner(const Campaign& campaign) : campaign_(campaign) {
    const size_t count = Probe::all().size() + 1;
    void* shared =
        mmap(nullptr, count * sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    KS_CHECK(shared != MAP_FAILED);
    tallies_ = {static_cast<Tally*>(shared), count};
  }

  bool run() {
    const auto began = std::chrono::steady_clock::now();
    for (uint64_t seed = campaign_.first_seed; seed <= campaign_.last_seed; ++seed) {
      for (const Scenario& kind : campaign_.kinds) {
        while (std::ssize(jobs_) >= campaign_.jobs) reap();
        if (failures_ < campaign_.most_failures) launch({&kind, seed});
      }
    }
    while (!jobs_.empty()) reap();
    if (campaign_.show_probes) print_probes();
    fmt::print("{} runs, {} failed; {:.1f} simulated hours in {:.1f} s\n", runs_, failures_,
               static_cast<double>(simulated_ms().hits) / 3.6e6,
               seconds(std::chrono::steady_clock::now() - began));
    return failures_ == 0;
  }

 private:
  Tally& simulated_ms() { return tallies_.back(); }

  void launch(Job job) {
    job.output = memfd_create("output", 0);
    std::fflush(stdout);
    const pid_t child = fork();
    KS_CHECK(job.output >= 0 && child >= 0);
    if (child == 0) be_child(job);
    jobs_[child] = job;
  }

  [[noreturn]] void be_child(const Job& job) {
    dup2(job.output, STDOUT_FILENO);
    dup2(job.output, STDERR_FILENO);
    const rlimit cpu{kMostCpuSeconds, kMostCpuSeconds};
    const rlimit no_core{};
    setrlimit(RLIMIT_CPU, &cpu);
    setrlimit(RLIMIT_CORE, &no_core);
    if (!job.expected.empty()) {
      // A new program has other addresses and hash seeds, which is what a replay must not depend on.
      execl("/proc/self/exe", "keyspan-sim", "--scenario", job.kind->name, "--seed",
            std::to_string(job.seed).c_str(), nullptr);
      _exit(1);
    }
    Simulation sim(job.seed, Verbosity::Quiet);
    job.kind->run(sim);
    for (size_t i = 0; i < Probe::all().size(); ++i) {
      tallies_[i].hits += Probe::all()[i]->hits;
      tallies_[i].runs += Probe::all()[i]->hits > 0 ? 1 : 0;
    }
    simulated_ms().hits += sim.now() / 1ms;
    sim.pass();
  }

  void reap() {
    int status = 0;
    const pid_t child = wait(&status);
    Job job = jobs_.extract(child).mapped();
    std::string output(1000, '\0');
    output.resize(std::max<ssize_t>(pread(job.output, output.data(), output.size(), 0), 0));
    close(job.output);

    if (status == 0 && campaign_.twice && job.expected.empty())
      return launch({job.kind, job.seed, -1, output});
    ++runs_;
    if (status == 0 && (job.expected.empty() || job.expected == output)) return;
    ++failures_;
    if (status == 0) output = "it did not replay";
    if (output.empty()) output = strsignal(WTERMSIG(status));
    fmt::print("FAILED --scenario {} --seed {}: {}\n", job.kind->name, job.seed,
               output.substr(0, output.find('\n')));
  }

  void print_probes() const {
    std::map<std::string_view, std::pair<uint64_t, uint64_t>> totals;
    for (size_t i = 0; i < Probe::all().size(); ++i) {
      auto& [runs, hits] = totals[Probe::all()[i]->name];
      runs = std::max<uint64_t>(runs, tallies_[i].runs);
      hits += tallies_[i].hits;
    }
    fmt::print("{:>8} {:>12}  probe\n", "runs", "hits");
    size_t reached = 0;
    for (const auto& [name, total] : totals) {
      if (total.first == 0) continue;
      ++reached;
      fmt::print("{:8} {:12}  {}\n", total.first, total.second, name);
    }
    for (const auto& [name, total] : totals) {
      if (total.first == 0) fmt::print("{:>21}  {}\n", "never reached", name);
    }
    fmt::print("{} of {} probes reached\n", reached, totals.size());
  }

  const Campaign& campaign_;
  std::span<Tally> tallies_;  // one for each probe, then one for simulated time
  std::map<pid_t, Job> jobs_;
  uint64_t runs_ = 0;
  int failures_ = 0;
};

}  // namespace

bool run_campaign(const Campaign& campaign) { return Runner(campaign).run(); }

}  // namespace keyspan::sim
