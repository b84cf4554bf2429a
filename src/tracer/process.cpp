#include "tracer/process.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>

#include "os/pidfd.h"
#include "os/proc.h"
#include "pager/protocol.h"

namespace keyspan::tracer {
namespace {

constexpr int kThreadPidfd = O_EXCL;  // PIDFD_THREAD, since Linux 6.9

constexpr uint64_t kMostCode = 1 << 30;

std::string path_of(pid_t thread, std::string_view name) { return fmt::format("/proc/{}/{}", thread, name); }

pid_t status_field(pid_t thread, std::string_view label) {
  const std::string status = os::read_proc(thread, "status");
  const size_t start = status.find(label);
  return start == status.npos ? 0 : atoi(status.c_str() + start + label.size());
}

// It asks the file system nothing, because a FUSE server may be waiting for this tracer.
struct statx file_of(pid_t thread, int descriptor) {
  struct statx file{};
  statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", thread, descriptor).c_str(), AT_STATX_DONT_SYNC, 0, &file);
  return file;
}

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
  return os::read_proc(thread, "maps").find(fmt::format("/memfd:{}", pager::kFilePrefix)) !=
         std::string::npos;
}

pid_t first_thread(pid_t thread) { return status_field(thread, "\nTgid:"); }
pid_t parent_of(pid_t thread) { return status_field(thread, "\nPPid:"); }

bool share_memory(pid_t one, pid_t other) { return syscall(SYS_kcmp, one, other, KCMP_VM, 0, 0) == 0; }

bool is_pipe(pid_t thread, int descriptor) {
  const mode_t mode = file_of(thread, descriptor).stx_mode;
  return S_ISFIFO(mode) || S_ISSOCK(mode);
}

bool may_block(pid_t thread, int descriptor) {
  const mode_t mode = file_of(thread, descriptor).stx_mode;
  if (S_ISREG(mode) || S_ISBLK(mode)) return false;
  const os::Fd process(os::open_pidfd(thread, kThreadPidfd));
  const os::Fd file(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0));
  pollfd input{file.get(), POLLIN};
  return !file || ((fcntl(file.get(), F_GETFL) & O_NONBLOCK) == 0 && poll(&input, 1, 0) == 0);
}

std::vector<Code> code_of(pid_t thread) {
  std::vector<Code> found;
  std::ifstream maps(path_of(thread, "maps"));
  for (std::string line; std::getline(maps, line);) {
    char* rest = nullptr;
    Code code{.start = strtoull(line.c_str(), &rest, 16)};
    const uint64_t end = strtoull(rest + 1, &rest, 16);
    if (rest[3] != 'x' || line.ends_with(']')) continue;
    code.bytes.resize(std::min(end - code.start, kMostCode));
    if (peek(thread, code.start, code.bytes.data(), code.bytes.size())) found.push_back(std::move(code));
  }
  return found;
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
