#include "os/foreign.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <chrono>
#include <csignal>
#include <ctime>

#include "base/check.h"
#include "os/disposal.h"
#include "os/packet.h"
#include "os/proc.h"

namespace keyspan::os {
namespace {

timer_t make_alarm() {
  struct sigaction action{};
  action.sa_handler = [](int) {};
  sigevent event{.sigev_signo = SIGALRM, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  timer_t timer{};
  KS_CHECK(sigaction(SIGALRM, &action, nullptr) == 0 && timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  return timer;
}

void set_alarm(long nanoseconds) {
  thread_local timer_t timer = make_alarm();
  const itimerspec period{{0, nanoseconds}, {0, nanoseconds}};
  timer_settime(timer, 0, &period, nullptr);
}

}  // namespace

Impatience::Impatience(Duration patience) { set_alarm(patience.count()); }
Impatience::~Impatience() { set_alarm(0); }

ForeignFd::~ForeignFd() {
  if (!*this) return;
  // After the shutdown, no more can come.
  const bool is_empty =
      shutdown(get(), SHUT_RDWR) == 0 &&
      read_proc(getpid(), fmt::format("fdinfo/{}", get())).find("scm_fds: 0\n") != std::string::npos;
  if (!is_empty) dispose_of(Fd(release()));
}

long receive_plain(int socket, void* data, size_t size) {
  iovec part{data, size};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  const auto look = [&] { return recvmsg(socket, &message, MSG_DONTWAIT | MSG_TRUNC | MSG_PEEK); };
  ssize_t seen = look();
  if (seen == 0) seen = look();  // a last packet and the hang-up may both have come during the first look
  if (seen < 0) return -errno;
  if ((message.msg_flags & MSG_CTRUNC) != 0) return -EBADMSG;
  take_peeked(socket, data, std::min<size_t>(seen, size));
  return seen;
}

void warn_sparingly(std::string_view text) {
  static std::chrono::steady_clock::time_point quiet_until;
  const auto now = std::chrono::steady_clock::now();
  if (now < quiet_until) return;
  quiet_until = now + std::chrono::seconds(1);
  spdlog::warn("{}", text);
}

}  // namespace keyspan::os
