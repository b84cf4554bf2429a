#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "cli/enter/enter.h"
#include "os/packet.h"
#include "os/pidfd.h"

namespace keyspan::enter {
namespace {

void close_all_but(const std::vector<int>& kept) {
  const int high = std::ranges::max(kept);
  for (int descriptor = 0; descriptor < high; ++descriptor) {
    if (std::ranges::count(kept, descriptor) == 0) close(descriptor);
  }
  close_range(high + 1, ~0U, 0);
}

}  // namespace

Helper start_helper(const char* name, std::vector<int> keep, const std::function<void(int socket)>& work) {
  constexpr char kFailure[] = "cannot start a helper process";
  std::array<int, 2> ends{};
  os::must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), kFailure);
  Helper made{.socket = os::Fd(ends[0])};
  const os::Fd theirs(ends[1]);
  keep.push_back(theirs.get());
  const pid_t middle = os::must(fork(), kFailure);
  if (middle == 0) {
    close_all_but(keep);
    prctl(PR_SET_NAME, name);
    if (chdir("/") != 0) _exit(errno);
    const pid_t helper = fork();
    if (helper == 0) {
      work(theirs.get());
      _exit(0);
    }
    const int pidfd = helper < 0 ? -1 : os::open_pidfd(helper);
    _exit(pidfd >= 0 && os::send_packet(theirs.get(), &helper, sizeof helper, {&pidfd, 1}) ? 0 : errno);
  }
  int status = 0;
  waitpid(middle, &status, 0);
  if (status != 0) throw std::system_error(WEXITSTATUS(status), std::generic_category(), kFailure);
  if (const long size = os::receive_packet(made.socket.get(), &made.pid, sizeof made.pid, {&made.pidfd, 1});
      size < 0)
    throw std::system_error(-size, std::generic_category(), kFailure);
  return made;
}

}  // namespace keyspan::enter
