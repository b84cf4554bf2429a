#include "differential/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

namespace differential {
namespace {

pid_t peer_pid(int connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  checked(getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &peer, &size), "SO_PEERCRED");
  return peer.pid;
}

}  // namespace

bool await_readable(int descriptor, Duration limit) {
  pollfd event{.fd = descriptor, .events = POLLIN};
  const timespec timeout{limit.count() / 1'000'000'000, limit.count() % 1'000'000'000};
  return checked(ppoll(&event, 1, &timeout, nullptr), "ppoll") > 0;
}

Process::Process(int connection)
    : connection_(connection),
      pid_(peer_pid(connection)),
      pidfd_(checked(syscall(SYS_pidfd_open, pid_, 0), "pidfd_open")) {}

Process::~Process() {
  signal(SIGKILL);
  close(pidfd_);
  close(connection_);
}

// If the actor has died, the next receive says so.
void Process::send(const Request& request) const {
  ::send(connection_, &request, sizeof request, MSG_NOSIGNAL);
}

std::optional<Reply> Process::receive(Duration limit) const {
  if (!await_readable(connection_, limit)) return std::nullopt;
  Reply reply;
  if (recv(connection_, &reply, sizeof reply, 0) != sizeof reply) return Reply{.value = -1, .error = kEnded};
  return reply;
}

void Process::signal(int number) const { syscall(SYS_pidfd_send_signal, pidfd_, number, nullptr, 0); }

std::string Process::read_proc(const char* name) const {
  std::array<char, 8192> text;
  const int file = open(fmt::format("/proc/{}/{}", pid_, name).c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return "";
  const ssize_t size = read(file, text.data(), text.size());
  close(file);
  return {text.data(), size < 0 ? 0 : static_cast<size_t>(size)};
}

std::optional<Process::Sleep> Process::sleep() const {
  constexpr std::string_view kCountField = "\nvoluntary_ctxt_switches:";
  // This file says "running" unless the thread is really off the processor.
  const std::string call = read_proc("syscall");
  if (call.empty() || !isdigit(call[0]) || std::stol(call) == SYS_recvfrom) return std::nullopt;
  const std::string status = read_proc("status");
  if (status.find("State:\tS") == std::string::npos) return std::nullopt;
  return Sleep{std::stol(call), std::stol(status.substr(status.find(kCountField) + kCountField.size()))};
}

bool Process::stopped() const { return read_proc("status").find("State:\tT") != std::string::npos; }

}  // namespace differential
