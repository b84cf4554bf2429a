#include "os/unix_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

namespace keyspan::os {
namespace {

// Calls bind or connect through a descriptor of the folder, since an address holds only 108 bytes.
int at_path(decltype(&connect) call, const Fd& socket, const std::filesystem::path& path) {
  const Fd folder(open((path.parent_path() / ".").c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder || !socket) return -1;
  sockaddr_un address{AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "/proc/self/fd/{}/{}", folder.get(),
                   path.filename().string());
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

}  // namespace

Fd listen_unix(const std::filesystem::path& path, int type, mode_t mode) {
  const std::string failure = "cannot listen on " + path.string();
  Fd listener(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  unlink(path.c_str());
  must(at_path(bind, listener, path), failure);
  must(chmod(path.c_str(), mode), failure);
  if (type != SOCK_DGRAM) must(listen(listener.get(), SOMAXCONN), failure);
  return listener;
}

Fd connect_unix(const std::filesystem::path& path, int type) {
  Fd connection(socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
  return at_path(connect, connection, path) == 0 ? std::move(connection) : Fd();
}

}  // namespace keyspan::os
