#include "tracer/process.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "os/fd.h"
#include "tracer/concerns.h"

namespace keyspan::tracer {
namespace {

using namespace std::string_view_literals;

constexpr int kThreadPidfd = O_EXCL;  // PIDFD_THREAD, since Linux 6.9

std::string path_of(pid_t thread, std::string_view name) { return fmt::format("/proc/{}/{}", thread, name); }

os::Fd open_file(pid_t thread, std::string_view name, int access) {
  return os::Fd(open(path_of(thread, name).c_str(), access | O_CLOEXEC));
}

// Looks for `mov $number, %eax`, with a `syscall` soon after it.
bool has_call_site(std::string_view code) {
  constexpr auto kSystemCall = "\x0f\x05"sv;
  constexpr size_t kReach = 48;
  for (size_t at = code.find(kSystemCall); at != code.npos; at = code.find(kSystemCall, at + 1)) {
    for (size_t move = at - std::min(at, kReach); move + 5 <= at; ++move) {
      uint32_t number = 0;
      std::memcpy(&number, &code[move + 1], sizeof(number));
      if (code[move] == '\xb8' && is_system_v(number)) return true;
    }
  }
  return false;
}

bool has_loader(pid_t thread) {
  std::ifstream vector(path_of(thread, "auxv"));
  for (Elf64_auxv_t entry{}; vector.read(reinterpret_cast<char*>(&entry), sizeof(entry));) {
    if (entry.a_type == AT_BASE) return entry.a_un.a_val != 0;
  }
  return false;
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

bool may_use_system_v(pid_t thread) {
  if (has_loader(thread)) return true;
  const os::Fd file = open_file(thread, "exe", O_RDONLY);
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return true;  // root may not read it, as on NFS
  void* start = mmap(nullptr, status.st_size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) return true;
  const std::string_view contents(static_cast<const char*>(start), status.st_size);
  const bool uses = has_call_site(contents);
  munmap(start, status.st_size);
  return uses;
}

std::vector<pid_t> threads_of(pid_t thread) {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_of(thread, "task"), error), end; !error && entry != end;
       entry.increment(error)) {
    threads.push_back(std::stoi(entry->path().filename()));
  }
  return threads;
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

bool is_pipe(pid_t thread, int descriptor) {
  struct stat status{};
  return stat(path_of(thread, fmt::format("fd/{}", descriptor)).c_str(), &status) == 0 &&
         (S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode));
}

bool peek(pid_t thread, uint64_t address, void* to, size_t size) {
  return pread(open_file(thread, "mem", O_RDONLY).get(), to, size, address) == static_cast<ssize_t>(size);
}

bool poke(pid_t thread, uint64_t address, const void* from, size_t size) {
  return pwrite(open_file(thread, "mem", O_WRONLY).get(), from, size, address) == static_cast<ssize_t>(size);
}

void tell(pid_t thread, std::string_view text) {
  const os::Fd pidfd(syscall(SYS_pidfd_open, thread, kThreadPidfd));
  const os::Fd stream(syscall(SYS_pidfd_getfd, pidfd.get(), STDERR_FILENO, 0));
  const std::string line = fmt::format("keyspan: {}\n", text);
  pollfd room{stream.get(), POLLOUT};
  if (poll(&room, 1, 0) > 0) std::ignore = write(stream.get(), line.data(), line.size());
}

}  // namespace keyspan::tracer
