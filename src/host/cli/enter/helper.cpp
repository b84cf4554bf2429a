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

constexpr char kFailure[] = "cannot start a helper process";

void close_all_but(const std::vector<int>& kept) {
  const int high = std::ranges::max(kept);
  for (int descriptor = 0; descriptor < high; ++descriptor) {
    if (std::ranges::count(kept, descriptor) == 0) close(descriptor);
  }
  close_range(high + 1, ~0U, 0);
}

void set_apart(const char* name, const std::vector<int>& kept) {
  close_all_but(kept);
  prctl(PR_SET_NAME, name);
  if (chdir("/") != 0) _exit(errno);
}

std::array<os::Fd, 2> socket_pair() {
  std::array<int, 2> ends{};
  os::must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), kFailure);
  return {os::Fd(ends[0]), os::Fd(ends[1])};
}

}  // namespace

void become_helper(const char* name, int socket, std::vector<int> keep, const Work& work) {
  keep.push_back(socket);
  set_apart(name, keep);
  const pid_t helper = fork();
  if (helper == 0) {
    work(socket);
    _exit(0);
  }
  const int pidfd = helper < 0 ? -1 : os::open_pidfd(helper);
  _exit(pidfd >= 0 && os::send_packet(socket, &helper, sizeof helper, {&pidfd, 1}) ? 0 : errno);
}

Helper meet_helper(const std::function<void(const os::Fd& ours, const os::Fd& theirs)>& start) {
  auto [ours, theirs] = socket_pair();
  Helper made{.socket = std::move(ours)};
  start(made.socket, os::Fd(std::move(theirs)));
  pollfd greeting{made.socket.get(), POLLIN};
  poll(&greeting, 1, -1);
  if (os::receive_packet(made.socket.get(), &made.pid, sizeof made.pid, {&made.pidfd, 1}) <= 0)
    throw std::runtime_error(kFailure);
  return made;
}

Helper start_helper(const char* name, const std::vector<int>& keep, const Work& work) {
  return meet_helper([&](const os::Fd&, const os::Fd& theirs) {
    const pid_t middle = os::must(fork(), kFailure);
    if (middle == 0) become_helper(name, theirs.get(), keep, work);
    int status = 0;
    waitpid(middle, &status, 0);
    if (status != 0) throw std::system_error(WEXITSTATUS(status), std::generic_category(), kFailure);
  });
}

Helper start_child_helper(const char* name, const Work& work) {
  auto [ours, theirs] = socket_pair();
  const pid_t child = os::must(fork(), kFailure);
  if (child == 0) {
    set_apart(name, {theirs.get()});
    work(theirs.get());
    _exit(0);
  }
  theirs = {};
  return {
      .socket = std::move(ours), .pid = child, .pidfd = os::Fd(os::must(os::open_pidfd(child), kFailure))};
}

}  // namespace keyspan::enter
