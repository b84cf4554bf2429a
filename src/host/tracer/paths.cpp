#include "tracer/paths.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "abi/entry_protocol.h"
#include "abi/relay_mark.h"
#include "os/proc.h"
#include "shim/locks/named_semaphores.h"
#include "shim/memory/drivers.h"
#include "shim/proc/absence.h"
#include "tracer/process.h"

namespace keyspan::tracer {
namespace {

bool is_number(const std::filesystem::path& name) {
  return !name.empty() && name.native().find_first_not_of("0123456789") == std::string::npos;
}

struct Look {
  int folder;
  std::filesystem::path path;
};

// Empty if the path cannot be read, or is too long to be judged.
std::optional<Look> look_of(pid_t thread, const programs::SystemCall& call) {
  const bool has_folder = shim::takes_folder(call.number);
  std::array<char, 512> path{};
  const ssize_t size =
      pread(os::open_proc(thread, "mem").get(), path.data(), path.size(), call.arguments[has_folder ? 1 : 0]);
  if (size <= 0 || std::count(path.begin(), path.begin() + size, '\0') == 0) return std::nullopt;
  return Look{has_folder ? static_cast<int>(call.arguments[0]) : AT_FDCWD, path.data()};
}

// From the kernel's cache of names alone.
os::Fd open_cached(pid_t thread, const Look& look) {
  const bool absolute = look.path.is_absolute();
  const std::string start = absolute                  ? "root"
                            : look.folder == AT_FDCWD ? "cwd"
                                                      : fmt::format("fd/{}", look.folder);
  const os::Fd base = os::open_proc(thread, start, O_PATH);
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  how.resolve |= absolute ? RESOLVE_IN_ROOT : RESOLVE_NO_SYMLINKS;  // a link could lead to the tracer's root
  return os::Fd(syscall(SYS_openat2, base.get(), look.path.c_str(), &how, sizeof(how)));
}

// Returns 0 or -errno.
int cached_status(pid_t thread, const Look& look, struct statx& status) {
  const os::Fd file = open_cached(thread, look);
  return file && statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 ? 0
                                                                                                     : -errno;
}

// The cache gives EAGAIN even for /proc whenever anything on the machine is being mounted.
bool may_be_proc(pid_t thread, const Look& look) {
  struct statx given{};
  struct statx proc{};
  if (const int error = cached_status(thread, look, given)) return error == -EAGAIN;
  if (given.stx_ino != shim::kProcRootInode) return false;
  if (const int error = cached_status(thread, {AT_FDCWD, "/proc"}, proc)) return error == -EAGAIN;
  return given.stx_dev_major == proc.stx_dev_major && given.stx_dev_minor == proc.stx_dev_minor;
}

bool may_find_stand_in(pid_t thread, const Look& look) {
  if (look.folder != AT_FDCWD && warden::is_mirrored(look.path.native()))
    return is_mirrored_file(thread, look.folder);
  Look before{look.folder, "."};
  for (const std::filesystem::path& name : look.path) {
    if (is_number(name) && may_be_proc(thread, before)) return may_be_relay(thread, name.native());
    before.path /= name;
  }
  return false;
}

// Such a file system has no disk.
bool may_be_on_network(const struct statx& file) { return S_ISREG(file.stx_mode) && file.stx_dev_major == 0; }

}  // namespace

bool is_proc_folder(pid_t thread, int descriptor) { return may_be_proc(thread, {descriptor, "."}); }

bool may_open_network_file(pid_t thread, const programs::SystemCall& call) {
  const std::optional<Look> look = look_of(thread, call);
  struct statx file{};
  return !look || cached_status(thread, *look, file) != 0 || may_be_on_network(file);
}

bool may_need_review(pid_t thread, int descriptor) {
  const std::string path = fmt::format("/proc/{}/fd/{}", thread, descriptor);
  struct statx file{};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &file) != 0 ||
         may_be_on_network(file) || shim::may_pin_pages(file);
}

bool may_find_stand_in(pid_t thread, const programs::SystemCall& call) {
  const std::optional<Look> look = look_of(thread, call);
  return look && may_find_stand_in(thread, *look);
}

bool may_be_relay(pid_t thread, std::string_view pid) {
  const std::string stat = os::read_proc(thread, fmt::format("root/proc/{}/stat", pid));
  return stat.empty() || programs::is_relay(stat);
}

bool may_remove_semaphore(pid_t thread, const programs::SystemCall& call) {
  const std::optional<Look> look = look_of(thread, call);
  return look && shim::may_be_semaphore_file(look->path.native());
}

bool is_plain_look(pid_t thread, const programs::SystemCall& call, bool is_traced) {
  const std::optional<Look> look = look_of(thread, call);
  if (!look || may_find_stand_in(thread, *look)) return false;
  const bool may_name_process = std::ranges::any_of(look->path, is_number);
  const bool opens = call.number == SYS_open || call.number == SYS_openat;
  if (!may_name_process && !(opens && (is_traced || has_asynchronous_handler(thread)))) return true;
  struct statx status{};
  const int error = cached_status(thread, *look, status);
  return S_ISREG(status.stx_mode) || S_ISDIR(status.stx_mode) || (error == -ENOENT && !may_name_process);
}

}  // namespace keyspan::tracer
