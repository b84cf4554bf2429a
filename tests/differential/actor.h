// An actor is a process that makes the calls which the tester sends it over a Unix socket.
#pragma once

#include <sys/types.h>
#include <sys/un.h>

#include <array>
#include <string>

#include "differential/step.h"

namespace differential {

struct Request {
  Step step;
  int id = -1;
  key_t key_base = 0;
};

// An actor's first reply, sent unasked, has its pid as the value.
struct Reply {
  int64_t value = 0;
  int error = 0;
  std::array<pid_t, 2> pids{};      // Status fields that the tester must translate.
  std::array<char, 240> details{};  // All other output, as text.
};

// Serves until the tester hangs up. `connection` is -1, or the socket that survived an exec.
[[noreturn]] void run_actor(const std::string& socket_path, int connection);

sockaddr_un socket_address(const std::string& path);

// Throws std::system_error if `result` is negative.
long checked(long result, const char* what);

}  // namespace differential
