#include <fcntl.h>
#include <fmt/format.h>
#include <sys/fsuid.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <chrono>
#include <thread>

#include "cli/enter/enter.h"
#include "os/unix_socket.h"
#include "warden/entry_packet.h"

namespace keyspan::enter {
namespace {

using namespace std::chrono_literals;

constexpr auto kJoiningPatience = 20s;
constexpr auto kRetryInterval = 20ms;

std::runtime_error no_agent(std::string_view path) {
  return std::runtime_error(
      fmt::format("no agent is running at {:?}; start keyspand, or for a local cluster use `keyspan up` or "
                  "`keyspan drill restart`",
                  path));
}

// Opens it with the caller's own rights. What answers in there is believed, so only root may have made it.
os::Fd open_run_dir(const char* path) {
  setfsuid(getuid());
  os::Fd directory(open(path, O_PATH | O_DIRECTORY | O_CLOEXEC));
  const int error = errno;
  setfsuid(0);
  if (!directory && error == ENOENT) throw no_agent(path);
  if (!directory)
    throw std::system_error(error, std::generic_category(), fmt::format("cannot open {:?}", path));
  struct stat status{};
  if (fstat(directory.get(), &status) != 0 || status.st_uid != 0 ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    throw std::runtime_error(
        fmt::format("{:?} is not an agent's directory: only root may be able to write to it", path));
  }
  return directory;
}

os::Fd connect_to_root(const os::Fd& directory, const char* name, int type) {
  os::Fd socket = os::connect_unix(fmt::format("/proc/self/fd/{}/{}", directory.get(), name), type);
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.uid != 0) return {};
  return socket;
}

}  // namespace

Admission ask_to_enter(const char* run_dir, std::string_view space) {
  os::Fd directory = open_run_dir(run_dir);
  const auto deadline = std::chrono::steady_clock::now() + kJoiningPatience;
  do {
    os::Fd agent = connect_to_root(directory, warden::kEntrySocket, SOCK_SEQPACKET);
    if (agent) warden::send_packet(agent.get(), warden::EntryPacket::Knock, space);
    if (std::optional<warden::Packet> answer = warden::await_packet(agent)) {
      if (answer->kind != warden::EntryPacket::Welcome)
        throw std::runtime_error("cannot enter the node: " + answer->text);
      auto& [init, cgroup, lifeline, findings, time_namespace] = answer->descriptors;
      const size_t blank = answer->text.find(' ');
      return {std::move(directory),
              std::move(agent),
              std::move(init),
              std::move(cgroup),
              std::move(lifeline),
              std::move(findings),
              std::move(time_namespace),
              answer->text.substr(0, blank),
              answer->text.substr(blank + 1)};
    }
    if (!connect_to_root(directory, "admin.sock", SOCK_STREAM)) throw no_agent(run_dir);
    std::this_thread::sleep_for(kRetryInterval);
  } while (std::chrono::steady_clock::now() < deadline);
  throw std::runtime_error(
      "the node's agent is running but has not been admitted to the cluster; see `keyspan status`");
}

}  // namespace keyspan::enter
