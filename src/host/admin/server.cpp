#include "admin/server.h"

#include <sys/socket.h>

#include <algorithm>

#include "os/unix_socket.h"

namespace keyspan::admin {

Server::Server(os::EventLoop& loop, const std::filesystem::path& path, Access access, Handler handler)
    : loop_(loop),
      handler_(std::move(handler)),
      max_clients_(access == Access::Root ? kMaxClients : kMaxClientsOfAnyone),
      socket_(os::listen_unix(path, SOCK_STREAM, access == Access::Root ? 0600 : 0666)),
      watch_(loop.watch(socket_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { accept_one(); })) {}

void Server::accept_one() {
  os::ForeignFd socket(os::Fd(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
  if (!socket) return;  // with no descriptor free, the next connection brings another try
  watch_.set_events(EPOLLIN | EPOLLET);
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return;
  const int on = 1;  // or reading would drop urgent data, with any descriptors that came along
  setsockopt(socket.get(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on);
  if (clients_.size() >= max_clients_) drop_one();
  const uint64_t id = ++last_client_;
  Client& client = *(clients_[id] = std::make_unique<Client>());
  client.user = peer.uid;
  client.socket = std::move(socket);
  client.watch =
      loop_.watch(client.socket.get(), EPOLLIN, [this, id](uint32_t events) { on_ready(id, events); });
}

void Server::drop_one() {
  absl::btree_map<uid_t, size_t> held;
  for (const auto& [id, client] : clients_) ++held[client->user];
  clients_.erase(std::ranges::max_element(clients_, {}, [&](const auto& entry) {
                   return held[entry.second->user];
                 })->first);
}

void Server::on_ready(uint64_t id, uint32_t events) {
  Client& client = *clients_.at(id);
  if (client.asked) {
    const std::string_view rest = std::string_view(client.buffer).substr(client.sent);
    const ssize_t sent =
        (events & EPOLLOUT) != 0 ? send(client.socket.get(), rest.data(), rest.size(), MSG_NOSIGNAL) : -1;
    if (sent > 0) client.sent += sent;
    if (sent < 0 || client.sent == client.buffer.size()) clients_.erase(id);
    return;
  }
  char chunk[kMaxRequest];
  const long count = os::receive_plain(client.socket.get(), chunk, sizeof(chunk));
  if (count <= 0 || client.buffer.append(chunk, count).size() > kMaxRequest) {
    clients_.erase(id);
  } else if (client.buffer.find('\n') != std::string::npos) {
    client.asked = true;
    client.watch.set_events(0);
    try {
      handler_(Json::parse(client.buffer), client.socket.get(),
               [this, id](const Json& reply) { answer(id, reply); });
    } catch (const std::exception& error) {
      answer(id, {{"error", error.what()}});
    }
  }
}

void Server::answer(uint64_t id, const Json& reply) {
  auto found = clients_.find(id);
  if (found == clients_.end()) return;
  found->second->buffer = reply.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  found->second->watch.set_events(EPOLLOUT);
}

}  // namespace keyspan::admin
