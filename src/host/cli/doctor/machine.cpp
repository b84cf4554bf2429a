#include <fmt/format.h>
#include <pwd.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/timex.h>

#include <cmath>
#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "cli/doctor/doctor.h"
#include "cli/files.h"
#include "os/proc.h"
#include "pager/io_holds/page_refs.h"
#include "transport/gcm_key.h"
#include "warden/warden.h"

namespace keyspan::doctor {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

void check_setuid() {
  const std::string path = cli::sibling_program("keyspan-enter");
  struct stat file{};
  struct statvfs system{};
  if (stat(path.c_str(), &file) != 0) throw std::runtime_error(path + " is missing; install Keyspan again");
  if (file.st_uid != 0 || (file.st_mode & S_ISUID) == 0) {
    throw Warning(
        fmt::format("only root can run programs; install the package, or make {} setuid root", path));
  }
  if (statvfs(path.c_str(), &system) == 0 && (system.f_flag & ST_NOSUID) != 0) {
    throw Warning(fmt::format("only root can run programs; move {} off its nosuid file system", path));
  }
}

bool sshd_has_its_library() {
  pid_t sshd = 0;
  std::ifstream("/run/sshd.pid") >> sshd;
  return os::read_proc(sshd, "maps").find("/libkeyspan-sshd.so") != std::string::npos;
}

// A directory service may list no accounts, so /etc/shells counts too.
void check_login_shells() {
  std::set<std::string> shells;
  while (const passwd* account = getpwent()) {
    if (account->pw_uid != 0) shells.insert(account->pw_shell);
  }
  while (const char* shell = getusershell()) shells.insert(shell);
  std::erase_if(shells, std::not_fn(cli::is_static_program));
  if (!shells.empty() && !sshd_has_its_library()) {
    throw Warning(
        fmt::format("an ssh session whose shell is {} stays outside Keyspan and gets this machine's own "
                    "objects, since sshd does not run with libkeyspan-sshd.so; restart its service",
                    fmt::join(shells, " or ")));
  }
}

// An agent holds some for each peer, each process and each segment.
void check_descriptors() {
  constexpr rlim_t kEnough = 65536;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_max < kEnough) {
    throw Warning(fmt::format(
        "an agent started from here could open only {} files; use the systemd unit, or `ulimit -Hn {}`",
        limit.rlim_max, kEnough));
  }
}

// The word in brackets, as in "always [never]".
std::string chosen_word(const std::filesystem::path& setting) {
  std::ifstream words(setting);
  for (std::string word; words >> word;) {
    if (word.starts_with('[')) return word.substr(1, word.size() - 2);
  }
  return "";
}

// The agent fills a segment's memfd by writing to it, and no call keeps such writes out of huge pages.
void check_huge_pages() {
  const std::filesystem::path folder = "/sys/kernel/mm/transparent_hugepage";
  std::set<std::filesystem::path> settings{folder / "shmem_enabled"};
  if (chosen_word(*settings.begin()) == "deny") return;  // this overrides the setting of each size
  std::error_code no_huge_pages;
  for (const auto& size : std::filesystem::directory_iterator(folder, no_huge_pages))
    settings.insert(size.path() / "shmem_enabled");
  std::vector<std::string> eager;
  for (const std::filesystem::path& setting : settings) {
    const std::string word = chosen_word(setting);
    if (word == "always" || word == "within_size" || word == "force") eager.push_back(setting);
  }
  if (!eager.empty()) {
    throw std::runtime_error(
        fmt::format("one cached page can take up to 2 MB, past any memory limit; write `never` to {}",
                    fmt::join(eager, " and ")));
  }
}

// Root may still trace at the lower levels.
void check_ptrace() {
  int scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> scope;
  if (scope == 3) {
    throw std::runtime_error(
        "even root may not trace, which static programs and hot pages need; set the sysctl "
        "kernel.yama.ptrace_scope to 2 or less in /etc/sysctl.d, and reboot");
  }
}

// Sleeps as the warden does. Run it on a thread of its own, which it leaves at real-time priority.
void check_timers() {
  constexpr Milliseconds kTooLate{50};
  const sched_param priority{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO, &priority) != 0) {
    throw std::runtime_error(
        "the warden cannot get real-time priority; grant CAP_SYS_NICE and a real-time CPU budget");
  }
  Milliseconds worst{};
  for (int nap = 0; nap < 20; ++nap) {
    const auto due = std::chrono::steady_clock::now() + 5ms;
    std::this_thread::sleep_until(due);
    worst = std::max<Milliseconds>(worst, std::chrono::steady_clock::now() - due);
  }
  if (worst > kTooLate) {
    throw Warning(
        fmt::format("a real-time timer was {:.0f} ms late, and leases count on them; give this machine cores "
                    "that its hypervisor does not share",
                    worst.count()));
  }
}

timex clock_discipline() {
  timex state{};
  os::must(adjtimex(&state), "cannot read the clock's state");
  return state;
}

// A time service speeds or slows the lease's clock too, by up to a tenth.
void check_clock_rate() {
  const timex state = clock_discipline();
  const double error = (state.tick - 10'000) * 1e-4 + state.freq / 65536e6;
  if (std::abs(error) > 0.01) {
    throw std::runtime_error(
        fmt::format("the clock is being slewed by {:.1f}%, which stretches leases; let the time service step "
                    "it (chrony: maxslewrate 1000)",
                    100 * error));
  }
}

void check_wall_clock() {
  if ((clock_discipline().status & STA_UNSYNC) != 0) {
    throw Warning(
        "it is not synchronised, so nodes may disagree on the times in logs and ipcs; run a time service "
        "such as chrony");
  }
}

}  // namespace

void examine_machine(Report& report) {
  for (const auto& [name, check] : warden::requirements()) report.check(name, check);
  report.check("processor", [] { transport::cipher_routines(); });
  report.check("page pins", pager::check_page_refs);
  report.check("huge pages", check_huge_pages);
  report.check("ptrace", check_ptrace);
  report.check("setuid", check_setuid);
  report.check("login shells", check_login_shells);
  report.check("descriptors", check_descriptors);
  report.check("timers", [] { std::async(std::launch::async, check_timers).get(); });
  report.check("clock rate", check_clock_rate);
  report.check("wall clock", check_wall_clock);
}

}  // namespace keyspan::doctor
