// Decides how each open file reaches a worker on another node.

#include <fmt/format.h>
#include <linux/kcmp.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

#include "cli/spread/parts.h"
#include "os/proc.h"
#include "os/standard_error.h"
#include "shim/runtime/kernel.h"

namespace keyspan::spread {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Way = OpenFile::Way;

// The last are Lustre, GPFS, BeeGFS, PanFS, GFS2 and WekaFS.
constexpr uint32_t kSharedFileSystems[] = {
    NFS_SUPER_MAGIC,   CEPH_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC, FUSE_SUPER_MAGIC,
    OCFS2_SUPER_MAGIC, V9FS_MAGIC,       0x0bd00bd0,       0x47504653,       0x19830326,
    0xaad7aaea,        0x01161970,       0x18031977};

// A parent closes its copy of a child's file soon after the fork. The waits for that add up to twice this.
constexpr auto kLongestWaitForClose = 128ms;

// The shim's fstat would ask the cluster for a device number.
struct stat status_of(int file) {
  struct stat status{};
  os::must(shim::to_libc(shim::marked(SYS_fstat, file, &status)), "cannot examine a file");
  return status;
}

uint32_t file_system_of(int file) {
  struct statfs system{};
  os::must(fstatfs(file, &system), "cannot examine a file system");
  return system.f_type;
}

long compare(int own, pid_t process, int theirs) {
  static const pid_t self = getpid();
  return shim::raw(SYS_kcmp, self, process, KCMP_FILE, own, theirs);
}

std::vector<int> descriptors_of(pid_t process) {
  std::vector<int> found = os::ids_in(AT_FDCWD, fmt::format("/proc/{}/fd", process).c_str());
  found.insert(found.begin(), 0);  // which is no id
  return found;
}

bool holds(pid_t process, int file) {
  return std::ranges::any_of(descriptors_of(process),
                             [&](int theirs) { return compare(file, process, theirs) == 0; });
}

// Whether another process has the same open file, and so the same offset or the same unread bytes.
bool is_shared(int file, const Plan& plan, bool is_patient) {
  if (std::ranges::count(plan.outside_files, status_of(file).st_ino) != 0) return true;
  auto pause = 1ms;
  const auto keeps = [&](pid_t process) {
    for (; process != getpid() && holds(process, file); pause *= 2) {
      if (!is_patient || pause > kLongestWaitForClose) return true;
      std::this_thread::sleep_for(pause);
    }
    return false;
  };
  const pid_t parent = shim::marked(SYS_getppid);
  const long with_parent = parent > 1 ? compare(file, parent, file) : -ESRCH;
  if (with_parent == -EPERM || (with_parent == 0 && file <= STDERR_FILENO)) return true;
  return (parent > 1 && keeps(parent)) || std::ranges::any_of(os::ids_in(AT_FDCWD, "/proc"), keeps);
}

// /dev/null, zero, full, random and urandom.
bool is_same_everywhere(const struct stat& status) {
  constexpr unsigned kMinors[] = {3, 5, 7, 8, 9};
  return S_ISCHR(status.st_mode) && major(status.st_rdev) == 1 &&
         std::ranges::count(kMinors, minor(status.st_rdev)) != 0;
}

[[noreturn]] void refuse(const OpenFile& file, std::string_view what) {
  throw std::runtime_error(fmt::format("its descriptor {} is {}", file.descriptors[0], what));
}

bool is_standard_output(const OpenFile& file) {
  return std::ranges::any_of(file.descriptors, [](int number) { return number == 1 || number == 2; });
}

Way way_of_file(const OpenFile& file, const struct stat& status, const Plan& plan) {
  const int number = file.descriptors[0];
  const bool only_writes = (file.flags & O_ACCMODE) == O_WRONLY;
  const bool is_log = is_standard_output(file) && number != 0 && (file.flags & O_ACCMODE) != O_RDONLY;
  if (os::read_proc(getpid(), fmt::format("fdinfo/{}", number)).find("\nlock:") != std::string::npos)
    refuse(file, "a locked file");
  if (only_writes && (file.flags & O_APPEND) != 0) {
    // Appends from two clients of NFS overwrite each other.
    return file_system_of(number) == NFS_SUPER_MAGIC ? Way::Output : Way::ReopenOrOutput;
  }
  if (is_log) return is_shared(number, plan, true) ? Way::Output : Way::ReopenOrOutput;
  if (status.st_nlink == 0) refuse(file, "a file that has no name");
  if ((file.flags & O_PATH) != 0 || plan.loose_files || !is_shared(number, plan, true)) return Way::Reopen;
  refuse(file,
         fmt::format("{:?}, whose offset it shares with another process. If it need not, add --loose-files",
                     file.path));
}

Way way_of_pipe(const OpenFile& file, const std::vector<OpenFile>& all, const Plan& plan) {
  if ((file.flags & O_DIRECT) != 0) refuse(file, "a pipe in packet mode");
  if ((file.flags & O_ACCMODE) == O_RDWR) refuse(file, "both ends of a named pipe");
  if ((file.flags & O_ACCMODE) == O_WRONLY) return Way::Output;
  // Many a worker keeps the end of its pipe that is its master's, or its master's input, and never reads it.
  const bool is_left_over =
      file.descriptors[0] == STDIN_FILENO || std::ranges::count(all, file.path, &OpenFile::path) > 1;
  const bool has_name = file.path.starts_with('/');
  if (!has_name &&
      !is_shared(file.descriptors[0], plan, file.descriptors[0] == STDIN_FILENO || !is_left_over))
    return Way::Input;
  if (!plan.loose_files && (!is_left_over || (file.flags & O_NONBLOCK) != 0))
    refuse(file, "a pipe that other processes may read too. If it never polls it, add --loose-files");
  return Way::InputOnDemand;
}

// A terminal or a socket is one open file for both directions.
void add_two_way(OpenFile file, std::vector<OpenFile>& files) {
  if (file.descriptors[0] == STDIN_FILENO) {
    files.push_back(
        {.way = Way::InputOnDemand, .descriptors = {STDIN_FILENO}, .is_terminal = file.is_terminal});
    file.descriptors.erase(file.descriptors.begin());
  }
  file.way = Way::Output;
  if (!file.descriptors.empty()) files.push_back(std::move(file));
}

std::vector<OpenFile> list_files() {
  std::vector<OpenFile> files;
  for (const int number : descriptors_of(getpid())) {
    if (fcntl(number, F_GETFD) != 0) continue;  // closed, or the stand-in's own
    const auto same = std::ranges::find_if(
        files, [&](const OpenFile& file) { return compare(number, getpid(), file.descriptors[0]) == 0; });
    if (same != files.end()) {
      same->descriptors.push_back(number);
      continue;
    }
    if (files.size() + 1 == kMostFiles)
      throw std::runtime_error(fmt::format("it has {} or more files open", kMostFiles));
    files.push_back({.descriptors = {number},
                     .flags = fcntl(number, F_GETFL),
                     .is_standard_error = os::is_standard_error(number, syscall),
                     .path = fs::read_symlink(fmt::format("/proc/self/fd/{}", number)),
                     .id = id_of(number)});
  }
  return files;
}

}  // namespace

FileId id_of(int file) {
  static std::string boot;
  if (boot.empty()) std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  const struct stat status = status_of(file);
  const uint32_t type = file_system_of(file);
  const bool may_be_shared = std::ranges::count(kSharedFileSystems, type) != 0;
  return {may_be_shared ? std::to_string(type) : fmt::format("{} {}", boot, status.st_dev), status.st_ino};
}

std::vector<OpenFile> survey_files(const Plan& plan) {
  if (compare(-1, getpid(), -1) != -EBADF) throw std::runtime_error("the kernel refuses kcmp");
  const std::vector<OpenFile> found = list_files();
  std::vector<OpenFile> files;
  for (OpenFile file : found) {
    const int number = file.descriptors[0];
    const struct stat status = status_of(number);
    // sshd and systemd give a job sockets as its standard streams.
    const bool is_jobs_socket =
        S_ISSOCK(status.st_mode) && std::ranges::count(plan.outside_files, status.st_ino) != 0;
    if ((file.flags & O_ASYNC) != 0) refuse(file, "set to send signals");
    if (is_same_everywhere(status)) {
      file.id = {};
    } else if (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) {
      file.way = way_of_file(file, status, plan);
      if (file.way == Way::Output && (file.flags & O_DIRECT) != 0)
        refuse(file, "shared, and open for direct I/O");
      file.is_regular = S_ISREG(status.st_mode);
      file.offset = lseek(number, 0, SEEK_CUR);
    } else if (S_ISFIFO(status.st_mode)) {
      file.way = way_of_pipe(file, found, plan);
    } else if (file.descriptors.back() <= STDERR_FILENO && (is_jobs_socket || isatty(number) != 0)) {
      file.is_terminal = !is_jobs_socket;
      add_two_way(std::move(file), files);
      continue;
    } else {
      refuse(file, S_ISSOCK(status.st_mode) ? "a socket"
                                            : fmt::format("{:?}, which only this machine has", file.path));
    }
    files.push_back(std::move(file));
  }
  return files;
}

}  // namespace keyspan::spread
