#include "pager/threads.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <future>
#include <thread>

#include "base/time.h"
#include "os/fd.h"

namespace keyspan::pager {
namespace {

constexpr int kMaxWriters = 16;

std::vector<std::string> proc_fields(pid_t thread, const char* name) {
  const os::Fd file(open(fmt::format("/proc/{}/{}", thread, name).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text;
  const ssize_t size = file ? read(file.get(), text.data(), text.size()) : -1;
  if (size <= 0) return {};
  return absl::StrSplit(absl::string_view(text.data(), size), absl::ByAnyChar(" \n"), absl::SkipEmpty());
}

}  // namespace

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process), error), end;
       !error && entry != end; entry.increment(error)) {
    if (pid_t thread = 0; absl::SimpleAtoi(entry->path().filename().native(), &thread))
      threads.push_back(thread);
  }
  return threads;
}

Activity activity_of(pid_t thread) {
  const std::vector<std::string> fields = proc_fields(thread, "syscall");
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
void tell(int pidfd, const std::string& text) {
  static std::atomic<int> writers = 0;
  if (writers >= kMaxWriters) return;
  std::packaged_task<void()> task([process = os::Fd(dup(pidfd)), line = "keyspan: " + text + "\n"] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    const os::Fd stream(syscall(SYS_pidfd_getfd, process.get(), STDERR_FILENO, 0));
    // The program chose the file, so this thread gives up root's capabilities before it writes there.
    __user_cap_header_struct thread{_LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
    if (stream && syscall(SYS_capset, &thread, none.data()) == 0)
      std::ignore = write(stream.get(), line.data(), line.size());
    --writers;
  });
  const std::future<void> written = task.get_future();
  ++writers;
  try {
    std::thread(std::move(task)).detach();
    written.wait_for(5ms);
  } catch (const std::system_error&) {
    --writers;
  }
}

}  // namespace keyspan::pager
