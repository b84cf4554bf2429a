#include "cli/keeper.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/time.h"
#include "cli/files.h"
#include "os/pidfd.h"
#include "warden/process_record.h"

namespace keyspan::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kKeeperRecord[] = "keeper.pid";
constexpr int kAgentRemoved = 75;

// SIGTERM waits meanwhile, so that a stopped keeper leaves no agent unrecorded.
pid_t start_agent(std::vector<std::string>& words) {
  sigset_t term;
  sigemptyset(&term);
  sigaddset(&term, SIGTERM);
  sigprocmask(SIG_BLOCK, &term, nullptr);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, words[0].c_str(), nullptr, nullptr, pointers_to(words).data(), environ);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + words[0]);
  warden::record_process(kAgentRecord, pid);
  sigprocmask(SIG_UNBLOCK, &term, nullptr);
  return pid;
}

void keep(std::vector<std::string>& agent, const os::Fd& log) {
  setsid();
  prctl(PR_SET_NAME, "keyspan-keeper");
  std::signal(SIGTERM, SIG_DFL);
  std::signal(SIGCHLD, SIG_DFL);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  warden::record_process(kKeeperRecord, getpid());
  for (;;) {
    const pid_t pid = start_agent(agent);
    close_range(STDERR_FILENO + 1, ~0U, 0);  // lets the starter go on
    int status = 0;
    if (waitpid(pid, &status, 0) != pid || !WIFEXITED(status) || WEXITSTATUS(status) != kAgentRemoved) return;
    std::this_thread::sleep_for(200ms);
  }
}

}  // namespace

void start_keeper(std::vector<std::string> agent, const fs::path& node_dir, const fs::path& log) {
  const os::Fd output(os::must(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                               "cannot open the node's log"));
  int ends[2];
  os::must(pipe2(ends, O_CLOEXEC), "cannot make a pipe");
  const os::Fd started(ends[0]);
  if (const os::Fd held(ends[1]); os::must(fork(), "cannot start a process") == 0) {
    try {
      fs::current_path(node_dir);
      keep(agent, output);
    } catch (const std::exception& error) {
      fmt::print(stderr, "keyspan: {}\n", error.what());
    }
    _exit(0);
  }
  char nothing = 0;
  os::must(read(started.get(), &nothing, 1), "cannot wait for the agent's start");
}

void stop_keeper(const fs::path& node_dir) {
  const warden::LiveProcess keeper = warden::find_process(node_dir / kKeeperRecord);
  if (!keeper) return;
  if (os::send_signal(keeper.pidfd.get(), SIGTERM) != 0 && errno == EPERM) {
    throw std::runtime_error("only root may stop a node; use sudo");
  }
  os::send_signal(keeper.pidfd.get(), SIGCONT);
  os::has_ended(keeper.pidfd.get(), 30s);
}

}  // namespace keyspan::cli
