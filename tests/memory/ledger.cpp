// Adds to counters that have a page and a lock each, under a hail of signals, until its input ends. It then
// prints how often it added. With an argument, it prints the sum of the counters instead.

#include <poll.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <random>
#include <span>

namespace {

constexpr key_t kKey = 0x1ed6e5;
constexpr unsigned short kCounters = 200;

struct alignas(4096) Counter {
  long value;
};

void operate(int set, std::span<sembuf> operations) {
  while (semop(set, operations.data(), operations.size()) != 0) {
    if (errno != EINTR) std::abort();
  }
}

std::atomic<int> turns_since_signal;

// A section that a signal meets rightly fetches its page. So the hail thins out on a machine that is too slow
// for a few turns between two signals.
void time_next_signal(int /*signal*/) {
  constexpr int kFewTurns = 4;
  constexpr long kShortestUs = 7000, kLongestUs = 32 * kShortestUs;
  static long period = 0;
  period = turns_since_signal.exchange(0) < kFewTurns ? period * 2 : period / 2;
  period = std::clamp(period, kShortestUs, kLongestUs);
  const itimerval next{{}, {0, period}};
  setitimer(ITIMER_REAL, &next, nullptr);
}

}  // namespace

int main(int count, char** /*arguments*/) {
  const int set = semget(kKey, kCounters, IPC_CREAT | 0600);
  const int segment = shmget(kKey, kCounters * sizeof(Counter), IPC_CREAT | 0600);
  const std::span counters(static_cast<Counter*>(shmat(segment, nullptr, 0)), kCounters);
  long sum = 0;
  if (count > 1) {
    for (const Counter& counter : counters) sum += counter.value;
    std::cout << sum << '\n';
    return 0;
  }

  std::signal(SIGALRM, time_next_signal);
  time_next_signal(SIGALRM);
  std::mt19937 random(getpid());
  for (pollfd input{STDIN_FILENO, POLLIN, 0}; poll(&input, 1, 0) <= 0; ++sum) {
    const auto index = static_cast<unsigned short>(random() % kCounters);
    std::array<sembuf, 2> lock{{{index, 0, 0}, {index, 1, SEM_UNDO}}};
    std::array<sembuf, 1> unlock{{{index, -1, SEM_UNDO}}};
    operate(set, lock);
    ++counters[index].value;
    operate(set, unlock);
    ++turns_since_signal;
  }
  std::cout << sum << '\n';
}
