#include "cli/spread/relay.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "cli/spread/parts.h"
#include "os/spare_pids.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {
namespace {

using shim::raw;

constexpr int kUnsent = 255;  // as an exit status

// With `pid`, unless that is 0.
long make_child(pid_t pid) {
  const auto clone = [](clone_args child) { return raw(SYS_clone3, &child, sizeof child); };
  const long child = pid == 0 ? clone({}) : os::clone_with_pid({}, pid, clone);
  if (child == 0) prctl(PR_SET_PDEATHSIG, SIGKILL);
  return child;
}

int status_of_child(long child) {
  if (child < 0) return kUnsent;
  int status = 0;
  while (waitpid(child, &status, __WALL | WUNTRACED) > 0 && WIFSTOPPED(status)) kill(child, SIGCONT);
  return WIFEXITED(status) ? WEXITSTATUS(status) : kUnsent;
}

[[noreturn]] void send_and_end(uid_t user, pid_t target, int signal) {
  _exit(act_as(user) && kill(target, signal) == 0 ? 0 : errno);
}

// A signal for a group names its sender as the sender's own pid namespace does, even to members outside it.
[[noreturn]] void send_from_new_namespace(const Signal& signal, uid_t user) {
  const long init = unshare(CLONE_NEWPID) == 0 ? make_child(0) : -1;
  if (init != 0) _exit(status_of_child(init));
  if (const long sender = make_child(signal.sender)) _exit(status_of_child(sender));
  send_and_end(user, 0, signal.number);
}

}  // namespace

// A relay can name the group only by joining it.
std::optional<int> relay(const Signal& signal, const Rights& rights, pid_t group) {
  const os::Fd go(eventfd(0, EFD_CLOEXEC));
  long child = make_child(signal.sender);
  const bool nests = child == -EEXIST && signal.for_group && signal.number != SIGKILL && signal.number != SIGSTOP;
  if (nests) child = make_child(0);
  if (eventfd_t count = 0; child == 0) {
    eventfd_read(go.get(), &count);
    if (nests) send_from_new_namespace(signal, rights.uid);
    send_and_end(rights.uid, signal.for_group ? 0 : rights.pid, signal.number);
  }
  if (child > 0) !signal.for_group || setpgid(child, group) == 0 ? eventfd_write(go.get(), 1) : kill(child, SIGKILL);
  const int status = status_of_child(child);
  return status == kUnsent ? std::nullopt : std::optional(status);
}

}  // namespace keyspan::spread
