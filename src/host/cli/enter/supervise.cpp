// The program is this process's child, in the same process group. Whoever started `keyspan run` knows only
// this process, so it passes signals down and stops and deaths up.

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>

#include "cli/enter/enter.h"
#include "cli/enter/held_end.h"
#include "cli/enter/terminal.h"
#include "cli/job_profile.h"
#include "os/pidfd.h"
#include "warden/entry_packet.h"

namespace keyspan::enter {
namespace {

constexpr int kWitnessPatienceMs = 100;
constexpr int kUnclaimedAfterMs = 500;
constexpr std::chrono::seconds kExitPatience{2};

constexpr timespec kLookInterval{.tv_sec = 1};
constexpr int kLooksToExplain = 3;
constexpr char kWhyHeld[] =
    "runs no further, but its end waits for a node that does not answer, perhaps this one, or for a pinned "
    "page; see `keyspan status` and the agent's log";

using Merged = std::array<bool, NSIG>;

void say(const char* name, std::string_view what) {
  fputs(fmt::format("keyspan: {:?} {}\n", name, what).c_str(), stderr);
}

bool stops(int signal) { return signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU; }

// The kernel signals a group's newest members first, and Slurm a task's children, so the witness has its copy
// by the time that we do.
bool take_from_witness(int signal, const Helper& witness) {
  bool had_it = false;
  send(witness.socket.get(), &signal, sizeof signal, MSG_NOSIGNAL);
  // SIGSTOP for the group, then SIGCONT for us alone, leaves it stopped.
  if (pollfd answer{witness.socket.get(), POLLIN}; poll(&answer, 1, kWitnessPatienceMs) == 0)
    sigqueue(witness.pid, SIGCONT, {});
  return recv(witness.socket.get(), &had_it, sizeof had_it, 0) > 0 && had_it;
}

bool is_pending(int signal) {
  setpgid(INT32_MAX, 0);  // fails, but first waits for a sender that is part of the way through the group
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, signal) == 1;
}

// Ordinary signals do not queue, so the witness's one copy may also stand for our next. `merged` notes those.
bool program_has_it_too(const siginfo_t& info, pid_t program, const Helper& witness, Merged& merged) {
  const int signal = info.si_signo;
  const bool was_merged = std::exchange(merged.at(signal), false);
  if (info.si_code != SI_USER && info.si_code != SI_KERNEL) return false;
  const bool witnessed = take_from_witness(signal, witness);
  // A pending stop or SIGCONT can be cancelled, and would leave its note behind.
  merged.at(signal) =
      witnessed && signal <= SIGSYS && !stops(signal) && signal != SIGCONT && is_pending(signal);
  return (witnessed || was_merged) && getpgid(program) == getpgrp();
}

// A copy that came without one for us would otherwise stand for our next.
void drop_unclaimed(const Helper& witness, Merged& merged) {
  for (int signal = 1; signal < NSIG; ++signal) {
    if (!is_pending(signal) && take_from_witness(signal, witness)) merged.at(signal) = is_pending(signal);
  }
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

// A signal that is here before `latch` is closed may be older than the program, so it is passed on in any
// case. A copy that the program has is still pending, and merges with it.
int relay_until_end(pid_t program, const Helper& witness, os::Fd latch, const char* name) {
  sigset_t all;
  sigfillset(&all);
  // A stop that was aimed at the program alone is not copied: the SIGCONT would be too, and this would sleep
  // on.
  int asked_to_stop = 0;
  bool stopped = false;
  Merged merged{};
  int looks_held = 0;
  Terminal terminal(program);
  for (;;) {
    siginfo_t info{};
    const timespec no_wait{};
    const int signal = sigtimedwait(&all, &info, latch ? &no_wait : &kLookInterval);
    if (signal < 0 && errno == EAGAIN) {
      looks_held = !latch && is_end_held(program) ? looks_held + 1 : 0;
      if (looks_held == kLooksToExplain) say(name, kWhyHeld);
      latch = {};
    }
    if (signal < 0) continue;
    if (stops(signal)) asked_to_stop = signal;
    if (signal == SIGCONT) asked_to_stop = 0;
    if (signal == SIGCHLD && info.si_code == SI_USER && info.si_pid == witness.pid)
      drop_unclaimed(witness, merged);
    if (signal != SIGCHLD && (!program_has_it_too(info, program, witness, merged) || latch)) {
      if (info.si_code == SI_QUEUE) {
        sigqueue(program, signal, info.si_value);
      } else if (signal != SIGCONT || !terminal.pass_on_continue()) {
        kill(program, signal);
      }
    }
    for (int status = 0; waitpid(program, &status, WNOHANG | WUNTRACED | WCONTINUED) > 0;) {
      if (WIFEXITED(status) || WIFSIGNALED(status)) return status;
      stopped = WIFSTOPPED(status);
      if (stopped && terminal.on_stop(WSTOPSIG(status))) asked_to_stop = WSTOPSIG(status);
    }
    if (stopped && asked_to_stop != 0) suffer(std::exchange(asked_to_stop, 0));
  }
}

// Waits until the node has committed the program's end, or cannot.
warden::Packet settle(const os::Fd& agent, std::string& unstarted) {
  // This waits for as long as the cluster does, so let the user break it off.
  sigset_t interrupts;
  sigemptyset(&interrupts);
  for (const int signal : {SIGINT, SIGTERM}) sigaddset(&interrupts, signal);
  const timespec no_wait{};
  while (sigtimedwait(&interrupts, nullptr, &no_wait) > 0) {  // these were meant for the program
  }
  sigprocmask(SIG_UNBLOCK, &interrupts, nullptr);

  warden::send_packet(agent.get(), warden::EntryPacket::Ended, callers_variable(kOwnPlanVariable));
  std::optional<warden::Packet> answer = warden::await_packet(agent);
  if (answer && answer->kind == warden::EntryPacket::Unstarted) {
    unstarted = answer->text;
    answer = warden::await_packet(agent);
  }
  return std::move(answer).value_or(
      warden::Packet{.kind = warden::EntryPacket::Refused, .text = "the node's agent is gone"});
}

bool has_processes(const os::Fd& cgroup) {
  const os::Fd events(openat(cgroup.get(), "cgroup.events", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> text{};
  return read(events.get(), text.data(), text.size() - 1) > 0 &&
         std::string_view(text.data()).starts_with("populated 1");
}

// A misspelt name would otherwise keep a whole job on one node in silence. A daemon may start it yet. The
// cgroup also has the caller's other jobs, but the tracer ends with the last process of this one.
void report_unstarted(const std::string& lines, const Helper& tracer, const os::Fd& program_cgroup) {
  if (!lines.empty() && (!has_processes(program_cgroup) || os::has_ended(tracer.pidfd.get(), kExitPatience)))
    fputs(lines.c_str(), stderr);
}

// The helpers are in the cgroup of the caller's job, which a scheduler may remove as soon as we have ended.
void dismiss(const Helper& tracer, const Helper& witness, const os::Fd& program_cgroup) {
  os::send_signal(witness.pidfd.get(), SIGKILL);
  shutdown(tracer.socket.get(), SHUT_WR);  // it may still be waiting for a filter
  if (!has_processes(program_cgroup)) os::has_ended(tracer.pidfd.get(), kExitPatience);
  if (os::has_ended(witness.pidfd.get(), kExitPatience)) waitpid(witness.pid, nullptr, 0);
}

// For the witness. While it has a signal that the runner does not ask about, it sends the runner SIGCHLD.
void await_question(int socket, const os::Fd& signals, pid_t runner) {
  std::array<pollfd, 2> watched{{{socket, POLLIN}, {signals.get(), POLLIN}}};
  poll(watched.data(), watched.size(), -1);
  while (poll(watched.data(), 1, kUnclaimedAfterMs) == 0) kill(runner, SIGCHLD);
}

}  // namespace

Helper start_witness() {
  return start_child_helper("keyspan-witness", [runner = getpid()](int socket) {
    if (setresuid(getuid(), getuid(), getuid()) != 0) return;
    sigset_t all;
    sigfillset(&all);
    const os::Fd signals(signalfd(-1, &all, 0));
    for (int signal = 0;;) {
      await_question(socket, signals, runner);
      if (recv(socket, &signal, sizeof signal, 0) <= 0) return;
      const uint64_t only = uint64_t{1} << (signal - 1);
      const timespec no_wait{};
      siginfo_t info{};
      const bool has_it =
          syscall(SYS_rt_sigtimedwait, &only, &info, &no_wait, sizeof only) > 0 && info.si_code != SI_QUEUE;
      send(socket, &has_it, sizeof has_it, MSG_NOSIGNAL);
    }
  });
}

void supervise(pid_t program, const Admission& admission, const Helper& tracer, const Helper& witness,
               os::Fd latch, const char* name) {
  const int status = relay_until_end(program, witness, std::move(latch), name);
  const int fatal_signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  std::string unstarted;
  const warden::Packet answer = settle(admission.agent, unstarted);
  dismiss(tracer, witness, admission.cgroup);
  if (fatal_signal == 0) report_unstarted(unstarted, tracer, admission.cgroup);
  cli::end_job_profile(atoi(std::string(callers_variable(cli::kProfilerVariable)).c_str()));
  if (fatal_signal == SIGKILL && !answer.text.empty()) {
    say(name, "was killed: " + answer.text);
  } else if (answer.kind != warden::EntryPacket::Settled) {
    say(name, "ended, but its last writes to segments may be lost: " + answer.text);
    if (status == 0) _exit(kExitKeyspanFailed);
  }
  if (fatal_signal != 0) {
    prctl(PR_SET_DUMPABLE, 0);  // our core would overwrite the program's
    suffer(fatal_signal);
    _exit(128 + fatal_signal);
  }
  _exit(WEXITSTATUS(status));
}

}  // namespace keyspan::enter
