// keyspan profile: watches running programs on every node, and says where their time went.

#include <fmt/format.h>

#include <csignal>
#include <future>
#include <thread>

#include "admin/usage.h"
#include "cli/profile/print.h"
#include "cli/profile/summary.h"
#include "cli/target.h"

namespace keyspan::cli {
namespace {

using std::chrono::milliseconds;

constexpr auto kLongestWindow = std::chrono::duration_cast<milliseconds>(profile::kLongestWindow);
constexpr size_t kCommandLength = 15;  // the kernel keeps no more of a program's name

struct Options {
  Target target;
  bool json = false;
  bool for_run = false;  // see cli/job_profile.h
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

// Holds the signal that ends the profile back, so that the window that is under way can end.
class Ending {
 public:
  explicit Ending(int signal) {
    sigemptyset(&signals_);
    sigaddset(&signals_, signal);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }

  bool has_come() {
    const timespec none{};
    return has_come_ |= sigtimedwait(&signals_, nullptr, &none) > 0;
  }

 private:
  sigset_t signals_{};
  bool has_come_ = false;
};

class Watch {
 public:
  explicit Watch(const Options& options) : options_(options), agent_(options.target.run_dir()) {}

  milliseconds watched() const { return watched_; }
  const Summary& summary() const { return summary_; }

  // A profile is of use even while shards are out of reach, and then has no keys.
  void name_objects() {
    try {
      summary_.name(ask_objects(agent_, "outlines"));
    } catch (const std::runtime_error& error) {
      if (!options_.for_run) fmt::print(stderr, "keyspan: some keys are unknown: {}\n", error.what());
    }
  }

  struct Recorded {
    Json nodes = Json::object();
    milliseconds length{};
  };

  // Any thread may call it.
  Recorded record(milliseconds length) const {
    return {ask_as_user(agent_, {{"command", "profile"}, {"window_ms", length.count()}}), length};
  }

  void add(const Recorded& window) {
    const auto& [nodes, length] = window;
    std::vector<Summary::Seen> job;
    for (const auto& [node, answer] : nodes.items()) {
      if (!answer.contains("processes")) {
        silent_.insert(node);
        continue;
      }
      for (profile::Process& process : nlohmann::json(answer["processes"]).get<profile::Window>()) {
        if (options_.wants(process)) job.push_back({node, std::move(process)});
      }
    }
    summary_.add(job, length);
    watched_ += length;
  }

  void print() const {
    Json report{{"seconds", std::chrono::duration<double>(watched_).count()}, {"silent_nodes", silent_}};
    report.update(summary_.report(options_.rows));
    if (!options_.json) return print_profile(report);
    fmt::print("{}\n", report.dump(2, ' ', false, Json::error_handler_t::replace));
  }

 private:
  const Options& options_;
  const std::filesystem::path agent_;
  Summary summary_;
  std::set<std::string> silent_;
  milliseconds watched_{};
};

void profile_for_a_time(const Options& options) {
  Watch watch(options);
  Ending interrupt(SIGINT);
  watch.name_objects();
  const milliseconds length(std::llround(options.seconds * 1000));
  do {
    watch.add(watch.record(std::min(length - watch.watched(), kLongestWindow)));
  } while (watch.watched() < length && !interrupt.has_come());
  watch.name_objects();
  watch.print();
}

// It says nothing until the job has ended, so that it tears none of the job's lines. The job's end waits for
// the last window, so those are short at first.
void profile_a_run(const Options& options) {
  constexpr milliseconds kShortestWindow{250};
  Watch watch(options);
  Ending end(SIGRTMIN);
  if (dup2(STDERR_FILENO, STDOUT_FILENO) < 0) return;
  std::string gap;
  milliseconds next_naming{};
  Watch::Recorded last;
  while (!end.has_come() && !watch.summary().is_full()) {
    // The time between two windows goes unseen, so each is added up during the next.
    auto next = std::async(std::launch::async, &Watch::record, &watch,
                           std::clamp(watch.watched() / 8, kShortestWindow, kLongestWindow));
    watch.add(std::exchange(last, {}));
    // The job removes its objects before it ends. A listing asks every shard, so they get rarer.
    if (watch.watched() >= next_naming && watch.summary().needs_listing()) {
      watch.name_objects();
      next_naming = 2 * watch.watched();
    }
    try {
      last = next.get();
    } catch (const std::runtime_error& error) {
      gap = error.what();
      std::this_thread::sleep_for(kShortestWindow);
    }
  }
  if (watch.summary().is_full()) gap = "the job had too many processes or objects";
  watch.add(last);
  while (!end.has_come()) std::this_thread::sleep_for(kShortestWindow);
  fmt::print("\nkeyspan: the profile of key space {}\n", options.space.value_or(""));
  if (!gap.empty()) fmt::print("It misses some of the time: {}.\n", gap);
  watch.print();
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
  app.add_flag("--for-run", options.for_run)->group("");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return admin::answer_usage(app, error, 2);
  }
  options.for_run ? profile_a_run(options) : profile_for_a_time(options);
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
