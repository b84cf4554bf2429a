#include "tracer/groups.h"

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <fstream>

#include "os/proc.h"
#include "os/thread_ids.h"
#include "tracer/guest.h"

namespace keyspan::tracer {
namespace {

// Of the thread's terminal.
pid_t foreground_group(pid_t thread) {
  const std::string line = os::read_proc(thread, "stat");
  pid_t group = -1;
  sscanf(line.c_str() + (line.rfind(')') + 1), "%*s %*s %*s %*s %*s %d", &group);  // NOLINT(cert-err34-c)
  return group;
}

// The thread's group if its parent leads that.
pid_t group_led_by_parent(pid_t thread) {
  const std::string line = os::read_proc(thread, "stat");
  pid_t parent = 0;
  sscanf(line.c_str() + (line.rfind(')') + 1), "%*s %d", &parent);  // NOLINT(cert-err34-c)
  return getpgid(thread) == parent ? parent : -1;
}

}  // namespace

uint32_t offset_of_machine() {
  uint32_t offset = 0;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> std::hex >> offset;
  return offset;
}

long outside_id(pid_t thread, shim::Circle circle, pid_t pid) {
  const pid_t subject = pid == 0 ? thread : os::ThreadIds(os::open_proc(thread, "ns/pid")).find(pid);
  if (subject <= 0) return -ESRCH;
  const Guest* guest = own_guest();
  if (circle == shim::Circle::StandIn)
    return guest != nullptr && getpgid(subject) == guest->group.here ? guest->pid : -ESRCH;
  const pid_t id = circle == shim::Circle::Group      ? getpgid(subject)
                   : circle == shim::Circle::Session  ? getsid(subject)
                   : circle == shim::Circle::LedGroup ? group_led_by_parent(subject)
                                                      : foreground_group(subject);
  if (id < 0) return -ESRCH;
  if (guest != nullptr && id == guest->group.here) return guest->group.at_origin;
  if (guest != nullptr && id == guest->session.here) return guest->session.at_origin;
  static const uint32_t offset = offset_of_machine();
  return shim::kFirstOutsideId + (offset + id) % shim::kOutsideIds;
}

}  // namespace keyspan::tracer
