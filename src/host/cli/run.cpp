// keyspan run, and keyspan login, through which the libraries in login/ start a session.

#include <fmt/format.h>
#include <pwd.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>

#include "abi/entry_protocol.h"
#include "abi/pager_protocol.h"
#include "cli/commands.h"
#include "cli/enter/enter.h"
#include "cli/files.h"
#include "cli/job_profile.h"
#include "cli/spread_options.h"
#include "cli/target.h"
#include "model/lazy_segments.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::cli {
namespace {

using Words = std::vector<std::string>;

// Those that the exec of keyspan-enter would clear. Root's stay.
uint64_t ambient_capabilities() {
  uint64_t found = 0;
  for (unsigned long number = 0; number < 64 && (getuid() != 0 || geteuid() != 0); ++number) {
    if (prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_IS_SET, number, 0, 0) == 1) found |= uint64_t{1} << number;
  }
  return found;
}

// See enter/ambient.cpp. Returns 0 if ptrace is forbidden.
pid_t start_voucher() {
  const pid_t child = os::must(fork(), "cannot start a process");
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (ptrace(PTRACE_TRACEME, 0, 0, 0) == 0) raise(SIGSTOP);
    _exit(0);
  }
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFSTOPPED(status) ? child : 0;
}

// `command` is the file to run, then its argv.
void exec_enter(std::string_view mode, const Target& target, const Words& command) {
  rlimit stack{};
  getrlimit(RLIMIT_STACK, &stack);
  const uint64_t ambient = ambient_capabilities();
  const pid_t parent = getppid();
  int death_signal = 0;
  prctl(PR_GET_PDEATHSIG, &death_signal);
  Words words{sibling_program("keyspan-enter"),
              std::string(mode),
              target.run_dir(),
              std::to_string(stack.rlim_cur),
              std::to_string(geteuid()),
              std::to_string(personality(0xffffffff)),
              std::to_string(ambient),
              std::to_string(ambient != 0 ? start_voucher() : 0),
              std::to_string(parent),
              std::to_string(death_signal)};
  words.insert(words.end(), command.begin(), command.end());
  Words variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    variables.push_back(enter::kVariableShield + std::string(*variable));
  }
  const std::string failure = "cannot start " + words[0];
  os::must(execve(words[0].c_str(), pointers_to(words).data(), pointers_to(variables).data()), failure);
}

// Whether a shell was asked for one scp, sftp or rsync server and nothing else.
bool only_copies_files(const Words& shell) {
  if (shell.size() != 4 || shell[2] != "-c" || shell[3].find_first_of(";&|`(\n") != std::string::npos)
    return false;
  const std::string_view line = shell[3];
  return line.starts_with("scp ") || line.starts_with("rsync --server ") ||
         line.substr(0, line.find(' ')).ends_with("/sftp-server");
}

// sshd runs one of these two scripts before the session's shell, by /bin/sh, which does load the hook.
bool runs_system_rc(const Words& shell) { return shell.back() == "/bin/sh /etc/ssh/sshrc"; }
bool runs_user_rc(const Words& shell) { return shell.back().ends_with(".ssh/rc'"); }

// login/sshd.c sets the variable, and sees to such a shell.
void warn_of_static_shell() {
  const passwd* account = getpwuid(getuid());
  if (getenv("KEYSPAN_SSHD") != nullptr || account == nullptr || !is_static_program(account->pw_shell))
    return;
  fmt::print(
      stderr,
      "keyspan: this session is outside Keyspan, and has the machine's own System V objects: its shell is "
      "statically linked, and sshd does not run with libkeyspan-sshd.so. Use `keyspan run`\n");
}

// Keyspan's own script has no use for a node.
void run_if_own_rc(Words shell) {
  std::error_code absent;
  if (!std::filesystem::read_symlink("/etc/ssh/sshrc", absent).string().ends_with("/share/keyspan/sshrc"))
    return;
  os::must(execv(shell[0].c_str(), pointers_to(shell).data() + 1), "cannot run /etc/ssh/sshrc");
}

// A copy stays off the node, so that it is never frozen or killed and holds up no drain.
void login(const Words& shell) {
  if (shell.size() < 2) throw std::runtime_error("`keyspan login` is for sshd; see keyspan(1)");
  if (runs_system_rc(shell) || runs_user_rc(shell)) warn_of_static_shell();
  if (runs_system_rc(shell)) run_if_own_rc(shell);
  exec_enter(only_copies_files(shell) ? enter::kOffNode : enter::kOnNodeIfServing, {}, shell);
}

void set_action(CLI::App& command, std::function<void()> action) {
  command.callback([action = std::move(action)] {
    try {
      action();
    } catch (const std::exception& error) {
      fmt::print(stderr, "keyspan: {}\n", error.what());
      std::exit(enter::kExitKeyspanFailed);  // lower statuses belong to the program
    }
  });
}

void add_saves_option(CLI::App& command) {
  const auto choose = [](const std::string& saves) { setenv(kSavesVariable, saves.c_str(), 1); };
  command
      .add_option_function<std::string>(
          "--saves", choose,
          "For the segments that the job creates: lazy is faster, but a crash can lose released pages")
      ->envname(kSavesVariable)
      ->check(CLI::IsMember({"strict", "lazy"}));
}

void add_lost_wait_option(CLI::App& command) {
  const auto choose = [](int32_t wait) { setenv(pager::kLostWaitVariable, std::to_string(wait).c_str(), 1); };
  command
      .add_option_function<int32_t>(
          "--lost-wait-ms", choose,
          "Give SIGBUS this soon for a page that a crash has lost, and not after 30 s")
      ->envname(pager::kLostWaitVariable)
      ->check(CLI::Range(0, pager::kLongestLostWaitMs));
}

}  // namespace

CLI::Validator space_name() {
  return {[](const std::string& name) { return sysv::is_space_name(name) ? "" : sysv::bad_name_text(name); },
          "NAME"};
}

void add_space_option(CLI::App& command) {
  const auto choose = [](const std::string& name) {
    setenv(warden::kSpaceVariable, name.c_str(), 1);
    if (const char* job = getenv("SLURM_JOB_ID")) setenv(enter::kChosenInJobVariable, job, 1);
  };
  command.add_option_function<std::string>("--space", choose, "The key space, in place of $KEYSPAN_SPACE")
      ->check(space_name());
}

void run_on_node(const Target& target, Words command) {
  if (command.empty())
    throw std::runtime_error("name a program: keyspan run [OPTIONS] -- PROGRAM [ARGUMENT...]");
  if (!target.cluster_dir.empty() && !target.node) throw std::runtime_error("say which node, with --node");
  command.insert(command.begin(), std::string(command[0]));
  exec_enter(enter::kOnNode, target, command);
}

void add_run(CLI::App& keyspan, const Words& after_dashes) {
  auto target = std::make_shared<Target>();
  CLI::App* command = keyspan.add_subcommand(
      "run", "Run a program on a node: keyspan run [OPTIONS] -- PROGRAM [ARGUMENT...]");
  target->add_options(*command);
  add_space_option(*command);
  add_saves_option(*command);
  add_lost_wait_option(*command);
  auto spread = std::make_shared<SpreadOptions>();
  spread->add_to(*command);
  const CLI::Option* profile =
      command->add_flag("--profile")
          ->description("At the job's end, say on standard error where its time went, and why");
  set_action(*command, [target, spread, profile, after_dashes] {
    spread->export_plan(*target);
    if (*profile) start_job_profile(*target);
    run_on_node(*target, after_dashes);
  });
}

void add_login(CLI::App& keyspan, const Words& after_dashes) {
  set_action(*keyspan.add_subcommand("login")->group(""), [after_dashes] { login(after_dashes); });
}

}  // namespace keyspan::cli
