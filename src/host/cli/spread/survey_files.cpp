// Decides how each open file reaches a worker on another node.

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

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

// A mount's source names the server or the volume of these. So it does for any type, if it has a colon.
constexpr std::string_view kClusterTypes[] = {"cifs", "smb3",   "ocfs2", "9p",     "virtiofs",
                                              "gpfs", "beegfs", "gfs2",  "wekafs", "ceph"};

// A parent closes its copy of a child's file soon after the fork. The waits for that add up to twice this.
constexpr auto kLongestWaitForClose = 128ms;

// The type and source of the file's mount, if they mean the same on every machine.
std::optional<std::string> network_name_of(dev_t device) {
  const std::string number = fmt::format("{}:{}", major(device), minor(device));
  static const std::string table = os::read_proc(getpid(), "mountinfo");
  for (const absl::string_view line : absl::StrSplit(table, '\n', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.at(2) != number) continue;
    const std::string& type = fields.at(fields.size() - 3);
    const std::string& source = fields.at(fields.size() - 2);
    const bool names_server = source.find(':') != std::string::npos && !source.starts_with('/') &&
                              !source.starts_with("localhost") && !source.starts_with("127.") &&
                              !source.starts_with("[::1]");
    if (names_server || std::ranges::count(kClusterTypes, type) != 0)
      return fmt::format("{} {}", type, source);
  }
  return std::nullopt;
}

const std::string& boot_id() {
  static std::string boot;
  if (boot.empty()) std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot;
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

// Whether another process is seen to have the same open file. It can miss one, so false proves nothing.
bool is_shared(int file, const Plan& plan) {
  if (std::ranges::count(plan.outside_files, status_of(file).st_ino) != 0) return true;
  auto pause = 1ms;
  const auto keeps = [&](pid_t process) {
    for (; process != getpid() && holds(process, file); pause *= 2) {
      if (pause > kLongestWaitForClose) return true;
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

// A regular file is forwarded, since one that is opened again has another offset, other locks and perhaps
// another machine's cache.
Way way_of_file(const OpenFile& file, const struct stat& status, const Plan& plan) {
  const int number = file.descriptors[0];
  const int mode = file.flags & O_ACCMODE;
  if (os::read_proc(getpid(), fmt::format("fdinfo/{}", number)).find("\nlock:") != std::string::npos)
    refuse(file, "a locked file");
  const bool is_log = is_standard_output(file) && number != 0 && mode != O_RDONLY;
  if (is_log || mode == O_WRONLY) return Way::File;
  // These may be meant as shared memory, which a forwarded file cannot be.
  if (status.st_nlink == 0) refuse(file, "a file that has no name");
  if ((file.flags & O_PATH) != 0 || file.path.starts_with("/dev/shm/")) return Way::Reopen;
  if (S_ISDIR(status.st_mode)) {
    if (is_shared(number, plan)) refuse(file, "a folder that it shares with another process");
    return Way::Reopen;
  }
  if (!plan.loose_files && mode == O_RDWR) {
    refuse(file,
           fmt::format(
               "{:?}, which is open for both reading and writing. If it never maps it, add --loose-files",
               file.path));
  }
  if (!plan.loose_files && is_shared(number, plan)) {
    refuse(file,
           fmt::format("{:?}, whose offset it shares with another process. If it need not, add --loose-files",
                       file.path));
  }
  return Way::File;
}

Way way_of_pipe(const OpenFile& file) {
  if (file.path.starts_with('/')) refuse(file, "a named pipe");
  if ((file.flags & O_DIRECT) != 0) refuse(file, "a pipe in packet mode");
  if ((file.flags & O_ACCMODE) == O_RDWR) refuse(file, "both ends of a pipe");
  return (file.flags & O_ACCMODE) == O_WRONLY ? Way::Output : Way::Input;
}

// A terminal or a socket is one open file for both directions.
void add_two_way(OpenFile file, std::vector<OpenFile>& files) {
  if (file.descriptors[0] == STDIN_FILENO) {
    files.push_back({.way = Way::Input,
                     .descriptors = {STDIN_FILENO},
                     .flags = file.flags,
                     .is_terminal = file.is_terminal});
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

struct stat status_of(int file) {
  struct stat status{};
  os::must(shim::to_libc(shim::marked(SYS_fstat, file, &status)), "cannot examine a file");
  return status;
}

FileId id_of(int file) {
  const struct stat status = status_of(file);
  const std::optional<std::string> name = network_name_of(status.st_dev);
  return {name.value_or(fmt::format("{} {}", boot_id(), status.st_dev)), status.st_ino, name.has_value()};
}

std::optional<dev_t> device_here(const FileId& id) {
  if (!id.file_system.starts_with(boot_id() + ' ')) return std::nullopt;
  return strtoull(&id.file_system[boot_id().size()], nullptr, 10);
}

std::vector<OpenFile> survey_files(const Plan& plan) {
  if (compare(-1, getpid(), -1) != -EBADF) throw std::runtime_error("the kernel refuses kcmp");
  std::vector<OpenFile> files;
  for (OpenFile file : list_files()) {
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
      if (file.is_regular() && (file.flags & O_DIRECT) != 0) refuse(file, "open for direct I/O");
      if (struct stat shown{}; file.is_regular() && fstat(number, &shown) == 0)
        std::tie(file.device, file.inode) = std::tie(shown.st_dev, shown.st_ino);
      file.offset = lseek(number, 0, SEEK_CUR);
    } else if (S_ISFIFO(status.st_mode)) {
      file.way = way_of_pipe(file);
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
