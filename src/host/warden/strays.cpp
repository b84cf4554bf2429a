#include <dirent.h>

#include <cstdlib>

#include "os/pidfd.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

bool is_stray(int process, std::string_view group_name) {
  bool stray = false;
  for_each_line(process, "cgroup", [&](std::string_view line) {
    if (line.starts_with("0::")) stray = line.find(group_name) == std::string_view::npos;
  });
  return stray;
}

bool has_memory(int process) {
  char ignored = 0;
  return readlinkat(process, "exe", &ignored, 1) > 0;
}

}  // namespace

uint32_t kill_strays(const Control& control) {
  if (!control.ready) return 0;
  const os::Fd proc(openat(control.node_proc, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  uint32_t running = 0;
  alignas(dirent64) std::array<char, 8192> buffer;
  for (ssize_t size = 0; (size = getdents64(proc.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      offset += entry->d_reclen;
      const pid_t pid = atoi(entry->d_name);
      if (pid <= 1 || pid == control.anchor_pid()) continue;
      const os::Fd process(openat(proc.get(), entry->d_name, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      if (!process || !is_stray(process.get(), control.group_name.data())) continue;
      running += has_memory(process.get()) ? 1 : 0;
      os::send_signal(process.get(), SIGKILL);
    }
  }
  return running;
}

}  // namespace keyspan::warden
