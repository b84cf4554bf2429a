#include "tracer/process.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "os/pidfd.h"
#include "os/proc.h"
#include "tracer/concerns.h"

namespace keyspan::tracer {
namespace {

using namespace std::string_view_literals;

constexpr int kThreadPidfd = O_EXCL;  // PIDFD_THREAD, since Linux 6.9

std::string path_of(pid_t thread, std::string_view name) { return fmt::format("/proc/{}/{}", thread, name); }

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
  if (os::auxiliary_value(thread, AT_BASE).value_or(0) != 0) return true;  // it has a loader
  const os::Fd file = os::open_proc(thread, "exe");
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return true;  // root may not read it, as on NFS
  void* start = mmap(nullptr, status.st_size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) return true;
  const std::string_view contents(static_cast<const char*>(start), status.st_size);
  const bool uses = has_call_site(contents);
  munmap(start, status.st_size);
  return uses;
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
