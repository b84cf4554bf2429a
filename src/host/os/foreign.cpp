#include "os/foreign.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <csignal>
#include <ctime>

#include "base/check.h"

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
  const Impatience impatience;
  close(release());
}

void warn_sparingly(std::string_view text) {
  static std::chrono::steady_clock::time_point quiet_until;
  const auto now = std::chrono::steady_clock::now();
  if (now < quiet_until) return;
  quiet_until = now + std::chrono::seconds(1);
  spdlog::warn("{}", text);
}

}  // namespace keyspan::os
