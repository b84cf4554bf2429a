// The steps from the runner's child to the worker. All that the stand-in has named is opened with the user's
// rights.

#include <fmt/format.h>
#include <linux/keyctl.h>
#include <sched.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

#include "abi/io_priority.h"
#include "os/proc.h"
#include "os/standard_error.h"
#include "shim/runtime/kernel.h"
#include "spread/ends/parts.h"
#include "spread/ends/remote_files.h"
#include "spread/ends/restorer.h"
#include "spread/processors.h"

namespace keyspan::spread {
namespace {

using Way = OpenFile::Way;

// These count what a user has on one machine, and Linux sets them from that machine's memory. So a worker
// makes do with its own machine's, if its agent may not raise them.
bool follows_memory(int resource) { return resource == RLIMIT_NPROC || resource == RLIMIT_SIGPENDING; }

// The groups are the user's already. Limits are only raised here, since the steps that follow need room.
void take_rights(const Rights& rights) {
  for (int resource = 0; resource < RLIM_NLIMITS; ++resource) {
    rlimit limit{};
    getrlimit(resource, &limit);
    limit.rlim_cur = limit.rlim_max = std::max<rlim_t>(limit.rlim_max, rights.limits.at(resource).second);
    if (setrlimit(resource, &limit) != 0 && !follows_memory(resource)) os::must(-1, "cannot have its limits");
  }
  take_processors(rights);
  os::must(syscall(SYS_ioprio_set, abi::kIoPriorityOfProcess, 0, rights.io_priority),
           "cannot have its I/O priority");
  const sched_param priority{rights.priority};
  os::must(sched_setscheduler(0, rights.policy, &priority), "cannot have its scheduling policy");
  os::must(setpriority(PRIO_PROCESS, 0, rights.nice), "cannot have its priority");
  os::must(write(os::open_proc(rights.pid, "oom_score_adj", O_WRONLY).get(), rights.oom_score.data(),
                 rights.oom_score.size()),
           "cannot have its oom_score_adj");
  for (unsigned long number = 0; prctl(PR_CAPBSET_READ, number) >= 0; ++number) {
    if ((rights.capability_bound >> number & 1) == 0)
      os::must(prctl(PR_CAPBSET_DROP, number), "cannot give up a capability");
  }
  // The agent's session keyring can lead to root's keys.
  if (const long ring = shim::raw(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, nullptr);
      ring != -ENOSYS && ring != -EPERM)
    os::must(shim::to_libc(ring), "cannot leave the agent's keyring");
  os::must(setresuid(rights.uid, rights.uid, rights.uid), "cannot give up privileges");
}

void take_limits(const Rights& rights) {
  for (int resource = 0; resource < RLIM_NLIMITS; ++resource) {
    const auto [soft, hard] = rights.limits.at(resource);
    rlimit limit{};
    getrlimit(resource, &limit);
    limit = {std::min(soft, limit.rlim_max), std::min(hard, limit.rlim_max)};
    os::must(setrlimit(resource, &limit), "cannot have its limits");
  }
}

bool is_at(const std::string& path, const FileId& id) {
  const os::Fd file(open(path.c_str(), O_PATH | O_CLOEXEC));
  return file && (id == FileId{} || id_of(file.get()) == id);
}

void find_folder_and_program(const Launch& launch) {
  if (!is_at(launch.folder, launch.folder_id) || chdir(launch.folder.c_str()) != 0)
    throw std::runtime_error(fmt::format("the folder {:?} is not shared", launch.folder));
  const os::Fd program(os::must(open(launch.program.c_str(), O_PATH | O_CLOEXEC), "cannot find the program"));
  check_program(program.get(), launch.program_id);
}

os::Fd open_file(const OpenFile& file, uint32_t stream, int remote_files) {
  if (file.way == Way::Reopen && is_at(file.path, file.id)) {
    const int flags = (file.flags & ~(O_CREAT | O_TRUNC)) | O_CLOEXEC | O_NOCTTY;
    os::Fd reopened(os::must(shim::to_libc(shim::marked(SYS_open, file.path.c_str(), flags)),
                             fmt::format("cannot open {:?}", file.path)));
    if (file.offset > 0) os::must(lseek(reopened.get(), file.offset, SEEK_SET), "cannot set a file's offset");
    return reopened;
  }
  if (file.way == Way::Reopen)
    throw std::runtime_error(fmt::format("the open file {:?} is not shared", file.path));
  const int flags = (file.flags & (O_ACCMODE | O_SYNC)) | O_CLOEXEC | kInheritedMark;
  const long opened = shim::marked(SYS_openat, remote_files, RemoteFiles::name_of(stream).c_str(), flags);
  return os::Fd(os::must(shim::to_libc(opened), "cannot open a forwarded file"));
}

os::Fd copy_from(int lowest, int file) {
  return os::Fd(os::must(fcntl(file, F_DUPFD_CLOEXEC, lowest), "cannot copy a descriptor"));
}

// What is needed meanwhile goes to numbers that none of them is to have.
void place_files(const std::vector<OpenFile>& files, int remote_files, os::Fd& report) {
  int highest = 0;
  for (const OpenFile& file : files) {
    for (const int number : file.descriptors) highest = std::clamp(number, highest, INT32_MAX - 1);
  }
  report = copy_from(highest + 1, report.get());
  const os::Fd folder = remote_files < 0 ? os::Fd() : copy_from(highest + 1, remote_files);
  os::must(close_range(0, ~0U, CLOSE_RANGE_CLOEXEC), "cannot close the runner's files");
  for (size_t i = 0; i < files.size(); ++i) {
    os::Fd opened = open_file(files[i], i, folder.get());
    if (files[i].is_standard_error) os::mark_standard_error(opened.get(), syscall);
    for (const int number : files[i].descriptors)
      os::must(shim::to_libc(shim::marked(SYS_dup2, opened.get(), number)), "cannot copy a descriptor");
    if (std::ranges::count(files[i].descriptors, opened.get()) != 0) fcntl(opened.release(), F_SETFD, 0);
  }
}

std::vector<char*> split(std::string& words) {
  std::vector<char*> pointers;
  for (size_t at = 0; at < words.size(); at += strlen(&words[at]) + 1) pointers.push_back(&words[at]);
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

void become_worker(Launch& launch, const enter::Admission& admission, const os::Fd& tracer, int remote_files,
                   Stage& stage, os::Fd report) {
  try {
    enter::mount_node_view(admission, launch.rights.proc_options);
    enter::install_filter(tracer, 0, launch.parent);
    if (launch.is_move()) Restorer::keep_capabilities();
    take_rights(launch.rights);
    shim::marked(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    if (char go = 0; read(report.get(), &go, 1) != 1) _exit(enter::kExitKeyspanFailed);  // it has its group
    if (launch.session == launch.rights.pid) setsid();
    find_folder_and_program(launch);
    place_files(launch.files, remote_files, report);
    const std::vector<char*> arguments = split(launch.arguments);
    const std::vector<char*> environment = split(launch.environment);
    umask(launch.umask);
    personality(launch.persona);
    for (int signal = 1; signal < NSIG; ++signal) {
      const KernelAction action{(launch.ignored & shim::signal_bit(signal)) != 0 ? SIG_IGN : SIG_DFL};
      shim::raw(SYS_rt_sigaction, signal, &action, nullptr, sizeof action.mask);
    }
    std::optional<Restorer> restorer;
    if (launch.is_move()) restorer.emplace(launch, stage, report.get());
    take_limits(launch.rights);
    shim::raw(SYS_rt_sigprocmask, SIG_SETMASK, &launch.blocked, nullptr, sizeof launch.blocked);
    if (restorer) restorer->run();
    os::must(execve(launch.program.c_str(), arguments.data(), environment.data()), "cannot run the program");
  } catch (const std::exception& error) {
    std::ignore = write(report.get(), error.what(), strlen(error.what()));
  }
  _exit(enter::kExitKeyspanFailed);
}

}  // namespace keyspan::spread
