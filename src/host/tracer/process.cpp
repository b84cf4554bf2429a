#include "tracer/process.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

#include "abi/entry_protocol.h"
#include "abi/forwarded_files.h"
#include "abi/pager_protocol.h"
#include "abi/state_file.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "os/standard_error.h"
#include "os/thread_ids.h"

namespace keyspan::tracer {
namespace {

constexpr uint64_t kMostCode = 1 << 30;
constexpr int kSynchronousSignals[] = {SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGSYS, 32, 33};

std::string path_of(pid_t thread, std::string_view name) { return fmt::format("/proc/{}/{}", thread, name); }

pid_t status_field(pid_t thread, std::string_view label) {
  const std::string status = os::read_proc(thread, "status");
  const size_t start = status.find(label);
  return start == status.npos ? 0 : atoi(status.c_str() + start + label.size());
}

// The line before that one ends with its innermost pid.
bool is_init(pid_t process) {
  return os::read_proc(process, "status").find("\t1\nNSpgid:") != std::string::npos;
}

// It asks the file system nothing, because a FUSE server may be waiting for this tracer.
struct statx file_of(pid_t thread, int descriptor) {
  struct statx file{};
  statx(AT_FDCWD, fmt::format("/proc/{}/fd/{}", thread, descriptor).c_str(), AT_STATX_DONT_SYNC, 0, &file);
  return file;
}

// Only its start, if it is long.
std::string path_of(pid_t thread, int descriptor) {
  std::array<char, 64> path{};
  std::ignore =
      readlink(fmt::format("/proc/{}/fd/{}", thread, descriptor).c_str(), path.data(), path.size() - 1);
  return path.data();
}

}  // namespace

os::Fd copy_descriptor(pid_t thread, int descriptor) {
  os::Fd process(os::open_pidfd(thread));
  if (!process) process = os::Fd(os::open_pidfd(first_thread(thread)));
  os::Fd copy(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0));
  return syscall(SYS_kcmp, getpid(), thread, KCMP_FILE, copy.get(), descriptor) == 0 ? std::move(copy)
                                                                                     : os::Fd();
}

bool Mapping::is_segment() const { return name.starts_with(fmt::format("/memfd:{}", pager::kFilePrefix)); }

std::vector<Mapping> mappings_of(pid_t thread) {
  std::vector<Mapping> all;
  std::ifstream maps(path_of(thread, "maps"));
  for (std::string line; std::getline(maps, line);) {
    Mapping& next = all.emplace_back();
    char* rest = nullptr;
    next.start = strtoull(line.c_str(), &rest, 16);
    next.end = strtoull(rest + 1, &rest, 16);
    std::tie(next.readable, next.writable, next.executable, next.shared) =
        std::tuple(rest[1] == 'r', rest[2] == 'w', rest[3] == 'x', rest[4] == 's');
    next.offset = strtoull(rest + 5, &rest, 16);
    next.file.first = strtoull(rest, &rest, 16) << 32;
    next.file.first |= strtoull(rest + 1, &rest, 16);
    next.file.second = strtoull(rest, &rest, 10);
    next.name = rest + strspn(rest, " ");
  }
  return all;
}

std::optional<LoadedShim> find_shim(pid_t thread) {
  uint64_t base = 0;
  for (const Mapping& part : mappings_of(thread)) {
    if (!part.name.ends_with("/libkeyspan.so") && !part.name.ends_with("/libkeyspan.so (deleted)")) continue;
    if (base == 0) base = part.start;
    if (Elf64_Ehdr header{}; part.executable && peek(thread, base, &header, sizeof(header)))
      return LoadedShim{part.start, part.end, header.e_entry == 0 ? 0 : base + header.e_entry};
  }
  return std::nullopt;
}

bool has_loader(pid_t thread) { return os::auxiliary_value(thread, AT_BASE).value_or(0) != 0; }

std::string variable_of(pid_t thread, const std::string& name) {
  const std::string environment = '\0' + os::read_proc(thread, "environ");
  const size_t at = environment.rfind('\0' + name + '=');
  return at == environment.npos ? "" : environment.c_str() + at + name.size() + 2;
}

bool loads_shim_late(pid_t thread) {
  return has_loader(thread) && os::auxiliary_value(thread, AT_SECURE) == 0 &&
         !variable_of(thread, "LD_AUDIT").empty() &&
         variable_of(thread, "LD_PRELOAD").find(warden::kShimPath) != std::string::npos &&
         os::open_proc(thread, std::string("root") + warden::kShimPath);
}

bool has_segment(pid_t thread, uint64_t start, uint64_t length) {
  return std::ranges::any_of(mappings_of(thread), [&](const Mapping& part) {
    return part.end > start && (part.start <= start || part.start - start < length) && part.is_segment();
  });
}

bool has_tracer(pid_t thread) { return status_field(thread, "\nTracerPid:") != 0; }

uint64_t handled_signals(pid_t thread) {
  constexpr std::string_view kLabel = "\nSigCgt:";
  const std::string status = os::read_proc(thread, "status");
  const size_t start = status.find(kLabel);
  return start == status.npos ? 0 : strtoull(status.c_str() + start + kLabel.size(), nullptr, 16);
}

bool has_asynchronous_handler(pid_t thread) {
  uint64_t handled = handled_signals(thread);
  for (const int signal : kSynchronousSignals) handled &= ~(uint64_t{1} << (signal - 1));
  return handled != 0;
}

bool is_on_node_of(pid_t thread, pid_t target) {
  return target == -1 ||
         os::ThreadIds(os::open_proc(thread, "ns/pid")).find(static_cast<pid_t>(std::abs(long{target}))) > 0;
}

pid_t first_thread(pid_t thread) { return status_field(thread, "\nTgid:"); }
pid_t parent_of(pid_t thread) { return status_field(thread, "\nPPid:"); }

bool share_memory(pid_t one, pid_t other) { return syscall(SYS_kcmp, one, other, KCMP_VM, 0, 0) == 0; }

bool is_state_file(pid_t thread, int descriptor) {
  return programs::is_state_file(path_of(thread, descriptor));
}

bool is_mirrored_file(pid_t thread, int descriptor) {
  return warden::is_in_mirror(path_of(thread, descriptor));
}

Mapping::File identity_of(pid_t thread, int descriptor) {
  const struct statx file = file_of(thread, descriptor);
  return {uint64_t{file.stx_dev_major} << 32 | file.stx_dev_minor, file.stx_ino};
}

bool is_pipe(pid_t thread, int descriptor) {
  const mode_t mode = file_of(thread, descriptor).stx_mode;
  return S_ISFIFO(mode) || S_ISSOCK(mode);
}

bool may_block(pid_t thread, int descriptor, short event) {
  const struct statx status = file_of(thread, descriptor);
  if (S_ISREG(status.stx_mode) || S_ISBLK(status.stx_mode))
    return spread::may_be_forwarded_pipe(status.stx_ino);
  const os::Fd file = copy_descriptor(thread, descriptor);
  pollfd ready{file.get(), event};
  return !file || ((fcntl(file.get(), F_GETFL) & O_NONBLOCK) == 0 && poll(&ready, 1, 0) == 0);
}

std::vector<Code> code_of(pid_t thread) {
  std::vector<Code> found;
  for (const Mapping& part : mappings_of(thread)) {
    if (!part.executable || part.name.ends_with(']')) continue;
    Code code{part.start, std::string(std::min(part.end - part.start, kMostCode), '\0')};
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

void judge_standard_error(pid_t thread) {
  os::rule_out_standard_error(copy_descriptor(thread, STDERR_FILENO).get(), syscall);
}

void note_standard_error(pid_t thread) {
  const os::Fd stream = copy_descriptor(thread, STDERR_FILENO);
  if (!stream || os::is_standard_error(stream.get(), syscall)) return;
  const pid_t parent = parent_of(thread);
  if (syscall(SYS_kcmp, thread, parent, KCMP_FILE, STDERR_FILENO, STDERR_FILENO) == 0) {
    os::rule_out_standard_error(stream.get(), syscall);
  } else if (!is_init(parent)) {  // an orphan has nobody to be compared with
    os::mark_standard_error(stream.get(), syscall);
  }
}

void tell(pid_t thread, std::string_view text) {
  os::tell(os::Fd(os::open_pidfd(first_thread(thread))).get(), text, os::IfFull::Drop);
}

}  // namespace keyspan::tracer
