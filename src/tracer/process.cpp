#include "tracer/process.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "os/pidfd.h"
#include "os/proc.h"
#include "pager/protocol.h"
#include "shim/mounts.h"

namespace keyspan::tracer {
namespace {

constexpr int kThreadPidfd = O_EXCL;  // PIDFD_THREAD, since Linux 6.9

std::string path_of(pid_t thread, std::string_view name) { return fmt::format("/proc/{}/{}", thread, name); }

}  // namespace

std::optional<LoadedShim> find_shim(pid_t thread) {
  std::ifstream maps(path_of(thread, "maps"));
  uint64_t base = 0;
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with("/libkeyspan.so") && !line.ends_with("/libkeyspan.so (deleted)")) continue;
    char* rest = nullptr;
    const uint64_t start = strtoull(line.c_str(), &rest, 16);
    const uint64_t end = strtoull(rest + 1, &rest, 16);
    if (base == 0) base = start;
    Elf64_Ehdr header{};
    if (std::string_view(rest).starts_with(" r-x") && peek(thread, base, &header, sizeof(header)))
      return LoadedShim{start, end, header.e_entry == 0 ? 0 : base + header.e_entry};
  }
  return std::nullopt;
}

bool has_segment(pid_t thread) {
  const std::string name = fmt::format("/memfd:{}", pager::kFilePrefix);
  return shim::any_line(path_of(thread, "maps").c_str(),
                        [&](std::string_view line) { return line.find(name) != line.npos; });
}

pid_t first_thread(pid_t thread) {
  std::ifstream status(path_of(thread, "status"));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Tgid:")) return std::stoi(line.substr(line.find('\t')));
  }
  return 0;
}

bool share_memory(pid_t one, pid_t other) { return syscall(SYS_kcmp, one, other, KCMP_VM, 0, 0) == 0; }

bool is_direct(pid_t thread, int descriptor) {
  std::ifstream facts(path_of(thread, fmt::format("fdinfo/{}", descriptor)));
  for (std::string word; facts >> word;) {
    if (int flags = 0; word == "flags:" && facts >> std::oct >> flags) return (flags & O_DIRECT) != 0;
  }
  return false;
}

// It asks the file system nothing, because a FUSE server may be waiting for this tracer.
bool is_on_fuse(pid_t thread, int descriptor) {
  struct statx file{};
  if (statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", thread, descriptor).c_str(), AT_STATX_DONT_SYNC, 0,
            &file) != 0)
    return false;
  if (file.stx_dev_major != 0 || S_ISFIFO(file.stx_mode) || S_ISSOCK(file.stx_mode)) return false;
  const auto mount = shim::find_mount(path_of(thread, "mountinfo").c_str(), makedev(0, file.stx_dev_minor));
  return mount && std::string_view(mount->type).starts_with("fuse");
}

bool is_pipe(pid_t thread, int descriptor) {
  struct stat status{};
  return stat(path_of(thread, fmt::format("fd/{}", descriptor)).c_str(), &status) == 0 &&
         (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode));
}

bool peek(pid_t thread, uint64_t address, void* to, size_t size) {
  return pread(os::open_proc(thread, "mem").get(), to, size, address) == static_cast<ssize_t>(size);
}

bool poke(pid_t thread, uint64_t address, const void* from, size_t size) {
  return pwrite(os::open_proc(thread, "mem", O_WRONLY).get(), from, size, address) ==
         static_cast<ssize_t>(size);
}

void tell(pid_t thread, std::string_view text) {
  os::tell(os::Fd(os::open_pidfd(thread, kThreadPidfd)).get(), text, os::IfFull::Drop);
}

}  // namespace keyspan::tracer
