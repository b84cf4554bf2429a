#include "warden/ipc_namespace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>

#include <fstream>
#include <map>

#include "abi/entry_protocol.h"
#include "os/fd.h"

namespace keyspan::warden {
namespace {

namespace fs = std::filesystem;

// A program may read the file meanwhile, so it is never empty.
void write_limit(const fs::path& path, const std::string& text) {
  const std::string failure = fmt::format("cannot write {:?}", path.string());
  const os::Fd file(os::must(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644), failure));
  os::must(write(file.get(), text.data(), text.size()), failure);
  if (fs::file_size(path) > text.size()) fs::resize_file(path, text.size());
}

void write_limits(const fs::path& directory, const Limits& limits) {
  const std::pair<const char*, std::string> files[] = {
      {"sem", fmt::format("{}\t{}\t{}\t{}\n", limits.semmsl, limits.semmns, limits.semopm, limits.semmni)},
      {"msgmax", fmt::format("{}\n", limits.msgmax)},
      {"msgmnb", fmt::format("{}\n", limits.msgmnb)},
      {"msgmni", fmt::format("{}\n", limits.msgmni)},
      {"shmmax", fmt::format("{}\n", limits.shmmax)},
      {"shmall", fmt::format("{}\n", limits.shmall)},
      {"shmmni", fmt::format("{}\n", limits.shmmni)},
  };
  for (const auto& [name, text] : files) write_limit(directory / name, text);
}

// A new namespace has POSIX queues of its own too, and would give them the kernel's default limits.
void enter_new_namespace() {
  std::map<fs::path, std::string> queue_limits;
  std::error_code no_queues;
  for (const auto& file : fs::directory_iterator("/proc/sys/fs/mqueue", no_queues))
    std::ifstream(file.path()) >> queue_limits[file.path()];
  os::must(unshare(CLONE_NEWIPC), "cannot make an IPC namespace");
  for (const auto& [path, text] : queue_limits) write_limit(path, text);
}

// The files under /proc/sys/kernel belong to the opener's namespace.
void leave_no_room() {
  write_limits("/proc/sys/kernel", {.semmsl = 0,
                                    .semmns = 0,
                                    .semopm = 4,
                                    .semmni = 0,
                                    .msgmax = 0,
                                    .msgmnb = 0,
                                    .msgmni = 0,
                                    .shmmax = 0,
                                    .shmall = 0,
                                    .shmmni = 0});
}

}  // namespace

void enter_empty_ipc_namespace() {
  enter_new_namespace();
  leave_no_room();
}

fs::path limits_folder(const fs::path& run_dir, const std::string& space) {
  return space.empty() ? run_dir / kLimitsDirectory : run_dir / kSpacesLimits / space;
}

void publish_limits(const fs::path& folder, const Limits& limits) {
  fs::create_directories(folder);
  write_limits(folder, limits);
  for (const auto& file : fs::directory_iterator(folder))
    chmod(file.path().c_str(), 0644);  // whatever the umask
}

}  // namespace keyspan::warden
