#include "pager/lock_watch.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "bpf/object.h"
#include "os/start_thread.h"
#include "pager/lock_watch_call.h"
#include "programs/proc.h"

KS_EMBED_BPF(lock_watch);

namespace keyspan::pager {
namespace {

constexpr Duration kLookEvery = 100ms;

// Looks at a use of the lock that find a program holding it, before the killing starts.
constexpr int kPatientLooks = 3;

// Any number of holders may be queued ahead of the agent.
constexpr Duration kBetweenKills = 100us;

void kill_holder(pid_t pid) {
  const auto status = programs::proc::status(pid);
  if (!status || status->real_uid == 0) return;
  // First, so that whoever sees the death finds the reason.
  spdlog::error("killing process {} of user {}, which blocks the agent through a segment's file", pid,
                status->real_uid);
  kill(pid, SIGKILL);
}

class Watcher {
 public:
  void note(int memfd) {
    const std::lock_guard lock(mutex_);
    memfd_ = memfd;
    looks_ = 0;
  }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any nap;
    pid_t last = 0;
    while (!nap.wait_for(lock, stop, looks_ > kPatientLooks ? kBetweenKills : kLookEvery,
                         [&] { return stop.stop_requested(); })) {
      const pid_t holder = find_holder();
      if (holder == 0 || holder == getpid()) continue;
      looks_ = std::min(looks_, kPatientLooks) + 1;
      if (looks_ <= kPatientLooks) {
        last = 0;
      } else if (std::exchange(last, holder) != holder) {
        lock.unlock();
        kill_holder(holder);
        lock.lock();
      }
    }
  }

  pid_t find_holder() {
    if (memfd_ < 0) return 0;
    call_->fd = memfd_;
    bpf::Object::run(program_);
    return call_->holder;
  }

  const bpf::Object object_{lock_watch};
  LockHolderCall* const call_ = object_.map_call<LockHolderCall>();
  const int program_ = object_.program("find_holder");
  std::mutex mutex_;
  int memfd_ = -1;  // while the agent needs no lock
  int looks_ = 0;
  std::jthread thread_ =
      os::start_thread([this] { return std::jthread([this](const std::stop_token& stop) { run(stop); }); });
};

Watcher& watcher() {
  static Watcher only;
  return only;
}

}  // namespace

void LockWatch::prepare() { watcher(); }
LockWatch::LockWatch(int memfd) { watcher().note(memfd); }
LockWatch::~LockWatch() { watcher().note(-1); }

}  // namespace keyspan::pager
