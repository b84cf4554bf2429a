#include <dirent.h>
#include <sys/stat.h>

#include <cstdlib>

#include "abi/relay_mark.h"
#include "os/pidfd.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

// Calls `visit` with the id and the folder of each process or thread in a folder of /proc, until it returns
// true.
template <class Visit>
bool any_task(int parent, const char* name, Visit visit) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
  const os::Fd folder(openat(parent, name, kFlags));
  alignas(dirent64) std::array<char, 2048> buffer;
  for (ssize_t size = 0; (size = getdents64(folder.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      offset += entry->d_reclen;
      const pid_t id = atoi(entry->d_name);
      if (id <= 0) continue;
      if (const os::Fd task(openat(folder.get(), entry->d_name, kFlags)); task && visit(id, task.get()))
        return true;
    }
  }
  return false;
}

// A relay runs in the agent's cgroup. It may have been reaped by now.
bool is_relay(int process) {
  std::array<char, 1024> stat;
  const os::Fd file(openat(process, "stat", O_RDONLY | O_CLOEXEC));
  const ssize_t size = read(file.get(), stat.data(), stat.size());
  return size > 0 ? programs::is_relay({stat.data(), static_cast<size_t>(size)})
                  : faccessat(process, "stat", F_OK, 0) != 0;
}

}  // namespace

std::optional<uint32_t> kill_strays(const Control& control, std::atomic<uint32_t>* tally) {
  if (!control.ready) return 0;
  struct stat pid_namespace{};
  if (fstatat(control.node_proc, "1/ns/pid", &pid_namespace, 0) != 0) return std::nullopt;
  const os::Fd strays = control.stray_search.open(pid_namespace.st_ino, control.group_name.data());
  uint32_t running = 0;
  for (pid_t pid = 0;;) {
    const ssize_t size = read(strays.get(), &pid, sizeof pid);
    if (size == 0) return running;
    if (size < 0 && errno == EAGAIN) continue;  // a million threads had no stray among them
    if (size < 0) return std::nullopt;
    const os::Fd process(openat(control.node_proc, ShortPath(pid).c_str(), O_RDONLY | O_CLOEXEC));
    if (!process && errno != ENOENT) return std::nullopt;
    if (!process || is_relay(process.get())) continue;
    if (tally != nullptr) ++*tally;
    os::send_signal(process.get(), SIGKILL);
    ++running;
  }
}

bool has_dying_programs(const Control& control) {
  const auto has_dying_thread = [](pid_t, int process) {
    return any_task(process, "task", [](pid_t, int thread) { return is_dying(thread); });
  };
  return control.ready && any_task(control.node_proc, ".", has_dying_thread);
}

}  // namespace keyspan::warden
