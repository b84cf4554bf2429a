#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <array>
#include <cstring>
#include <vector>

#include "abi/entry_protocol.h"
#include "cli/enter/enter.h"
#include "cli/job_profile.h"
#include "os/pidfd.h"
#include "os/standard_error.h"
#include "warden/ipc_namespace.h"

namespace keyspan::enter {
namespace {

struct Request {
  std::string_view mode;
  const char* run_dir;
  rlim_t stack_limit;
  uid_t effective_user;
  unsigned long persona;
  uint64_t ambient;
  pid_t parent;
  pid_t parent_id;   // as the program is to know it
  int death_signal;  // for the parent's death, or 0
  char** command;    // the file to run, then its argv
};

// The caller's signal state, which the program inherits.
struct Signals {
  sigset_t mask;
  sighandler_t on_child;
};

Signals block_all_signals() {
  Signals callers{.on_child = std::signal(SIGCHLD, SIG_DFL)};
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, &callers.mask);
  return callers;
}

// Only root is believed about its effective user, since it may take any.
void check_effective_user(const Request& request) {
  if (getuid() != 0 && request.effective_user != getuid())
    throw std::runtime_error(
        "the real and effective users differ, which only root can keep; make them the same first");
}

// The groups are still the caller's.
void give_up_root(const Request& request) {
  if (request.ambient != 0) os::must(prctl(PR_SET_KEEPCAPS, 1), "cannot keep ambient capabilities");
  os::must(setresuid(getuid(), request.effective_user, request.effective_user), "cannot give up privileges");
  if (request.ambient != 0) raise_ambient(request.ambient);
}

// Only after giving up root, which clears it. By then the caller may send this process any signal anyway.
void restore_death_signal(const Request& request) {
  if (request.death_signal == 0) return;
  prctl(PR_SET_PDEATHSIG, request.death_signal);
  if (getppid() != request.parent) kill(getpid(), request.death_signal);
}

void restore_environment() {
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (**variable == kVariableShield) ++*variable;
  }
  unsetenv(kOwnPlanVariable);
  unsetenv(cli::kProfilerVariable);
}

void preload_shim() {
  const char* others = getenv("LD_PRELOAD");
  if (others == nullptr) {
    setenv("LD_PRELOAD", warden::kShimPath, 1);
  } else if (strstr(others, warden::kShimPath) == nullptr) {
    setenv("LD_PRELOAD", fmt::format("{}:{}", others, warden::kShimPath).c_str(), 1);
  }
}

void restore_stack_limit(rlim_t soft) {
  rlimit limit{};
  getrlimit(RLIMIT_STACK, &limit);
  limit.rlim_cur = std::min(soft, limit.rlim_max);
  setrlimit(RLIMIT_STACK, &limit);
}

[[noreturn]] void execute(const Request& request) {
  restore_stack_limit(request.stack_limit);
  personality(request.persona);
  execvp(request.command[0], request.command + 1);
  const int error = errno;
  fmt::print(stderr, "keyspan: cannot run {:?}: {}\n", request.command[0], strerror(error));
  _exit(error == ENOENT ? kExitNotFound : kExitCannotExecute);
}

[[noreturn]] void run_off_node(const Request& request) {
  warden::enter_empty_ipc_namespace();
  give_up_root(request);
  restore_death_signal(request);
  restore_environment();
  execute(request);
}

// An salloc inherits no space, or that of the job in which it runs.
bool may_be_sallocs_command(std::string_view job, std::string_view space) {
  if (space.empty()) return callers_variable("SLURM_TASK_PID").empty();
  return space.starts_with("slurm:") && space.substr(0, space.find('.')) != fmt::format("slurm:{}", job) &&
         callers_variable(kChosenInJobVariable) != job;
}

// Slurm's task prolog names a task's space, but salloc's own command is no task. Its srun would go to the
// job's space and its ssh to another, so no choice that is made here would keep the job together.
void refuse_job_without_space(const char* run_dir, std::string_view space) {
  const std::string_view job = callers_variable("SLURM_JOB_ID");
  if (job.empty() || !may_be_sallocs_command(job, space)) return;
  try {
    ask_to_enter(run_dir, fmt::format("slurm:{}", job));
  } catch (const std::runtime_error& error) {
    if (strstr(error.what(), warden::kNoSuchSpace) != nullptr) return;  // the site gives its jobs none
    throw;
  }
  throw std::runtime_error(
      "this Slurm job's tasks have a key space that this command was not given; first run `export "
      "KEYSPAN_SPACE=slurm:$SLURM_JOB_ID`");
}

Admission admission_or_off_node(const Request& request) {
  if (request.mode == kOffNode) run_off_node(request);
  try {
    const std::string_view space = callers_variable(warden::kSpaceVariable);
    if (request.mode == kOnNode) refuse_job_without_space(request.run_dir, space);
    return ask_to_enter(request.run_dir, space);
  } catch (const std::exception& error) {
    if (request.mode != kOnNodeIfServing) throw;
    fmt::print(stderr, "keyspan: System V IPC will fail in this session: {}\n", error.what());
  }
  run_off_node(request);
}

[[noreturn]] void become_program(const Request& request, const Admission& admission, const Signals& callers,
                                 const os::Fd& supervisor, const os::Fd& tracer, const os::Fd& gate) {
  mount_node_view(admission);
  install_filter(tracer, request.parent, request.parent_id);
  give_up_root(request);

  prctl(PR_SET_PDEATHSIG, SIGKILL);  // SIGKILL cannot be passed on in any other way
  if (os::has_ended(supervisor.get())) _exit(kExitKeyspanFailed);
  restore_environment();
  preload_shim();
  if (!admission.space.empty()) setenv(warden::kSpaceVariable, admission.space.c_str(), 1);
  if (const char* job = getenv("SLURM_JOB_ID");
      job != nullptr && admission.space == fmt::format("slurm:{}", job))
    setenv(kChosenInJobVariable, job, 1);
  char nothing = 0;
  std::ignore = read(gate.get(), &nothing, 1);
  std::signal(SIGCHLD, callers.on_child);
  sigprocmask(SIG_SETMASK, &callers.mask, nullptr);
  execute(request);
}

[[noreturn]] void enter(const Request& request) {
  if (geteuid() != 0) {
    throw std::runtime_error(
        "entering a node needs privilege; run as root, or make keyspan-enter setuid root, as the package "
        "does");
  }
  check_effective_user(request);
  Admission admission = admission_or_off_node(request);
  os::mark_standard_error(STDERR_FILENO, syscall);
  const Signals callers = block_all_signals();
  const Helper tracer = start_tracer(admission);
  const Helper witness = start_witness();
  os::must(setns(admission.init.get(), CLONE_NEWPID | CLONE_NEWIPC),
           "cannot enter the node (it has just stopped, or this is already a program of another node)");
  // Before the clone: the agent reads a process's space once, and may do so at any moment.
  if (admission.time_namespace)
    os::must(setns(admission.time_namespace.get(), CLONE_NEWTIME), "cannot enter the key space");
  const os::Fd supervisor(os::must(os::open_pidfd(getpid()), "cannot open a pidfd"));

  std::array<int, 2> ends{};
  os::must(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  const os::Fd gate(ends[0]);
  os::Fd latch(ends[1]);

  // Born in its cgroup, the program has no moment at which a freeze would miss it.
  clone_args arguments{.flags = CLONE_INTO_CGROUP,
                       .exit_signal = SIGCHLD,
                       .cgroup = static_cast<uint64_t>(admission.cgroup.get())};
  const pid_t program =
      os::must(syscall(SYS_clone3, &arguments, sizeof arguments), "cannot start a process on the node");
  if (program == 0) {
    // The mounts need descriptors, and the caller's limit may be low.
    for (os::Fd* unused : {&latch, &admission.agent, &admission.init, &admission.cgroup}) *unused = {};
    become_program(request, admission, callers, supervisor, tracer.socket, gate);
  }
  give_up_root(request);
  restore_death_signal(request);
  supervise(program, admission, tracer, witness, std::move(latch), request.command[0]);
}

}  // namespace
}  // namespace keyspan::enter

int main(int argc, char** argv) {
  try {
    if (argc == 2 && argv[1] == std::string_view(keyspan::warden::kTracerMode)) {
      keyspan::enter::block_all_signals();
      keyspan::enter::become_tracer();
    }
    if (argc < 12) throw std::runtime_error("keyspan-enter is a part of `keyspan run`; use that instead");
    keyspan::enter::enter(
        {.mode = argv[1],
         .run_dir = argv[2],
         .stack_limit = strtoull(argv[3], nullptr, 10),
         .effective_user = static_cast<uid_t>(strtoul(argv[4], nullptr, 10)),
         .persona = strtoul(argv[5], nullptr, 10),
         .ambient = keyspan::enter::prove_ambient(strtoull(argv[6], nullptr, 10), atoi(argv[7])),
         .parent = atoi(argv[8]),
         .parent_id = keyspan::enter::launchers_id(),
         .death_signal = atoi(argv[9]),
         .command = argv + 10});
  } catch (const std::exception& error) {
    fmt::print(stderr, "keyspan: {}\n", error.what());
    return keyspan::enter::kExitKeyspanFailed;
  }
}
