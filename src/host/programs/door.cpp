#include "programs/door.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "os/packet.h"
#include "os/unix_socket.h"

namespace keyspan::programs {
namespace {

constexpr int kAcceptsPerTurn = 8;
constexpr int kMostTurns = 16;  // so that a flood of connections cannot hold the loop

constexpr size_t kLargestPacket = 512;

}  // namespace

Door::Door(os::EventLoop& loop, const std::filesystem::path& path, Greeter greeter)
    : greeter_(std::move(greeter)),
      listener_(os::listen_unix(path, SOCK_SEQPACKET, 0666)),
      ready_(os::must(epoll_create1(EPOLL_CLOEXEC), "create an epoll")),
      watch_(loop.watch(ready_.get(), EPOLLIN, [this](uint32_t) { attend_some(); })) {
  watch(listener_.get(), EPOLL_CTL_ADD, EPOLLIN);
}

void Door::watch(int socket, int operation, uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = socket}};
  epoll_ctl(ready_.get(), operation, socket, &event);
}

bool Door::catch_up() {
  int turns = 0;
  while (turns < kMostTurns && attend_some()) ++turns;
  return turns > 0;
}

bool Door::attend_some() {
  std::array<epoll_event, kAcceptsPerTurn> events{};
  const int count = epoll_wait(ready_.get(), events.data(), events.size(), 0);
  for (int i = 0; i < count; ++i) {
    const int socket = events.at(i).data.fd;
    if (socket == listener_.get()) {
      accept_some();
    } else if (try_to_greet(socket)) {
      dismiss(socket);
    }
  }
  return count > 0;
}

void Door::accept_some() {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    os::ForeignFd socket(os::Fd(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
    if (!socket) {
      if (errno == EAGAIN || errno == ECONNABORTED) return;
      os::warn_sparingly(fmt::format("cannot accept a program's connection: {}", strerror(errno)));
      shut_ = true;
      return watch(listener_.get(), EPOLL_CTL_MOD, 0);
    }
    if (!try_to_greet(socket.get())) wait_for_hello(std::move(socket));
  }
}

void Door::reopen() {
  if (std::exchange(shut_, false)) watch(listener_.get(), EPOLL_CTL_MOD, EPOLLIN);
}

void Door::wait_for_hello(os::ForeignFd socket) {
  const int fd = socket.get();
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &size) < 0) return;
  if (waiting_.size() >= kMaxWaiting || waiting_per_user_[peer.uid] >= kMaxWaitingPerUser ||
      !os::has_descriptors_for(os::DescriptorUse::Program, peer.uid)) {
    return refuse(fd, ENOMEM, "too many silent connections to the agent; end the programs that hold them");
  }
  ++waiting_per_user_[peer.uid];
  waiting_[fd] = {peer.uid, std::move(socket), {peer.uid, 1}};
  watch(fd, EPOLL_CTL_ADD, EPOLLIN);
}

void Door::dismiss(int socket) {
  watch(socket, EPOLL_CTL_DEL, 0);
  const uint32_t uid = waiting_.at(socket).uid;
  if (--waiting_per_user_[uid] == 0) waiting_per_user_.erase(uid);
  waiting_.erase(socket);
}

// False if nothing has come yet.
bool Door::try_to_greet(int socket) {
  std::array<char, kLargestPacket> packet{};
  const long size = os::receive_plain(socket, packet.data(), packet.size() - 1);
  if (size == -EAGAIN) return false;
  if (const std::string_view text = packet.data(); text.starts_with(kLogMark)) {
    os::warn_sparingly(
        fmt::format("from a program without standard error: {:?}", text.substr(strlen(kLogMark))));
    return true;
  }
  Hello hello;
  std::memcpy(static_cast<void*>(&hello), packet.data(), sizeof(hello));
  if (size != sizeof(hello) || hello.protocol != kSlotProtocol) {
    refuse(socket, EPROTO, "this program's libkeyspan.so does not match the agent; start the program again");
    return true;
  }
  try {
    greeter_(socket, hello);
  } catch (const std::system_error& error) {
    os::warn_sparingly(fmt::format("refused a program: cannot {}", error.what()));
    refuse(socket, ENOMEM, fmt::format("the agent cannot {}", error.what()));
  }
  return true;
}

void Door::welcome(int socket, const Welcome& welcome, std::span<const int> descriptors) {
  // If the thread has gone, its slot goes with its process.
  os::send_packet(socket, &welcome, sizeof(welcome), descriptors);
}

void Door::refuse(int socket, int error, std::string_view why) {
  Welcome refusal{.error = error};
  why.copy(refusal.refusal, sizeof(refusal.refusal) - 1);
  welcome(socket, refusal, {});
}

}  // namespace keyspan::programs
