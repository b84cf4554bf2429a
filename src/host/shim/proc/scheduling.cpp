#include "shim/proc/scheduling.h"

#include <fcntl.h>
#include <sched.h>

#include <utility>

#include "shim/proc/absence.h"
#include "shim/process/process.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {
namespace {

KS_NEXT(getpriority, int(int, id_t))
KS_NEXT(setpriority, int(int, id_t, int))
KS_NEXT(sched_getscheduler, int(pid_t))
KS_NEXT(sched_getparam, int(pid_t, sched_param*))

enum class Field : uint8_t { Name = 2, Nice = 19, Priority = 40, Policy = 41 };  // as proc(5) numbers them

constexpr int kNiceBias = 20;  // the system call gives this less the nice value

std::optional<int> read_field(const char* path, Field field) {
  const SignalsBlocked blocked;
  const DescriptorsBorrowed borrowed;
  const long file = marked(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (failed(file)) return std::nullopt;
  char text[1024] = {};
  const long size = marked(SYS_read, file, text, sizeof(text) - 1);
  raw(SYS_close, file);
  if (size <= 0) return std::nullopt;
  const char* at = text + size;
  while (at > text && *at != ')') --at;
  for (int left = static_cast<int>(field) - static_cast<int>(Field::Name); left > 0; left -= *at++ == ' ') {
    if (*at == '\0') return std::nullopt;
  }
  const int sign = *at == '-' ? -1 : 1;
  int value = 0;
  for (at += sign < 0; *at >= '0' && *at <= '9'; ++at) value = value * 10 + (*at - '0');
  return sign * value;
}

// `ask` calls libc's function, for which -1 can be a result.
template <class Ask>
int reviewed(const programs::SystemCall& call, Ask ask) {
  const int before = std::exchange(errno, 0);
  const int own = ask();
  if (errno != ESRCH) {
    if (errno == 0) errno = before;
    return own;
  }
  const long result = review_scheduling(call, -ESRCH);
  if (failed(result)) return static_cast<int>(to_libc(result));
  errno = before;
  return static_cast<int>(call.number == SYS_getpriority ? kNiceBias - result : result);
}

}  // namespace

long review_scheduling(const programs::SystemCall& call, long result) {
  const pid_t pid = scheduled_process(call);
  if (result != -ESRCH || pid <= 0 || pid >= kFirstOutsideParent) return result;
  if (call.number == SYS_setpriority) return set_priority_elsewhere(pid, static_cast<int>(call.arguments[2]));
  const Mirrored copy = mirror(pid, "stat");
  const Field field = call.number == SYS_getpriority      ? Field::Nice
                      : call.number == SYS_sched_getparam ? Field::Priority
                                                          : Field::Policy;
  const std::optional<int> value = copy.error == 0 ? read_field(copy.path, field) : std::nullopt;
  if (!value) {
    if (lives_elsewhere(pid)) warn_of_look(pid);
    return result;
  }
  if (field != Field::Priority) return field == Field::Nice ? kNiceBias - *value : *value;
  return OwnMemory().write(call.arguments[1], &*value, sizeof(*value)) ? 0 : -EFAULT;
}

KS_REPLACE(int, getpriority, int kind, id_t id) {
  return reviewed({SYS_getpriority, {kind, id}}, [&] { return next_getpriority.get()(kind, id); });
}

KS_REPLACE(int, setpriority, int kind, id_t id, int nice) {
  return reviewed({SYS_setpriority, {kind, id, nice}},
                  [&] { return next_setpriority.get()(kind, id, nice); });
}

KS_REPLACE(int, sched_getscheduler, pid_t pid) {
  return reviewed({SYS_sched_getscheduler, {pid}}, [&] { return next_sched_getscheduler.get()(pid); });
}

KS_REPLACE(int, sched_getparam, pid_t pid, sched_param* parameters) {
  return reviewed({SYS_sched_getparam, {pid, reinterpret_cast<long>(parameters)}},
                  [&] { return next_sched_getparam.get()(pid, parameters); });
}

}  // namespace keyspan::shim
