#include "agent/exit_flusher.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>

#include "devices/mounts.h"
#include "os/proc.h"
#include "os/start_thread.h"

namespace keyspan::agent {
namespace {

constexpr unsigned kUniqueMountId = 0x4000;
constexpr size_t kMostMounts = 4096;

// The kernel lends no descriptor of a process that is exiting. NFS writes a file out before it gives its
// times, even to a root that may not open it. Other file systems need the sync. The thread takes a descriptor
// table of its own, so that no child of the agent's inherits these files.
void write_out(pid_t host_pid, const std::vector<int>& files) {
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
  for (const int descriptor : files) {
    const os::Fd place = os::open_proc(host_pid, fmt::format("fd/{}", descriptor), O_PATH);
    struct statx file{};
    if (statx(place.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_TYPE | STATX_MTIME, &file) == 0 &&
        S_ISREG(file.stx_mode))
      fdatasync(os::open_proc(gettid(), fmt::format("fd/{}", place.get()), O_RDONLY | O_NONBLOCK).get());
  }
}

void tell_of_failure(const std::system_error& error) {
  spdlog::warn("a process's undo may overtake its writes to a network file: {}", error.what());
}

}  // namespace

ExitFlusher::ExitFlusher(os::EventLoop& loop, programs::Server& server)
    : loop_(loop), server_(server), finder_(loop, 1) {
  server_.add_observer(*this);
}

ExitFlusher::~ExitFlusher() { server_.remove_observer(*this); }

void ExitFlusher::on_leaving(programs::ProcessId process, sysv::KeySpaceId, bool releases,
                             const programs::ExitHold&) {
  releaser_ = releases ? process : 0;
}

void ExitFlusher::on_lodger_leaving(programs::ProcessId process, pid_t host_pid,
                                    const programs::ExitHold& saving) {
  if (process != releaser_) return;
  const auto files = std::make_shared<std::vector<int>>();
  finder_.run([this, host_pid, files] { *files = find_files(host_pid); },
              [this, process, host_pid, files, saving] {
                if (!files->empty()) flush(process, host_pid, std::move(*files), saving);
              });
}

// Those that are open for writing. It asks no file's server.
std::vector<int> ExitFlusher::find_files(pid_t host_pid) {
  std::vector<int> files = os::ids_in(AT_FDCWD, fmt::format("/proc/{}/fd", host_pid).c_str());
  files.push_back(0);  // which is no id
  std::vector<devices::Mount> mounts;
  if (local_mounts_.size() > kMostMounts) local_mounts_.clear();
  std::erase_if(files, [&](int descriptor) {
    const std::string path = fmt::format("/proc/{}/fd/{}", host_pid, descriptor);
    struct statx file{};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | kUniqueMountId, &file) != 0 ||
        !S_ISREG(file.stx_mode) || file.stx_dev_major != 0 || local_mounts_.contains(file.stx_mnt_id))
      return true;
    if (mounts.empty()) mounts = devices::parse_mounts(os::read_proc(host_pid, "mountinfo"));
    const auto mount = std::ranges::find(mounts, makedev(0, file.stx_dev_minor), &devices::Mount::device);
    if (mount != mounts.end() && !devices::is_local(*mount))
      return (os::flags_of(host_pid, descriptor) & O_ACCMODE) == O_RDONLY;
    if (!mounts.empty()) local_mounts_.insert(file.stx_mnt_id);
    return true;
  });
  return files;
}

// A file's server may never answer, so each process has a thread of its own, for which nothing else waits.
void ExitFlusher::flush(programs::ProcessId process, pid_t host_pid, std::vector<int> files,
                        programs::ExitHold saving) try {
  const auto bell = std::make_shared<os::Fd>(os::must(eventfd(0, EFD_CLOEXEC), "cannot make an eventfd"));
  const auto work = [host_pid, files = std::move(files), bell] {
    try {
      os::start_thread([&] { return std::thread(write_out, host_pid, files); }).join();
    } catch (const std::system_error& error) {
      tell_of_failure(error);
    }
    eventfd_write(bell->get(), 1);
  };
  os::start_thread([&] { return std::thread(work); }).detach();
  const auto on_done = [this, process](uint32_t) { flushes_.extract(process); };
  flushes_[process] = {bell, loop_.watch(bell->get(), EPOLLIN, on_done), std::move(saving)};
} catch (const std::system_error& error) {
  tell_of_failure(error);
}

}  // namespace keyspan::agent
