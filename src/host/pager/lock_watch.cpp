#include "pager/lock_watch.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "os/proc.h"
#include "os/start_thread.h"
#include "programs/proc.h"

namespace keyspan::pager {
namespace {

constexpr Duration kLookEvery = 200ms;

// Looks after which a holder that hides is sought among all of its user's programs.
constexpr int kLooksToHide = 4;

bool is_inside(pid_t thread, std::string_view kernel_function) {
  std::ifstream stack(fmt::format("/proc/{}/stack", thread));
  for (std::string line; std::getline(stack, line);) {
    if (line.find(kernel_function) != std::string::npos) return true;
  }
  return false;
}

// These sleep only for the file's lock. A thread that merely lacks a core shows no function.
bool awaits_lock(pid_t thread) {
  std::string function;
  std::ifstream(fmt::format("/proc/{}/wchan", thread)) >> function;
  return function.starts_with("shmem_fallocate") || function.starts_with("shmem_file_write_iter") ||
         function.starts_with("rwsem_down_write");
}

// The kernel does not say who holds the lock, and shows no stack of a thread that is running.
void kill_holders(const Users& writers, pid_t agent, bool whole_node) {
  const ino_t node = programs::proc::namespace_of(agent, "ipc");
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry->path().filename().native(), &pid)) continue;
    const auto status = programs::proc::status(pid);
    if (!status || status->real_uid == 0 || !writers.contains(status->real_uid)) continue;
    const auto is_suspect = [&](pid_t thread) {
      return is_inside(thread, "shmem_file_write_iter") ||
             (whole_node && programs::proc::namespace_of(thread, "ipc") == node);
    };
    if (std::ranges::none_of(os::threads_of(pid), is_suspect)) continue;
    // First, so that whoever sees the death finds the reason.
    spdlog::error(
        "killing process {} of user {}, who is suspected of blocking the agent through a segment's file", pid,
        status->real_uid);
    kill(pid, SIGKILL);
  }
}

class Watcher {
 public:
  void note(const Users* writers) {
    const std::lock_guard lock(mutex_);
    writers_ = writers;
    looks_ = 0;
  }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    std::condition_variable_any nap;
    while (!nap.wait_for(lock, stop, kLookEvery, [&] { return stop.stop_requested(); })) {
      if (writers_ == nullptr || ++looks_ < 2 || std::ranges::none_of(os::threads_of(getpid()), awaits_lock))
        continue;
      const Users writers = *writers_;
      const bool hides = looks_ > kLooksToHide;
      lock.unlock();
      kill_holders(writers, agent_, hides);
      lock.lock();
    }
  }

  const pid_t agent_ = gettid();
  std::mutex mutex_;
  const Users* writers_ = nullptr;  // null while the agent needs no lock
  int looks_ = 0;
  std::jthread thread_ =
      os::start_thread([this] { return std::jthread([this](const std::stop_token& stop) { run(stop); }); });
};

Watcher& watcher() {
  static Watcher only;
  return only;
}

}  // namespace

LockWatch::LockWatch(const Users& writers) { watcher().note(&writers); }
LockWatch::~LockWatch() { watcher().note(nullptr); }

}  // namespace keyspan::pager
