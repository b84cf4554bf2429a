#include <fcntl.h>
#include <sys/personality.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <filesystem>

#include "shim/process/groups.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/questions.h"
#include "spread/ends/clocks.h"
#include "spread/ends/parts.h"

namespace keyspan::spread {
namespace {

void refuse_what_exec_keeps() {
  if (siginfo_t child{}; waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0)
    throw std::runtime_error("it has children already");
  for (const auto kind : {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF}) {
    if (itimerval timer{}; getitimer(kind, &timer) == 0 && timerisset(&timer.it_value))
      throw std::runtime_error("it has a timer running");
  }
  // The stand-in's work would count against it.
  if (rlimit time{}; getrlimit(RLIMIT_CPU, &time) == 0 && time.rlim_max != RLIM_INFINITY)
    throw std::runtime_error("it has a hard limit on CPU time; `ulimit -S -t` sets one that can be carried");
}

uint64_t ignored_signals() {
  uint64_t ignored = 0;
  for (int signal = 1; signal < NSIG; ++signal) {
    KernelAction action;
    shim::raw(SYS_rt_sigaction, signal, nullptr, &action, sizeof action.mask);
    if (action.handler == SIG_IGN) ignored |= shim::signal_bit(signal);
  }
  return ignored;
}

}  // namespace

void survey_process(Launch& launch) {
  refuse_what_exec_keeps();
  if (shim::ask_tracer(shim::Question::HasSubreaper) != 0)
    throw std::runtime_error("its job has a subreaper, which could not adopt its orphans on another node");
  launch.folder = std::filesystem::current_path();
  // A program goes to the root in order to depend on no folder.
  if (launch.folder != "/") launch.folder_id = id_of(os::Fd(open(".", O_PATH | O_CLOEXEC)).get());
  umask(launch.umask = umask(0));
  launch.persona = personality(0xffffffff);
  launch.ignored = ignored_signals();
  launch.parent = getppid();
  launch.group = getpgrp();
  launch.session = getsid(0);
  launch.outer_worker = std::max(shim::persist(shim::kOutsideIdCall, shim::Circle::StandIn, 0), 0L);
  launch.clocks = read_clocks();
}

}  // namespace keyspan::spread
