// The seccomp filter, and the tracer that listens to it.

#include "tracer/filter.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <array>
#include <vector>

#include "cli/enter/enter.h"
#include "model/lazy_segments.h"
#include "os/packet.h"
#include "os/pidfd.h"
#include "tracer/launcher.h"
#include "tracer/tracer.h"
#include "warden/entry_packet.h"

namespace keyspan::enter {
namespace {

constexpr char kFailure[] = "cannot install the seccomp filter (the kernel needs CONFIG_SECCOMP_FILTER)";

// What the tracer hears from the program, with its pidfd and the listener.
struct Origin {
  uid_t user;
  pid_t launcher;
  pid_t launchers_id;
};

// Returns the listener, or -1.
int load(std::vector<sock_filter> code) {
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
  // This is no sandbox, so the kernel need not slow the program as one.
  constexpr long kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV |
                          SECCOMP_FILTER_FLAG_SPEC_ALLOW;
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program);
}

// With the rights of the user who killed its runner. The kernel's signal for a parent's death is not enough:
// any change of credentials cancels it.
void kill_program(const os::Fd& program, uid_t user) {
  if (os::has_ended(program.get()) || fork() != 0) return;
  if (setresuid(user, user, user) == 0) os::send_signal(program.get(), SIGKILL);
  _exit(0);
}

void trace(int socket, const os::Fd& events, const os::Fd& lifeline, const os::Fd& findings) {
  // Out of reach of its user's signals, and of those for the job: a daemon still needs it afterwards.
  if (setsid() < 0 || setresuid(0, 0, 0) != 0) return;
  std::ignore = write(lifeline.get(), "", 1);
  pollfd runner{socket, POLLIN};
  std::array<os::Fd, 2> given;
  Origin origin{};
  if (poll(&runner, 1, -1) > 0 && os::receive_packet(socket, &origin, sizeof origin, given) > 0) {
    tracer::watch_launcher(origin.launcher, origin.launchers_id);
    const auto on_hang_up = [&] { kill_program(given[0], origin.user); };
    if (given[1]) {
      tracer::serve(given[1], events, findings, socket, on_hang_up);
    } else if (poll(&runner, 1, -1) > 0) {
      on_hang_up();
    }
  }
  std::ignore = write(lifeline.get(), "", 1);
}

os::Fd open_in(const os::Fd& cgroup, const char* name, int flags) {
  return os::Fd(os::must(openat(cgroup.get(), name, flags | O_CLOEXEC), "cannot open the program's cgroup"));
}

bool has_cpu_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_CPU, &limit) == 0 && limit.rlim_max != RLIM_INFINITY;
}

}  // namespace

Helper fork_tracer(Admission& admission) {
  const os::Fd lifeline = std::move(admission.lifeline);
  const os::Fd findings = std::move(admission.findings);
  const os::Fd events = open_in(admission.cgroup, "cgroup.events", O_RDONLY);
  return start_helper(warden::kTracerName, {events.get(), lifeline.get(), findings.get()},
                      [&](int socket) { trace(socket, events, lifeline, findings); });
}

// A limit on CPU time is meant for each process, and the tracer works for all of a job's. So it must not
// inherit one.
Helper start_tracer(Admission& admission) {
  if (!has_cpu_limit()) return fork_tracer(admission);
  const os::Fd lifeline = std::move(admission.lifeline);
  const os::Fd findings = std::move(admission.findings);
  const os::Fd events = open_in(admission.cgroup, "cgroup.events", O_RDONLY);
  return meet_helper([&](const os::Fd& ours, const os::Fd& theirs) {
    const char is_strict = callers_variable(kSavesVariable) == "strict" ? 1 : 0;
    const bool asked =
        os::send_packet(ours.get(), &is_strict, 1,
                        std::array{admission.cgroup.get(), events.get(), lifeline.get(), findings.get()}) &&
        warden::send_packet(admission.agent.get(), warden::EntryPacket::Trace, {}, std::array{theirs.get()});
    os::must(asked ? 0 : -1, "cannot ask the agent for a tracer");
  });
}

void become_tracer() {
  std::array<os::Fd, 4> given;
  char is_strict = 0;
  if (getuid() != 0 || os::receive_packet(STDIN_FILENO, &is_strict, 1, given) <= 0)
    throw std::runtime_error("only the agent starts a tracer");
  // One that the runner forks has the job's variables already.
  if (is_strict != 0) choose_strict_saves();
  const auto& [cgroup, events, lifeline, findings] = given;
  // It belongs to the job, as the runner does; see warden::Cgroups.
  os::must(write(open_in(cgroup, "../cgroup.procs", O_WRONLY).get(), "0", 1), "cannot join the job's cgroup");
  become_helper(warden::kTracerName, STDIN_FILENO, {events.get(), lifeline.get(), findings.get()},
                [&given](int socket) { trace(socket, given[1], given[2], given[3]); });
}

void install_filter(const os::Fd& tracer, pid_t launcher, pid_t launchers_id) {
  const os::Fd listener(load(tracer::filter()));
  if (!listener && errno == EBUSY) {
    // Under an outer `keyspan run`, whose filter refuses io_uring, its tracer serves this program too.
    if (syscall(SYS_io_uring_setup, 0, nullptr) >= 0 || errno != ENOSYS)
      throw std::runtime_error("another program already listens to this one's system calls through seccomp");
  } else {
    os::must(listener.get(), kFailure);
  }
  const os::Fd program(os::must(os::open_pidfd(getpid()), "cannot open a pidfd"));
  const std::array given{program.get(), listener.get()};
  const Origin origin{getuid(), launcher, launchers_id};
  os::must(os::send_packet(tracer.get(), &origin, sizeof origin, std::span(given).first(listener ? 2 : 1))
               ? 0
               : -1,
           "cannot reach the tracer");
}

}  // namespace keyspan::enter
