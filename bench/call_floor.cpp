// The least that a replicated call can cost here: the same five wake-ups and three packets, and nothing else.
#include <arpa/inet.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "bench/check.h"
#include "bench/scenario.h"

namespace keyspan::bench {
namespace {

struct Port {
  Port() {
    socklen_t size = sizeof(address);
    checked(bind(socket, reinterpret_cast<sockaddr*>(&address), size), "bind");
    checked(getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  }

  int socket = checked(::socket(AF_INET, SOCK_DGRAM, 0), "socket");
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

using Packet = std::array<char, 100>;

void send_to(const Port& from, const Port& to, const Packet& packet) {
  sendto(from.socket, packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&to.address),
         sizeof(to.address));
}

// Waits as an agent does, and runs `on_ready` with each descriptor that is.
template <typename OnReady>
pid_t start_agent(std::initializer_list<int> descriptors, OnReady on_ready) {
  if (const pid_t child = checked(fork(), "fork")) return child;
  const int ready = checked(epoll_create1(0), "epoll_create1");
  for (const int descriptor : descriptors) {
    epoll_event event{EPOLLIN | EPOLLET, {.fd = descriptor}};
    checked(epoll_ctl(ready, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }
  for (const pid_t parent = getppid(); getppid() == parent;) {
    for (epoll_event event{}; epoll_wait(ready, &event, 1, 1000) > 0;) on_ready(event.data.fd);
  }
  _exit(0);
}

}  // namespace

Figures call_floor(Run& run) {
  const Port near, head, tail;
  const int doorbell = checked(eventfd(0, 0), "eventfd");
  sigset_t wake;
  sigemptyset(&wake);
  sigaddset(&wake, SIGUSR1);
  sigprocmask(SIG_BLOCK, &wake, nullptr);

  Packet packet{};
  const auto relay = [&](const Port& self, const Port& next) {
    return start_agent({self.socket}, [&](int) {
      recv(self.socket, packet.data(), packet.size(), 0);
      send_to(self, next, packet);
    });
  };
  const std::array agents{relay(head, tail), relay(tail, near),
                          start_agent({doorbell, near.socket}, [&, caller = getpid()](int ready) {
                            if (ready == doorbell) return send_to(near, head, packet);
                            recv(near.socket, packet.data(), packet.size(), 0);
                            kill(caller, SIGUSR1);
                          })};

  Histogram latency;
  Duration used{};
  for (const Time end = Clock::now() + run.length(); Clock::now() < end;) {
    std::this_thread::sleep_for(std::chrono::microseconds(run.options.gap_us));
    used -= cpu_time();
    const Time began = Clock::now();
    checked(eventfd_write(doorbell, 1), "eventfd_write");
    checked(sigwaitinfo(&wake, nullptr), "sigwaitinfo");
    const Duration took = Clock::now() - began;
    used += cpu_time();
    latency.record(took);
  }
  const auto microseconds_a_call = [&] {
    return 1e6 * to_seconds(used) / static_cast<double>(latency.count());
  };
  Figures figures{{"program_cpu_us", microseconds_a_call()}};
  for (const pid_t agent : agents) {
    clockid_t clock{};
    clock_getcpuclockid(agent, &clock);
    used += cpu_time(clock);
    kill(agent, SIGKILL);
    waitpid(agent, nullptr, 0);
  }
  figures["call_cpu_us"] = microseconds_a_call();
  add_latency(figures, "semop", latency);
  return figures;
}

}  // namespace keyspan::bench
