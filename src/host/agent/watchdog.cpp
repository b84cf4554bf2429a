#include "agent/watchdog.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace keyspan::agent {
namespace {

constexpr Duration kLook = 1s;

}  // namespace

Watchdog::Watchdog(os::EventLoop& loop, Duration patience)
    : loop_(loop), thread_([this, patience](const std::stop_token& stop) { watch(stop, patience); }) {
  loop.add(*this);
}

Watchdog::~Watchdog() { loop_.remove(*this); }

bool Watchdog::poll() {
  turned_.store(true, std::memory_order_relaxed);
  return false;
}

Time Watchdog::prepare_to_sleep() { return loop_.turn_time() + kLook; }

void Watchdog::watch(const std::stop_token& stop, Duration patience) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any nap;
  for (Duration stuck{}; stuck < patience; stuck = turned_.exchange(false) ? 0s : stuck + kLook) {
    if (nap.wait_for(lock, stop, kLook, [&] { return stop.stop_requested(); })) return;
  }
  spdlog::critical("the agent has hung for {} s, and ends", patience / 1s);
  std::abort();
}

}  // namespace keyspan::agent
