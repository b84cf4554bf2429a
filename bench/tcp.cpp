// The yardstick for a page miss: a blocking round trip of 8 bytes over loopback TCP.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include "bench/check.h"
#include "bench/scenario.h"

namespace keyspan::bench {

Figures tcp_round_trip(Run& run) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  int listener = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  checked(bind(listener, generic, size), "bind");
  checked(listen(listener, 1), "listen");
  checked(getsockname(listener, generic, &size), "getsockname");
  int client = checked(socket(AF_INET, SOCK_STREAM, 0), "socket");
  checked(connect(client, generic, size), "connect");
  int server = checked(accept(listener, nullptr, nullptr), "accept");
  int on = 1;
  for (int end : {client, server})
    checked(setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");

  std::thread echo([server] {
    for (uint64_t word = 0; recv(server, &word, sizeof word, MSG_WAITALL) > 0;)
      send(server, &word, sizeof word, 0);
  });
  Histogram trips;
  closed_loop(Clock::now() + run.length(), [&](Time began) {
    uint64_t sent = run.random();
    uint64_t received = 0;
    checked(send(client, &sent, sizeof sent, 0), "send");
    checked(recv(client, &received, sizeof received, MSG_WAITALL), "recv");
    trips.record(Clock::now() - began);
    expect(received == sent, "the echo matches");
  });
  close(client);
  echo.join();
  close(server);
  close(listener);

  Figures figures;
  add_latency(figures, "trip", trips);
  return figures;
}

}  // namespace keyspan::bench
