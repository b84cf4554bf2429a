#include "shim/visit.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/wait.h>

#include "shim/agent.h"
#include "shim/calls.h"
#include "shim/exchange.h"
#include "shim/own_memory.h"
#include "shim/process.h"
#include "shim/robust_wait.h"
#include "shim/segment.h"
#include "shim/segment_door.h"
#include "warden/entry_protocol.h"

namespace keyspan::shim {
namespace {

using programs::Op;
using programs::SystemCall;

template <class T>
T read_or_zero(uintptr_t address) {
  T value{};
  OwnMemory().read(address, &value, sizeof(value));
  return value;
}

void announce_exec(bool starting) {
  if (is_enrolled()) tell_agent({.op = Op::Exec, .number = starting});
}

std::optional<long> before(Visit& visit) {
  const SystemCall& call = visit.call;
  const auto& [a, b, c, d, e, f] = call.arguments;
  if (programs::is_marshalled(call.number)) return perform_for_tracer(visit);
  switch (call.number) {
    case SYS_kill:
      return send_signal(a, b);
    case SYS_rt_sigqueueinfo:
      return queue_signal(a, b, reinterpret_cast<const siginfo_t*>(c));
    case SYS_unshare:
      return unshare_from_others(a);
    case SYS_execve:
    case SYS_execveat:
      announce_exec(true);
      return std::nullopt;
    case SYS_clone:
    case SYS_clone3:
      announce_clone(clone_flags(call));
      return std::nullopt;
    case SYS_futex:
      if (const long operation = b & FUTEX_CMD_MASK;
          operation == FUTEX_WAIT || operation == FUTEX_WAIT_BITSET)
        return wait_for_robust_mutex(call);
      if (touches_segment(a, sizeof(uint32_t)))
        die("a priority-inheriting mutex in shared memory cannot work across machines; use a plain one");
      return std::nullopt;
    default:
      if (long result = 0; segment_syscall(call.number, call.arguments, result)) return result;
      return std::nullopt;
  }
}

void after(const SystemCall& call, long result) {
  switch (call.number) {
    case SYS_wait4:
      return settle(result, WIFSTOPPED(read_or_zero<int>(call.arguments[1])));
    case SYS_waitid: {
      const auto info = read_or_zero<siginfo_t>(call.arguments[2]);
      return settle(info.si_pid, info.si_code == CLD_STOPPED);
    }
    case SYS_execve:
    case SYS_execveat:
      return announce_exec(false);
    case SYS_fork:
    case SYS_clone:
    case SYS_clone3: {
      const uint64_t flags = clone_flags(call);
      if (result > 0) announce_clone(flags);
      if ((flags & CLONE_VM) == 0) ring(result > 0 ? pager::Bell::Forked : pager::Bell::Settle);
      return;
    }
    default:  // a read that found the end of a pipe
      return settle();
  }
}

}  // namespace

extern "C" [[noreturn]] void keyspan_visit(Visit& visit) {
  std::optional<long> result = visit.result;
  if (visit.moment == Visit::Moment::Before) {
    result = before(visit);
  } else {
    after(visit.call, visit.result);
  }
  raw(kLeaveCall, result.has_value(), result.value_or(0), visit.signal.si_signo, 0, 0, warden::kShimCallMark);
  die("the tracer is gone");
}

}  // namespace keyspan::shim
