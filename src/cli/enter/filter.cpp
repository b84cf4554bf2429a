// The seccomp filter, and the tracer that listens to it.

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <seccomp.h>
#include <sys/mman.h>

#include <array>
#include <memory>
#include <vector>

#include "cli/enter/enter.h"
#include "os/packet.h"
#include "shim/visit.h"
#include "tracer/routes.h"
#include "tracer/tracer.h"
#include "warden/entry_protocol.h"

namespace keyspan::enter {
namespace {

constexpr char kFailure[] = "cannot install the seccomp filter (the kernel needs CONFIG_SECCOMP_FILTER)";

using Code = std::vector<sock_filter>;
using Routes = std::span<const tracer::Route>;

void check(int result) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), kFailure);
}

// A filter that sends the tracer these calls, as well as those that it gets from anywhere.
Code compile(Routes more) {
  const std::unique_ptr<void, decltype(&seccomp_release)> owner(seccomp_init(SCMP_ACT_ALLOW),
                                                                seccomp_release);
  scmp_filter_ctx filter = owner.get();
  check(seccomp_attr_set(filter, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_NOTIFY));
  for (const Routes routes : {tracer::routes_from_anywhere(), more}) {
    for (const tracer::Route& route : routes) {
      std::vector<scmp_arg_cmp> tests{{5, SCMP_CMP_NE, warden::kShimCallMark}};
      for (const auto& [argument, mask, value] : route.tests) {
        if (mask != 0) tests.push_back({argument, SCMP_CMP_MASKED_EQ, mask, value});
      }
      check(seccomp_rule_add_array(filter, SCMP_ACT_NOTIFY, route.call, tests.size(), tests.data()));
    }
  }
  const scmp_arg_cmp marked{5, SCMP_CMP_EQ, warden::kShimCallMark};
  check(seccomp_rule_add_array(filter, SCMP_ACT_TRACE(0), shim::kLeaveCall, 1, &marked));
  // A ring's operations pass both the shim and this filter, and its buffers can stay pinned for good.
  check(seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(io_uring_setup), 0));

  const os::Fd file(os::must(memfd_create("filter", MFD_CLOEXEC), kFailure));
  check(seccomp_export_bpf(filter, file.get()));
  Code code(BPF_MAXINSNS);
  code.resize(os::must(pread(file.get(), code.data(), code.size() * sizeof(sock_filter), 0), kFailure) /
              sizeof(sock_filter));
  return code;
}

// libseccomp cannot test a call's address, so a few instructions choose between two of its filters. They look
// at the number first: the kernel skips the filter for a call that its number alone lets through.
Code whole_filter() {
  const Routes routes = tracer::routes_from_executables();
  const Code for_libraries = compile({});
  const Code for_executables = compile(routes);
  Code code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (uint8_t left = routes.size(); const tracer::Route& route : routes)
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<uint32_t>(route.call), left--, 0));
  code.insert(code.end(),
              {
                  BPF_STMT(BPF_JMP | BPF_JA, 5),
                  BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, instruction_pointer) + 4),
                  BPF_JUMP(BPF_JMP | BPF_JEQ, tracer::kFixedExecutables, 2, 0),
                  BPF_JUMP(BPF_JMP | BPF_JGE, tracer::kFirstMovableExecutable, 0, 2),
                  BPF_JUMP(BPF_JMP | BPF_JGT, tracer::kLastMovableExecutable, 1, 0),
                  BPF_STMT(BPF_JMP | BPF_JA, static_cast<uint32_t>(for_libraries.size())),
              });
  code.insert(code.end(), for_libraries.begin(), for_libraries.end());
  code.insert(code.end(), for_executables.begin(), for_executables.end());
  return code;
}

// Returns the listener, or -1.
int load(Code code) {
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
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
  const os::Fd listener(load(whole_filter()));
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
