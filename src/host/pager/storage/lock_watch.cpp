#include "pager/storage/lock_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/time.h"
#include "bpf/object.h"
#include "os/start_thread.h"
#include "pager/storage/lock_watch_call.h"
#include "programs/proc.h"

KS_EMBED_BPF(lock_watch);

namespace keyspan::pager {
namespace {

using Instant = std::chrono::steady_clock::time_point;

constexpr Duration kLookEvery = 100ms;

// How long one user's programs may keep the agent waiting, in all, before the killing starts. The sum is
// forgotten after kMemory without a wait.
constexpr Duration kPatience = 300ms;
constexpr Duration kMemory = 60s;

// Between looks, after a kill. At first any number of holders may be queued ahead of the agent.
constexpr Duration kBetweenKills = 100us;
constexpr Duration kWaryLook = 2ms;

class Watcher {
 public:
  void add(int memfd) {
    const std::lock_guard lock(mutex_);
    memfds_.push_back(memfd);
  }

  void remove(int memfd) {
    const std::lock_guard lock(mutex_);
    memfds_.erase(std::ranges::find(memfds_, memfd));
  }

 private:
  struct Delay {
    Duration sum{};
    Instant last;
  };

  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any nap;
    for (Duration gap = kLookEvery; !nap.wait_for(lock, stop, gap, [&] { return stop.stop_requested(); });
         gap = next_gap()) {
      const pid_t holder = find_holder();
      if (holder == 0) continue;
      lock.unlock();
      blame(holder, gap);
      lock.lock();
    }
  }

  Duration next_gap() const {
    if (!last_kill_) return kLookEvery;
    const Duration since = std::chrono::steady_clock::now() - *last_kill_;
    if (since < kLookEvery) return kBetweenKills;
    return since < kMemory ? kWaryLook : kLookEvery;
  }

  void blame(pid_t holder, Duration wait) {
    const auto status = programs::proc::status(holder);
    if (!status || status->real_uid == 0) return;
    const Instant now = std::chrono::steady_clock::now();
    std::erase_if(delays_, [&](const auto& entry) { return now - entry.second.last > kMemory; });
    Delay& delay = delays_[status->real_uid];
    delay = {delay.sum + wait, now};
    if (delay.sum <= kPatience) return;
    if (std::exchange(last_killed_, holder) != holder) {
      last_kill_ = now;
      // First, so that whoever sees the death finds the reason.
      spdlog::error("killing process {} of user {}, which blocks the agent through a segment's file", holder,
                    status->real_uid);
    }
    kill(holder, SIGKILL);
  }

  pid_t find_holder() {
    for (const int memfd : memfds_) {
      call_->fd = memfd;
      bpf::Object::run(program_);
      if (call_->holder != 0 && call_->holder != getpid()) return call_->holder;
    }
    return 0;
  }

  const bpf::Object object_{lock_watch};
  LockHolderCall* const call_ = object_.map_call<LockHolderCall>();
  const int program_ = object_.program("find_holder");
  std::mutex mutex_;
  std::vector<int> memfds_;  // whose locks the agent needs, once for each thread
  std::map<uid_t, Delay> delays_;
  pid_t last_killed_ = 0;
  std::optional<Instant> last_kill_;
  std::jthread thread_ =
      os::start_thread([this] { return std::jthread([this](const std::stop_token& stop) { run(stop); }); });
};

Watcher& watcher() {
  static Watcher only;
  return only;
}

}  // namespace

void LockWatch::prepare() { watcher(); }
LockWatch::LockWatch(int memfd) : memfd_(memfd) { watcher().add(memfd); }
LockWatch::~LockWatch() { watcher().remove(memfd_); }

}  // namespace keyspan::pager
