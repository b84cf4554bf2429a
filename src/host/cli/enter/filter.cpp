// The seccomp filter, and the tracer that listens to it.

#include "tracer/filter.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/syscall.h>

#include <array>
#include <vector>

#include "cli/enter/enter.h"
#include "os/packet.h"
#include "tracer/tracer.h"

namespace keyspan::enter {
namespace {

constexpr char kFailure[] = "cannot install the seccomp filter (the kernel needs CONFIG_SECCOMP_FILTER)";

// Returns the listener, or -1.
int load(std::vector<sock_filter> code) {
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
  // This is no sandbox, so the kernel need not slow the program as one.
  constexpr long kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV |
                          SECCOMP_FILTER_FLAG_SPEC_ALLOW;
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program);
}

}  // namespace

Helper start_tracer(Admission& admission) {
  const os::Fd lifeline = std::move(admission.lifeline);
  const os::Fd events(openat(admission.cgroup.get(), "cgroup.events", O_RDONLY | O_CLOEXEC));
  os::must(events.get(), "cannot open the program's cgroup.events");
  return start_helper("keyspan-tracer", {events.get(), lifeline.get()}, [&](int socket) {
    // Out of reach of its user's signals, and of those for the job: a daemon still needs it afterwards.
    if (setsid() < 0 || setresuid(0, 0, 0) != 0) return;
    pollfd arrival{socket, POLLIN};
    os::Fd listener;
    char byte = 0;
    if (poll(&arrival, 1, -1) > 0 && os::receive_packet(socket, &byte, 1, {&listener, 1}) > 0)
      tracer::serve(listener, events);
    std::ignore = write(lifeline.get(), &byte, 1);
  });
}

void install_filter(const os::Fd& tracer) {
  const os::Fd listener(load(tracer::filter()));
  if (!listener && errno == EBUSY) {
    // Under an outer `keyspan run`, whose filter refuses io_uring, its tracer serves this program too.
    if (syscall(SYS_io_uring_setup, 0, nullptr) < 0 && errno == ENOSYS) return;
    throw std::runtime_error("another program already listens to this one's system calls through seccomp");
  }
  os::must(listener.get(), kFailure);
  os::must(os::send_packet(tracer.get(), "", 1, std::array{listener.get()}) ? 0 : -1,
           "cannot reach the tracer");
}

}  // namespace keyspan::enter
