#include "pager/address_spaces/threads.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "base/time.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "os/start_thread.h"

namespace keyspan::pager {
namespace {

constexpr int kMaxWriters = 16;

std::vector<std::string> proc_fields(pid_t thread, const char* name) {
  const os::Fd file = os::open_proc(thread, name);
  std::array<char, 256> text;
  const ssize_t size = file ? read(file.get(), text.data(), text.size()) : -1;
  if (size <= 0) return {};
  return absl::StrSplit(absl::string_view(text.data(), size), absl::ByAnyChar(" \n"), absl::SkipEmpty());
}

}  // namespace

Activity activity_of(Space& space, pid_t thread) {
  if (space.userfault().state().users == 0) return {};
  const auto read = space.userfault().attempt([thread] { return proc_fields(thread, "syscall"); });
  if (!read) return {.running = true};
  const std::vector<std::string>& fields = *read;
  Activity activity{.running = fields.size() == 1};
  if (fields.size() <= activity.arguments.size()) return activity;
  activity.call = std::strtol(fields[0].c_str(), nullptr, 10);
  for (size_t i = 0; i < activity.arguments.size(); ++i) {
    activity.arguments[i] = std::strtoull(fields[i + 1].c_str(), nullptr, 16);
  }
  return activity;
}

std::optional<uint64_t> turns_of(pid_t thread) {
  const std::vector<std::string> fields = proc_fields(thread, "schedstat");
  uint64_t turns = 0;
  if (fields.size() < 3 || !absl::SimpleAtoi(fields[2], &turns) || turns == 0) return std::nullopt;
  return turns;
}

// Standard error may be a full pipe or a stopped terminal, so another thread does the writing.
std::future<void> tell(int pidfd, const std::string& text) {
  static std::atomic<int> writers = 0;
  if (writers >= kMaxWriters) return {};
  const auto task = std::make_shared<std::packaged_task<void()>>([process = os::Fd(dup(pidfd)), text] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    os::tell_apart(process.get(), text, os::IfFull::Wait);
    --writers;
  });
  std::future<void> written = task->get_future();
  ++writers;
  try {
    os::start_thread([&] { return std::thread([task] { (*task)(); }); }).detach();
    written.wait_for(5ms);
  } catch (const std::system_error&) {
    --writers;
  }
  return written;
}

}  // namespace keyspan::pager
