#include "tracer/paths.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/openat2.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "os/proc.h"
#include "shim/absence.h"

namespace keyspan::tracer {
namespace {

bool is_number(const std::filesystem::path& name) {
  return !name.empty() && name.native().find_first_not_of("0123456789") == std::string::npos;
}

// From the kernel's cache of names: the file's type, or -errno.
int cached_type(pid_t thread, int folder, const char* path) {
  const bool absolute = path[0] == '/';
  const std::string start = absolute ? "root" : folder == AT_FDCWD ? "cwd" : fmt::format("fd/{}", folder);
  const os::Fd base = os::open_proc(thread, start, O_PATH);
  open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  how.resolve |= absolute ? RESOLVE_IN_ROOT : RESOLVE_NO_SYMLINKS;  // a link could lead to the tracer's root
  const os::Fd file(syscall(SYS_openat2, base.get(), path, &how, sizeof(how)));
  struct statx status{};
  if (!file || statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0)
    return -errno;
  return status.stx_mode & S_IFMT;
}

}  // namespace

bool is_plain_look(pid_t thread, const programs::SystemCall& call) {
  const bool has_folder = shim::takes_folder(call.number);
  std::array<char, 512> path{};  // a longer one is not judged
  const ssize_t size =
      pread(os::open_proc(thread, "mem").get(), path.data(), path.size(), call.arguments[has_folder ? 1 : 0]);
  if (size <= 0 || std::count(path.begin(), path.begin() + size, '\0') == 0) return false;
  const bool may_name_process = std::ranges::any_of(std::filesystem::path(path.data()), is_number);
  if (!may_name_process && call.number != SYS_open && call.number != SYS_openat) return true;
  const int type =
      cached_type(thread, has_folder ? static_cast<int>(call.arguments[0]) : AT_FDCWD, path.data());
  return type == S_IFREG || type == S_IFDIR || (type == -ENOENT && !may_name_process);
}

}  // namespace keyspan::tracer
