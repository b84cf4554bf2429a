// The program is this process's child, in the same process group. Whoever started `keyspan run` knows only
// this process, so it passes signals down and stops and deaths up.

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "cli/enter/enter.h"
#include "warden/entry_packet.h"

namespace keyspan::enter {
namespace {

bool stops(int signal) { return signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU; }

ino_t pid_namespace(pid_t process) {
  struct stat status{};
  return stat(fmt::format("/proc/{}/ns/pid", process).c_str(), &status) == 0 ? status.st_ino : 0;
}

// Whether the signal is known to have gone to the whole process group.
bool program_has_it_too(const siginfo_t& info, pid_t program) {
  const int signal = info.si_signo;
  if (info.si_code == SI_KERNEL) {
    // A terminal signals its foreground group, but tells only the session's leader of a hang-up.
    if (signal == SIGHUP || signal == SIGCONT) return getsid(0) != getpid();
    return stops(signal) || signal == SIGINT || signal == SIGQUIT || signal == SIGWINCH;
  }
  // From inside the node, this process can be reached only as a member of the group.
  if (info.si_code != SI_USER) return false;
  const ino_t sender = pid_namespace(info.si_pid);
  return info.si_pid == program || (sender != 0 && sender == pid_namespace(program));
}

// Takes the signal's default action.
void suffer(int signal) {
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, signal);
  std::signal(signal, SIG_DFL);
  kill(getpid(), signal);
  sigprocmask(SIG_UNBLOCK, &only, nullptr);
  sigprocmask(SIG_BLOCK, &only, nullptr);
}

int relay_until_end(pid_t program) {
  sigset_t all;
  sigfillset(&all);
  // A stop that was aimed at the program alone is not copied: the SIGCONT would be too, and this would sleep
  // on.
  int asked_to_stop = 0;
  bool stopped = false;
  for (;;) {
    siginfo_t info{};
    const int signal = sigwaitinfo(&all, &info);
    if (signal < 0) continue;
    if (stops(signal)) asked_to_stop = signal;
    if (signal == SIGCONT) asked_to_stop = 0;
    if (signal != SIGCHLD && !program_has_it_too(info, program)) {
      if (info.si_code == SI_QUEUE) {
        sigqueue(program, signal, info.si_value);
      } else {
        kill(program, signal);
      }
    }
    for (int status = 0; waitpid(program, &status, WNOHANG | WUNTRACED | WCONTINUED) > 0;) {
      if (WIFEXITED(status) || WIFSIGNALED(status)) return status;
      stopped = WIFSTOPPED(status);
    }
    if (stopped && asked_to_stop != 0) suffer(std::exchange(asked_to_stop, 0));
  }
}

// Waits until the node has committed the program's end, or cannot.
warden::Packet settle(const os::Fd& agent) {
  // This waits for as long as the cluster does, so let the user break it off.
  sigset_t interrupts;
  sigemptyset(&interrupts);
  for (const int signal : {SIGINT, SIGTERM}) sigaddset(&interrupts, signal);
  const timespec no_wait{};
  while (sigtimedwait(&interrupts, nullptr, &no_wait) > 0) {  // these were meant for the program
  }
  sigprocmask(SIG_UNBLOCK, &interrupts, nullptr);

  warden::send_packet(agent.get(), warden::EntryPacket::Ended);
  return warden::await_packet(agent).value_or(
      warden::Packet{.kind = warden::EntryPacket::Refused, .text = "the node's agent is gone"});
}

}  // namespace

void supervise(pid_t program, const os::Fd& agent, const char* name) {
  const int status = relay_until_end(program);
  const int fatal_signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const auto say = [name](std::string_view what) {
    fputs(fmt::format("keyspan: {:?} {}\n", name, what).c_str(), stderr);
  };
  const warden::Packet answer = settle(agent);
  if (fatal_signal == SIGKILL && !answer.text.empty()) {
    say("was killed: " + answer.text);
  } else if (answer.kind != warden::EntryPacket::Settled) {
    say("ended, but its last writes to segments may be lost: " + answer.text);
    if (status == 0) _exit(kExitKeyspanFailed);
  }
  if (fatal_signal == SIGSYS)
    say("made a forbidden system call; 32-bit programs cannot run on Keyspan, so build it for x86-64");
  if (fatal_signal != 0) {
    prctl(PR_SET_DUMPABLE, 0);  // our core would overwrite the program's
    suffer(fatal_signal);
    _exit(128 + fatal_signal);
  }
  _exit(WEXITSTATUS(status));
}

}  // namespace keyspan::enter
