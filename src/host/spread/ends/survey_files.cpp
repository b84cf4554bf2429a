// Decides how each open file reaches a worker on another node.

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "os/proc.h"
#include "os/standard_error.h"
#include "shim/runtime/kernel.h"
#include "spread/ends/parts.h"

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

// The type and source of each mount for which they mean the same on every machine.
std::map<dev_t, std::string> find_network_names() {
  std::map<dev_t, std::string> names;
  for (const absl::string_view line :
       absl::StrSplit(os::read_proc(getpid(), "mountinfo"), '\n', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const std::vector<std::string> numbers = absl::StrSplit(fields.at(2), ':');
    const std::string& type = fields.at(fields.size() - 3);
    const std::string& source = fields.at(fields.size() - 2);
    const bool names_server = source.find(':') != std::string::npos && !source.starts_with('/') &&
                              !source.starts_with("localhost") && !source.starts_with("127.") &&
                              !source.starts_with("[::1]");
    if (names_server || std::ranges::count(kClusterTypes, type) != 0)
      names.emplace(makedev(std::stoi(numbers.at(0)), std::stoi(numbers.at(1))),
                    fmt::format("{} {}", type, source));
  }
  return names;
}

const std::map<dev_t, std::string>& network_names() {
  static const std::map<dev_t, std::string> names = find_network_names();
  return names;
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
Way way_of_file(const OpenFile& file, const struct stat& status, const Plan& plan, const Program& program) {
  const int number = file.descriptors[0];
  const int mode = file.flags & O_ACCMODE;
  if (os::read_proc(getpid(), fmt::format("fdinfo/{}", number)).find("\nlock:") != std::string::npos)
    refuse(file, "a locked file");
  if (S_ISDIR(status.st_mode) && is_shared(number, plan))
    refuse(file, "a folder that it shares with another process");
  if (S_ISDIR(status.st_mode) || (file.flags & O_PATH) != 0) return Way::Reopen;
  if ((file.flags & O_DIRECT) != 0) refuse(file, "open for direct I/O");
  if (mode == O_WRONLY || (is_standard_output(file) && number != 0 && mode != O_RDONLY)) return Way::Regular;
  // These may be meant as shared memory, which a forwarded file cannot be.
  if (file.path.starts_with("/dev/shm/")) return Way::Reopen;
  if (mode == O_RDWR && !plan.loose_files && program.may_map_or_lock()) {
    refuse(file,
           fmt::format("{}, which is open for both reading and writing. If it never maps or locks it, "
                       "add --loose-files",
                       status.st_nlink == 0 ? "a file that has no name" : fmt::format("{:?}", file.path)));
  }
  return Way::Regular;
}

// To the worker's kernel a forwarded pipe is a regular file, so that limit would apply to it.
void check_size_limit(const OpenFile& file) {
  if (rlimit size{}; (file.flags & O_ACCMODE) != O_RDONLY && getrlimit(RLIMIT_FSIZE, &size) == 0 &&
                     size.rlim_cur < 2 * kSizeOfPipe)
    refuse(file, "a pipe or terminal, and `ulimit -f` is under 4 GB");
}

Way way_of(const OpenFile& file, const struct stat& status, const Plan& plan, const Program& program) {
  if ((file.flags & O_ASYNC) != 0) refuse(file, "set to send signals");
  if (is_same_everywhere(status)) return Way::Reopen;
  if (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) return way_of_file(file, status, plan, program);
  check_size_limit(file);
  if (S_ISFIFO(status.st_mode)) {
    if (file.path.starts_with('/') && !file.path.starts_with(kForwardedPath)) refuse(file, "a named pipe");
    if ((file.flags & O_DIRECT) != 0) refuse(file, "a pipe in packet mode");
    return Way::Pipe;
  }
  // sshd and systemd give a job sockets as its standard streams.
  if (S_ISSOCK(status.st_mode)) {
    if (file.descriptors[0] > STDERR_FILENO || std::ranges::count(plan.outside_files, status.st_ino) == 0)
      refuse(file, "a socket");
    return Way::Pipe;
  }
  if (file.descriptors[0] > STDERR_FILENO || isatty(file.descriptors[0]) == 0)
    refuse(file, fmt::format("{:?}, which only this machine has", file.path));
  return Way::Terminal;
}

std::vector<OpenFile> list_files() {
  std::vector<OpenFile> files;
  std::multimap<uint64_t, size_t> by_inode;
  for (const int number : descriptors_of(getpid())) {
    if (fcntl(number, F_GETFD) != 0) continue;  // closed, or the stand-in's own
    const FileId id = id_of(number);
    const auto [first, last] = by_inode.equal_range(id.inode);
    const auto same = std::find_if(first, last, [&](const auto& entry) {
      return compare(number, getpid(), files[entry.second].descriptors[0]) == 0;
    });
    if (same != last) {
      files[same->second].descriptors.push_back(number);
      continue;
    }
    if (files.size() == kMostFiles) throw std::runtime_error("it has too many files open");
    by_inode.emplace(id.inode, files.size());
    files.push_back({.descriptors = {number},
                     .flags = fcntl(number, F_GETFL),
                     .is_standard_error = os::is_standard_error(number, syscall),
                     .path = fs::read_symlink(fmt::format("/proc/self/fd/{}", number)),
                     .id = id});
  }
  return files;
}

}  // namespace

const std::string& boot_id() {
  static std::string boot;
  if (boot.empty()) std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return boot;
}

struct stat status_of(int file) {
  struct stat status{};
  os::must(shim::to_libc(shim::marked(SYS_fstat, file, &status)), "cannot examine a file");
  return status;
}

FileId id_of(int file) {
  const struct stat status = status_of(file);
  if (network_names().contains(status.st_dev))
    return {network_names().at(status.st_dev), status.st_ino, true};
  return {fmt::format("{} {}", boot_id(), status.st_dev), status.st_ino};
}

std::optional<dev_t> device_here(const FileId& id) {
  for (const auto& [device, name] : network_names()) {
    if (name == id.file_system) return device;
  }
  if (!id.file_system.starts_with(boot_id() + ' ')) return std::nullopt;
  return strtoull(&id.file_system[boot_id().size()], nullptr, 10);
}

std::vector<OpenFile> survey_files(const Plan& plan, const Program& program) {
  if (compare(-1, getpid(), -1) != -EBADF) throw std::runtime_error("the kernel refuses kcmp");
  std::vector<OpenFile> files = list_files();
  for (OpenFile& file : files) {
    struct stat shown{};  // by the shim, which knows what a file is that has been forwarded already
    os::must(fstat(file.descriptors[0], &shown), "cannot examine a file");
    file.way = way_of(file, shown, plan, program);
    // A program that sees a socket makes calls that only a socket has.
    const mode_t mode = S_ISSOCK(shown.st_mode) ? S_IFIFO | (shown.st_mode & ACCESSPERMS) : shown.st_mode;
    file.identity = {shown.st_dev, shown.st_ino, shown.st_rdev, mode, shown.st_uid, shown.st_gid};
    file.size = shown.st_size;
    if (file.way == Way::Reopen) file.offset = lseek(file.descriptors[0], 0, SEEK_CUR);
    if (!S_ISREG(mode) && !S_ISDIR(mode)) file.id = {};
  }
  return files;
}

}  // namespace keyspan::spread
