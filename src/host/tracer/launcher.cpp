#include "tracer/launcher.h"

#include <cerrno>

#include "os/pidfd.h"
#include "shim/process/process.h"
#include "tracer/guest.h"

namespace keyspan::tracer {
namespace {

int launcher_pidfd = -1;  // none for a launcher in an outer pid namespace, whose end goes unseen
bool ended_earlier = false;
pid_t launchers_id = 0;

}  // namespace

void watch_launcher(pid_t launcher, pid_t id) {
  launchers_id = id;
  launcher_pidfd = os::open_pidfd(launcher);
  ended_earlier = launcher_pidfd < 0 && errno == ESRCH;
}

pid_t outside_parent() {
  if (const Guest* guest = own_guest()) return guest->parent;
  return ended_earlier || os::has_ended(launcher_pidfd) ? shim::kAdopter : launchers_id;
}

}  // namespace keyspan::tracer
