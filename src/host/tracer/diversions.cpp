#include "tracer/diversions.h"

#include <elf.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

#include "abi/entry_protocol.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "os/proc_stat.h"
#include "os/ptrace.h"
#include "spread/plan.h"
#include "tracer/guest.h"
#include "warden/transfer.h"

namespace keyspan::tracer {
namespace {

namespace fs = std::filesystem;
using Stat = os::ProcStat;

constexpr uint64_t kForkedWithoutExec = 0x40;  // the kernel's PF_FORKNOEXEC
constexpr uint64_t kRedZone = 128;
constexpr uint64_t kCallSize = 2;  // of the instruction
constexpr int kMostAncestors = 16;

// As it was given to exec, unless that path now leads elsewhere.
fs::path executed_path(pid_t process) {
  std::array<char, PATH_MAX + 1> text{};
  const auto address = static_cast<off_t>(os::auxiliary_value(process, AT_EXECFN).value_or(0));
  std::ignore = pread(os::open_proc(process, "mem").get(), text.data(), PATH_MAX, address);
  const std::string_view path = text.data();
  std::error_code ended;
  if (!path.starts_with("/dev/fd/") && !path.starts_with("/proc/self/")) return path;
  return fs::read_symlink(fmt::format("/proc/{}/exe", process), ended);
}

}  // namespace

// A process that was given an empty environment still belongs to its ancestors' job.
std::optional<std::string> Diversions::plan_of(pid_t process) {
  const std::string label = '\0' + std::string(spread::kPlanVariable) + '=';
  for (int left = kMostAncestors; left > 0 && process > 1; --left) {
    const std::string environment = '\0' + os::read_proc(process, "environ");
    if (const size_t at = environment.find(label); at != std::string::npos) {
      has_seen_plan_ = true;
      return environment.c_str() + at + label.size();
    }
    if (!has_seen_plan_) break;
    process = static_cast<pid_t>(Stat(process).number(Stat::Parent));
  }
  return std::nullopt;
}

// A process is placed once. So a worker that stays can be executed again.
bool Diversions::is_first_time(pid_t process, uint64_t birth) {
  if (own_guest() != nullptr && own_guest()->host_pid == process) return false;
  if (placed_.size() >= prune_at_) {
    std::erase_if(placed_, [](const auto& entry) { return kill(entry.first, 0) != 0; });
    prune_at_ = 2 * placed_.size() + 64;
  }
  return std::exchange(placed_[process], birth) != birth;
}

bool Diversions::begin(const seccomp_notif& notice) {
  const pid_t process = notice.pid;
  const std::optional<std::string> text = plan_of(process);
  const std::optional<spread::Plan> plan = text ? spread::Plan::parse(*text) : std::nullopt;
  if (!plan) return false;
  const fs::path program = executed_path(process);
  if (std::ranges::count(plan->programs, program.filename().string()) == 0) return false;
  const Stat stat(process);
  if (stat.number(Stat::Threads) != 1 || (stat.number(Stat::Flags) & kForkedWithoutExec) != 0 ||
      !is_first_time(process, stat.number(Stat::Birth)))
    return false;
  Diversion diversion{
      .arguments = stat.number(Stat::StackStart) + sizeof(long), .plan = *text, .program = program};
  if (const char* obstacle = seize(notice, diversion)) {
    if (ioctl(listener_, SECCOMP_IOCTL_NOTIF_ID_VALID, &notice.id) != 0) return false;  // it has been killed
    os::tell(os::Fd(os::open_pidfd(process)).get(),
             fmt::format("{:?} {}{}", diversion.program, spread::kStays, obstacle), os::IfFull::Drop);
    return false;
  }
  open_[process] = std::move(diversion);
  return true;
}

// Returns what is in the way, or null.
const char* Diversions::seize(const seccomp_notif& notice, Diversion& diversion) {
  const pid_t process = notice.pid;
  std::error_code failure;
  if (os::auxiliary_value(process, AT_SECURE) != 0) return "it gains privileges as it starts";
  if (!fs::equivalent("/", fmt::format("/proc/{}/root", process), failure)) return "it is in a container";
  if (warden::has_own_filter(process)) return "it has a seccomp filter of its own";
  if (!stand_in_) {
    const fs::path path =
        fs::read_symlink("/proc/self/exe", failure).replace_filename(spread::kSpreadProgram);
    stand_in_ = os::Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  seccomp_notif_addfd gift{
      .id = notice.id, .srcfd = static_cast<uint32_t>(stand_in_.get()), .newfd_flags = O_CLOEXEC};
  diversion.stand_in = ioctl(listener_, SECCOMP_IOCTL_NOTIF_ADDFD, &gift);
  if (diversion.stand_in < 0) return "keyspan-spread cannot be opened for it";
  if (ptrace(PTRACE_SEIZE, process, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL) != 0)
    return "it is under a debugger";
  ptrace(PTRACE_INTERRUPT, process, 0, 0);
  return nullptr;
}

// The new environment goes below the stack pointer. False if there is no room.
bool Diversions::set_up_exec(pid_t process, Diversion& diversion) {
  const os::Fd memory = os::open_proc(process, "mem", O_RDWR);
  const auto word_at = [&](uint64_t address) {
    uint64_t word = 0;
    std::ignore = pread(memory.get(), &word, sizeof word, static_cast<off_t>(address));
    return word;
  };
  user_regs_struct saved{};
  bool fits = ptrace(PTRACE_GETREGS, process, 0, &saved) == 0;
  uint64_t top = saved.rsp - kRedZone;
  const auto push = [&](const void* data, size_t size) {
    top = (top - size) & ~uint64_t{7};
    fits &= std::cmp_equal(pwrite(memory.get(), data, size, static_cast<off_t>(top)), size);
    return top;
  };
  std::vector<uint64_t> variables;
  for (const std::string& text : {kStandInMark + diversion.plan, kStandInMark + diversion.program})
    variables.push_back(push(text.c_str(), text.size() + 1));
  const uint64_t count = word_at(diversion.arguments - sizeof(long));
  for (uint64_t at = diversion.arguments + (count + 1) * sizeof(long); variables.back() != 0;
       at += sizeof(long))
    variables.push_back(word_at(at));

  user_regs_struct call = saved;
  call.rip -= kCallSize;
  call.orig_rax = -1;
  call.rax = SYS_execveat;
  call.rdi = diversion.stand_in;
  call.rsi = push("", 1);
  call.rdx = diversion.arguments;
  call.r10 = push(variables.data(), variables.size() * sizeof(long));
  call.r8 = AT_EMPTY_PATH;
  call.r9 = warden::mark_of(saved.rip);
  if (!fits || ptrace(PTRACE_SETREGS, process, 0, &call) != 0) return false;
  diversion.saved = saved;
  return true;
}

// A stop for job control is passed over. It takes effect again as the process is let go.
bool Diversions::on_status(pid_t thread, int status) {
  const auto found = open_.find(thread);
  if (found == open_.end()) return false;
  Diversion& diversion = found->second;
  const int event = status >> 16;
  if (WIFSTOPPED(status) && event != PTRACE_EVENT_EXEC) {
    const bool is_at_call = WSTOPSIG(status) == (SIGTRAP | 0x80);
    const bool has_failed = event == PTRACE_EVENT_STOP ? !diversion.saved && !set_up_exec(thread, diversion)
                                                       : is_at_call && ++diversion.stops == 2;
    if (!has_failed) {
      ptrace(PTRACE_SYSCALL, thread, 0, event != 0 || is_at_call ? 0 : WSTOPSIG(status));
      return true;
    }
    // It sets its thread pointer again, and then starts as any other program does.
    user_regs_struct again{};
    ptrace(PTRACE_GETREGS, thread, 0, &again);
    again = diversion.saved.value_or(again);
    again.rip -= kCallSize;
    again.rax = SYS_arch_prctl;
    if (ptrace(PTRACE_SETREGS, thread, 0, &again) != 0) return true;  // it has been killed
    os::tell(os::Fd(os::open_pidfd(thread)).get(),
             fmt::format("{:?} {}it cannot run keyspan-spread", diversion.program, spread::kStays),
             os::IfFull::Drop);
  }
  ptrace(PTRACE_DETACH, thread, 0, 0);
  open_.erase(found);
  return true;
}

}  // namespace keyspan::tracer
