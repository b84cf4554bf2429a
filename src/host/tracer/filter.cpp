#include "tracer/filter.h"

#include <linux/audit.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cerrno>

#include "abi/entry_protocol.h"
#include "abi/visit.h"
#include "tracer/guest.h"
#include "tracer/routes.h"

namespace keyspan::tracer {
namespace {

using Code = std::vector<sock_filter>;

constexpr uint32_t kUpperHalf = 4;
constexpr uint32_t kNumber = offsetof(seccomp_data, nr);
constexpr uint32_t kAddress = offsetof(seccomp_data, instruction_pointer);
constexpr uint32_t kSkippedCall = ~0U;  // by a tracer

constexpr uint32_t argument(uint32_t index) {
  return offsetof(seccomp_data, args) + index * sizeof(uint64_t);
}

constexpr sock_filter load(uint32_t offset) { return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset); }
constexpr sock_filter give(uint32_t action) { return BPF_STMT(BPF_RET | BPF_K, action); }

// Skips `yes` or `no` instructions.
constexpr sock_filter branch(uint16_t test, uint32_t value, uint8_t yes, uint8_t no) {
  return BPF_JUMP(static_cast<uint16_t>(BPF_JMP | test), value, yes, no);
}

// Jumps go only forwards, so the filter is made from its end. A label is the length of the code that it
// starts.
class Builder {
 public:
  using Label = size_t;

  Label here() const { return code_.size(); }
  Code finish() { return std::move(code_); }

  Label prepend(std::initializer_list<sock_filter> more) {
    code_.insert(code_.begin(), more);
    return here();
  }

  // Goes to `target` if the route's tests hold.
  void prepend(const Route& route, Label target) {
    const Label otherwise = here();
    prepend({BPF_STMT(BPF_JMP | BPF_JA, static_cast<uint32_t>(here() - target))});
    for (const auto& [index, mask, value] : route.tests) {
      if (mask == 0) continue;
      prepend({load(argument(index)), BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask),
               branch(BPF_JEQ, value, 0, here() - otherwise)});
    }
  }

 private:
  Code code_;
};

}  // namespace

// It looks at the number first: the kernel skips the filter for a call that its number alone lets through.
std::vector<sock_filter> filter() {
  constexpr sock_filter kAllow = give(SECCOMP_RET_ALLOW);
  constexpr sock_filter kReport = give(SECCOMP_RET_USER_NOTIF);
  constexpr sock_filter kNoSuchCall = give(SECCOMP_RET_ERRNO | ENOSYS);
  Builder code;
  const Builder::Label unless_marked =
      code.prepend({load(argument(5) + kUpperHalf), branch(BPF_JEQ, warden::mark_of(0) >> 32, 0, 5),
                    load(kAddress), BPF_STMT(BPF_MISC | BPF_TAX, 0), load(argument(5)),
                    branch(BPF_JEQ | BPF_X, 0, 0, 1), kAllow, kReport});
  const Builder::Label if_in_executable =
      code.prepend({load(kAddress + kUpperHalf), branch(BPF_JEQ, kFixedExecutables, 3, 0),
                    branch(BPF_JGE, kFirstMovableExecutable, 0, 1),
                    branch(BPF_JGT, kLastMovableExecutable, 0, 1), kAllow});
  // Process accounting is how the node holds exits.
  code.prepend({branch(BPF_JEQ, SYS_acct, 0, 1), give(SECCOMP_RET_ERRNO | EPERM), kAllow});
  // A ring's operations pass both the shim and this filter, and its buffers can be held for I/O for good.
  code.prepend({branch(BPF_JEQ, SYS_io_uring_setup, 0, 1), kNoSuchCall,
                branch(BPF_JEQ, shim::kLeaveCall, 0, 1), give(SECCOMP_RET_TRACE)});

  const Guest* const guest = own_guest();
  const std::vector<Route> of_guest =
      guest != nullptr ? guest->routes_from_executables() : std::vector<Route>();
  const std::pair<std::span<const Route>, Builder::Label> tables[] = {
      {of_guest, if_in_executable},
      {routes_from_executables(), if_in_executable},
      {routes_from_anywhere(), unless_marked}};
  std::vector<int> calls{SYS_futex, SYS_read, SYS_rt_sigaction};  // the commonest are tested first
  for (const auto& [routes, target] : tables) {
    for (const Route& route : routes) {
      if (std::ranges::count(calls, route.call) == 0) calls.push_back(route.call);
    }
  }
  for (auto call = calls.rbegin(); call != calls.rend(); ++call) {
    const Builder::Label next_call = code.here();
    code.prepend({kAllow});
    for (const auto& [routes, target] : tables) {
      for (const Route& route : routes) {
        if (route.call == *call) code.prepend(route, target);
      }
    }
    code.prepend({branch(BPF_JEQ, *call, 0, code.here() - next_call)});
  }

  if (guest != nullptr) {
    for (const Route& route : Guest::held_routes()) {
      const Builder::Label next = code.here();
      const Builder::Label report = code.prepend({kReport});
      code.prepend({load(kNumber), BPF_STMT(BPF_JMP | BPF_JA, 1)});
      code.prepend(route, report);
      code.prepend({branch(BPF_JEQ, route.call, 0, code.here() - next)});
    }
  }

  const Builder::Label native = code.prepend({load(kNumber), branch(BPF_JEQ, kSkippedCall, 2, 0),
                                              branch(BPF_JGE, __X32_SYSCALL_BIT, 0, 1), kReport});

  // A 32-bit program can have no segment, so few of its calls matter. Code above 4 GB is a 64-bit program's.
  code.prepend({branch(BPF_JEQ, SYS_io_uring_setup, 0, 1), kNoSuchCall, kAllow});  // its number is the same
  for (const int call : kSystemV32) code.prepend({branch(BPF_JEQ, call, 0, 1), kReport});
  for (const int call : kSignals32) code.prepend({branch(BPF_JEQ, call, 0, 1), kReport});
  if (guest != nullptr && guest->has_forwarded_files)
    code.prepend({branch(BPF_JEQ, kSetThreadArea32, 0, 1), kReport});
  code.prepend({load(kAddress + kUpperHalf), branch(BPF_JEQ, 0, 1, 0), kReport, load(kNumber)});
  code.prepend(
      {load(offsetof(seccomp_data, arch)), branch(BPF_JEQ, AUDIT_ARCH_X86_64, code.here() - native, 0)});
  return code.finish();
}

programs::SystemCall call_in(const seccomp_notif& notice) {
  programs::SystemCall call{.number = notice.data.nr};
  std::ranges::copy(notice.data.args, call.arguments);
  return call;
}

void answer(int listener, const seccomp_notif& notice, std::optional<long> result) {
  seccomp_notif_resp response{.id = notice.id, .val = result.value_or(0)};
  if (!result) response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

}  // namespace keyspan::tracer
