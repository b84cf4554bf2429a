#include "cli/job_profile.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include <array>

#include "abi/entry_protocol.h"
#include "cli/files.h"
#include "cli/target.h"
#include "os/fd.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::cli {

void start_job_profile(const Target& target) {
  const char* space = getenv(warden::kSpaceVariable);
  std::vector<std::string> words{
      sibling_program("keyspan-profile"),
      "--for-run",
      "--rows=5",
      "--run-dir",
      target.run_dir(),
      "--space=" + std::string(space != nullptr && *space != 0 ? space : sysv::kDefaultSpaceName)};
  std::array<int, 2> ends{};
  os::must(pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  const os::Fd ready(ends[0]);
  const pid_t parent = getpid();
  const pid_t child = os::must(fork(), "cannot start a process");
  if (child == 0) {
    // No signal that is meant for the job stops or ends it.
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_SETMASK, &all, nullptr);
    setsid();
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) _exit(1);
    dup2(ends[1], STDOUT_FILENO);  // which it closes when it is watching
    dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, 0);
    execv(words[0].c_str(), pointers_to(words).data());
    perror("keyspan: cannot start keyspan-profile");
    _exit(1);
  }
  close(ends[1]);
  char nothing = 0;
  std::ignore = read(ready.get(), &nothing, 1);
  setenv(kProfilerVariable, std::to_string(child).c_str(), 1);
}

}  // namespace keyspan::cli
