#include <dirent.h>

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

bool is_stray(int thread, std::string_view group_name) {
  bool stray = false;
  for_each_line(thread, "cgroup", [&](std::string_view line) {
    if (line.starts_with("0::")) stray = line.find(group_name) == std::string_view::npos;
  });
  return stray;
}

bool has_memory(int thread) {
  char ignored = 0;
  return readlinkat(thread, "exe", &ignored, 1) > 0;
}

// A move leaves threads that have ended behind, the main thread too, so only a live one tells.
bool runs_astray(int process, std::string_view group_name) {
  bool stray = false;
  const auto tells = [&](pid_t, int thread) {
    stray = is_stray(thread, group_name);
    return has_memory(thread);
  };
  return any_task(process, "task", tells) && stray;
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

uint32_t kill_strays(const Control& control) {
  if (!control.ready) return 0;
  uint32_t running = 0;
  any_task(control.node_proc, ".", [&](pid_t pid, int process) {
    if (pid != 1 && runs_astray(process, control.group_name.data()) && !is_relay(process)) {
      os::send_signal(process, SIGKILL);
      ++running;
    }
    return false;
  });
  return running;
}

bool has_dying_programs(const Control& control) {
  const auto has_dying_thread = [](pid_t, int process) {
    return any_task(process, "task", [](pid_t, int thread) { return is_dying(thread); });
  };
  return control.ready && any_task(control.node_proc, ".", has_dying_thread);
}

}  // namespace keyspan::warden
