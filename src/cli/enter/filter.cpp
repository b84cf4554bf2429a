// The seccomp filter, and the tracer that listens to it.

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <seccomp.h>
#include <sys/mman.h>

#include <array>
#include <memory>

#include "cli/enter/enter.h"
#include "os/packet.h"
#include "shim/visit.h"
#include "tracer/concerns.h"
#include "tracer/tracer.h"
#include "warden/entry_protocol.h"

namespace keyspan::enter {
namespace {

constexpr char kFailure[] = "cannot install the seccomp filter (the kernel needs CONFIG_SECCOMP_FILTER)";
constexpr int kLastCall = SYS_semtimedop;  // of System V's

void check(int result) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), kFailure);
}

void add_rules(scmp_filter_ctx filter) {
  const auto add = [&](uint32_t action, int call, const scmp_arg_cmp& condition) {
    check(seccomp_rule_add_array(filter, action, call, 1, &condition));
  };
  check(seccomp_attr_set(filter, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_NOTIFY));
  for (int call = 0; call <= kLastCall; ++call) {
    if (tracer::is_system_v(call)) add(SCMP_ACT_NOTIFY, call, {5, SCMP_CMP_NE, warden::kShimCallMark});
  }
  add(SCMP_ACT_NOTIFY, SYS_arch_prctl, {0, SCMP_CMP_EQ, ARCH_SET_FS});
  add(SCMP_ACT_NOTIFY, SYS_open, {1, SCMP_CMP_MASKED_EQ, O_DIRECT | O_WRONLY, O_DIRECT});
  add(SCMP_ACT_NOTIFY, SYS_openat, {2, SCMP_CMP_MASKED_EQ, O_DIRECT | O_WRONLY, O_DIRECT});
  const scmp_arg_cmp sets_direct[] = {{1, SCMP_CMP_EQ, F_SETFL}, {2, SCMP_CMP_MASKED_EQ, O_DIRECT, O_DIRECT}};
  check(seccomp_rule_add_array(filter, SCMP_ACT_NOTIFY, SYS_fcntl, std::size(sets_direct), sets_direct));
  add(SCMP_ACT_TRACE(0), shim::kLeaveCall, {5, SCMP_CMP_EQ, warden::kShimCallMark});

  // A ring can pin a segment's pages, and then writes to them unseen.
  check(seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(io_uring_setup), 0));
}

// libseccomp cannot ask for killable waits, so it only compiles the filter. Returns the listener, or -1.
int load(scmp_filter_ctx filter) {
  const os::Fd file(os::must(memfd_create("filter", MFD_CLOEXEC), kFailure));
  check(seccomp_export_bpf(filter, file.get()));
  std::array<sock_filter, 256> code{};
  const size_t size = os::must(pread(file.get(), code.data(), sizeof(code), 0), kFailure);
  const sock_fprog program{static_cast<uint16_t>(size / sizeof(sock_filter)), code.data()};
  // This is no sandbox, so the kernel need not slow the program as one.
  constexpr long kFlags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV |
                          SECCOMP_FILTER_FLAG_SPEC_ALLOW;
  return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &program);
}

}  // namespace

Helper start_tracer(const Admission& admission) {
  const os::Fd events(openat(admission.cgroup.get(), "cgroup.events", O_RDONLY | O_CLOEXEC));
  os::must(events.get(), "cannot open the program's cgroup.events");
  return start_helper("keyspan-tracer", events.get(), [&](int socket) {
    // Out of reach of its user's signals, and of those for the job: a daemon still needs it afterwards.
    if (setsid() < 0 || setresuid(0, 0, 0) != 0) return;
    pollfd arrival{socket, POLLIN};
    os::Fd listener;
    char byte = 0;
    if (poll(&arrival, 1, -1) > 0 && os::receive_packet(socket, &byte, 1, {&listener, 1}) > 0)
      tracer::serve(listener, events);
  });
}

void install_filter(const os::Fd& tracer) {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(SCMP_ACT_ALLOW),
                                                                 seccomp_release);
  add_rules(filter.get());
  const os::Fd listener(load(filter.get()));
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
