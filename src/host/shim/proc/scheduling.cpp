#include "shim/proc/scheduling.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sched.h>

#include <algorithm>
#include <utility>

#include "shim/proc/absence.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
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
KS_NEXT(sched_getaffinity, int(pid_t, size_t, cpu_set_t*))
KS_NEXT(sched_setaffinity, int(pid_t, size_t, const cpu_set_t*))
KS_NEXT(sched_setscheduler, int(pid_t, int, const sched_param*))
KS_NEXT(sched_setparam, int(pid_t, const sched_param*))
KS_NEXT(sched_rr_get_interval, int(pid_t, timespec*))
KS_NEXT(prlimit, int(pid_t, int, const rlimit*, rlimit*))

enum class Field : uint8_t { Name = 2, Nice = 19, Priority = 40, Policy = 41 };  // as proc(5) numbers them

constexpr int kNiceBias = 20;  // the system call gives this less the nice value

// The start of one file of another node's process. The text ends in a null, and is empty after a failure.
class CopiedText {
 public:
  std::string_view read(pid_t pid, const char* name) {
    const Mirrored copy = mirror(pid, name);
    const SignalsBlocked blocked;
    const DescriptorsBorrowed borrowed;
    const long file = copy.error != 0 ? -copy.error : marked(SYS_open, copy.path, O_RDONLY | O_CLOEXEC);
    if (failed(file)) return "";
    const size_t size = std::max(marked(SYS_read, file, text_, sizeof(text_) - 1), 0L);
    raw(SYS_close, file);
    text_[size] = '\0';
    return {text_, size};
  }

 private:
  char text_[4096] = {};
};

std::string_view after(std::string_view text, std::string_view label) {
  return {std::ranges::search(text, label).end(), text.end()};
}

// Takes the blanks before it too. A word in its place is "unlimited".
uint64_t take_number(std::string_view& text) {
  while (text.starts_with(' ') || text.starts_with('\t')) text.remove_prefix(1);
  uint64_t number = 0;
  for (; !text.empty() && text[0] > ' '; text.remove_prefix(1))
    number = text[0] > '9' ? RLIM_INFINITY : number * 10 + (text[0] - '0');
  return number;
}

std::optional<int> field_of(std::string_view text, Field field) {
  if (text.empty()) return std::nullopt;
  const char* at = text.end();
  while (at > text.begin() && *at != ')') --at;
  for (int left = static_cast<int>(field) - static_cast<int>(Field::Name); left > 0; left -= *at++ == ' ') {
    if (*at == '\0') return std::nullopt;
  }
  const int sign = *at == '-' ? -1 : 1;
  int value = 0;
  for (at += sign < 0; *at >= '0' && *at <= '9'; ++at) value = value * 10 + (*at - '0');
  return sign * value;
}

// The caller's own mask gives the size, or the error of a bad buffer.
std::optional<long> copy_processors(std::string_view status, size_t room, uint8_t* mask) {
  const std::string_view digits = after(status, "\nCpus_allowed:\t");
  const char* at = std::ranges::find(digits, '\n');
  if (at == digits.end()) return std::nullopt;
  const long size = marked(SYS_sched_getaffinity, 0, room, mask);
  if (failed(size)) return size;
  memset(mask, 0, size);
  size_t filled = size;
  for (size_t place = 0; at-- != digits.begin(); place += *at != ',') {
    if (*at == ',' || *at == '0') continue;
    for (; filled <= place / 2; filled += sizeof(long)) {  // its machine has more processors
      if (const long none = 0;
          filled >= room ||
          !OwnMemory().write(reinterpret_cast<uintptr_t>(mask + filled), &none, sizeof none))
        return filled >= room ? -EINVAL : -EFAULT;
    }
    mask[place / 2] |= (*at <= '9' ? *at - '0' : *at - 'a' + 10) << place % 2 * 4;
  }
  return filled;
}

bool may_see_limits(std::string_view status) {
  const auto all_are = [&](std::string_view label, uint64_t own) {
    std::string_view ids = after(status, label);
    return std::ranges::count(std::initializer_list{take_number(ids), take_number(ids), take_number(ids)},
                              own) == 3;
  };
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3};
  __user_cap_data_struct held[_LINUX_CAPABILITY_U32S_3] = {};
  raw(SYS_capget, &header, held);
  return (held[0].effective & CAP_TO_MASK(CAP_SYS_RESOURCE)) != 0 ||
         (all_are("\nUid:", raw(SYS_getuid)) && all_are("\nGid:", raw(SYS_getgid)));
}

std::optional<long> copy_limit(std::string_view limits, uint32_t resource, uintptr_t address) {
  constexpr size_t kWidthOfName = 25;
  if (resource >= RLIM_NLIMITS) return -EINVAL;
  for (uint32_t line = 0; line <= resource; ++line) limits = after(limits, "\n");
  if (limits.size() < kWidthOfName) return std::nullopt;
  limits.remove_prefix(kWidthOfName);
  const rlimit limit{take_number(limits), take_number(limits)};
  return address == 0 || OwnMemory().write(address, &limit, sizeof limit) ? 0 : -EFAULT;
}

// Empty if there is no such process, or only its own node could answer.
[[gnu::noinline]] std::optional<long> answer_from_copy(const programs::SystemCall& call, pid_t pid) {
  const auto& [a, b, c, d, e, f] = call.arguments;
  CopiedText copy;
  if (call.number == SYS_sched_getaffinity)
    return copy_processors(copy.read(pid, "status"), static_cast<uint32_t>(b), reinterpret_cast<uint8_t*>(c));
  if (call.number == SYS_prlimit64) {
    const std::string_view status = copy.read(pid, "status");
    if (status.empty() || c != 0) return std::nullopt;
    return may_see_limits(status) ? copy_limit(copy.read(pid, "limits"), b, d) : -EPERM;
  }
  if (call.number != SYS_getpriority && call.number != SYS_sched_getparam &&
      call.number != SYS_sched_getscheduler)
    return std::nullopt;
  const Field field = call.number == SYS_getpriority      ? Field::Nice
                      : call.number == SYS_sched_getparam ? Field::Priority
                                                          : Field::Policy;
  const std::optional<int> value = field_of(copy.read(pid, "stat"), field);
  if (!value) return std::nullopt;
  if (field != Field::Priority) return field == Field::Nice ? kNiceBias - *value : *value;
  return OwnMemory().write(b, &*value, sizeof(*value)) ? 0 : -EFAULT;
}

// While another node's process signals one here, a relay has its pid.
bool may_have_found_relay(const programs::SystemCall& call) {
  const pid_t pid = scheduled_process(call);
  return pid > 0 && !names_group(call) && !may_have_own_filter() && pid != raw(SYS_getpid) &&
         !has_own_task(pid) && !is_guest(pid) && is_elsewhere(pid);
}

// `ask` calls libc's function, for which -1 can be a result.
template <class Ask>
int reviewed(const programs::SystemCall& call, Ask ask) {
  const int before = std::exchange(errno, 0);
  const int own = ask();
  if (errno != ESRCH && !may_have_found_relay(call)) {
    if (errno == 0) errno = before;
    return own;
  }
  const long result = review_scheduling(call, -ESRCH);
  if (failed(result)) return static_cast<int>(to_libc(result));
  errno = before;
  if (call.number == SYS_sched_getaffinity) {
    memset(reinterpret_cast<char*>(call.arguments[2]) + result, 0, call.arguments[1] - result);
    return 0;
  }
  return static_cast<int>(call.number == SYS_getpriority ? kNiceBias - result : result);
}

int limit_on_any_node(pid_t pid, int resource, const rlimit* wanted, rlimit* old) {
  return reviewed(
      {SYS_prlimit64, {pid, resource, reinterpret_cast<long>(wanted), reinterpret_cast<long>(old)}},
      [&] { return next_prlimit.get()(pid, resource, wanted, old); });
}

}  // namespace

long review_scheduling(const programs::SystemCall& call, long result) {
  const pid_t pid = scheduled_process(call);
  if (pid <= 0 || pid >= kFirstOutsideParent) return result;
  if (result != -ESRCH && !may_have_found_relay(call)) return result;
  if (!names_group(call)) {
    if (call.number == SYS_setpriority)
      return set_priority_elsewhere(pid, static_cast<int>(call.arguments[2]));
    if (const std::optional<long> answer = answer_from_copy(call, pid)) return *answer;
  }
  if (!is_elsewhere(pid) || send_signal(names_group(call) ? -pid : pid, 0) == -ESRCH) return -ESRCH;
  warn_of_look(pid);
  return -EPERM;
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

KS_REPLACE(int, sched_setscheduler, pid_t pid, int policy, const sched_param* parameters) {
  return reviewed({SYS_sched_setscheduler, {pid}},
                  [&] { return next_sched_setscheduler.get()(pid, policy, parameters); });
}

KS_REPLACE(int, sched_setparam, pid_t pid, const sched_param* parameters) {
  return reviewed({SYS_sched_setparam, {pid}}, [&] { return next_sched_setparam.get()(pid, parameters); });
}

KS_REPLACE(int, sched_rr_get_interval, pid_t pid, timespec* interval) {
  return reviewed({SYS_sched_rr_get_interval, {pid}},
                  [&] { return next_sched_rr_get_interval.get()(pid, interval); });
}

// glibc has these two from 2.41 on.
KS_REPLACE_FOR_LIBC(int, sched_getattr, "2.41", pid_t pid, void* attributes, unsigned size, unsigned flags) {
  return to_libc(
      review_scheduling({SYS_sched_getattr, {pid}}, raw(SYS_sched_getattr, pid, attributes, size, flags)));
}

KS_REPLACE_FOR_LIBC(int, sched_setattr, "2.41", pid_t pid, void* attributes, unsigned flags) {
  return to_libc(
      review_scheduling({SYS_sched_setattr, {pid}}, raw(SYS_sched_setattr, pid, attributes, flags)));
}

KS_REPLACE_FOR_LIBC(int, sched_getaffinity, "2.3.4", pid_t pid, size_t size, cpu_set_t* mask) {
  return reviewed({SYS_sched_getaffinity, {pid, static_cast<long>(size), reinterpret_cast<long>(mask)}},
                  [&] { return next_sched_getaffinity.get()(pid, size, mask); });
}

KS_REPLACE_FOR_LIBC(int, sched_setaffinity, "2.3.4", pid_t pid, size_t size, const cpu_set_t* mask) {
  return reviewed({SYS_sched_setaffinity, {pid, static_cast<long>(size), reinterpret_cast<long>(mask)}},
                  [&] { return next_sched_setaffinity.get()(pid, size, mask); });
}

KS_REPLACE_FOR_LIBC(int, prlimit, "2.13", pid_t pid, int resource, const rlimit* wanted, rlimit* old) {
  return limit_on_any_node(pid, resource, wanted, old);
}

KS_REPLACE_FOR_LIBC(int, prlimit64, "2.13", pid_t pid, int resource, const rlimit* wanted, rlimit* old) {
  return limit_on_any_node(pid, resource, wanted, old);
}

}  // namespace keyspan::shim
