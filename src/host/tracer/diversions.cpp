#include "tracer/diversions.h"

#include <elf.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cstring>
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

constexpr std::string_view kHiddenVariables[] = {"LD_", "MALLOC_", "GLIBC_TUNABLES=", kStandInMark};

std::string text_at(const os::Fd& memory, uint64_t address) {
  constexpr size_t kPiece = 256;
  for (std::string text;;) {
    std::array<char, kPiece + 1> piece{};
    std::ignore = pread(memory.get(), piece.data(), kPiece, static_cast<off_t>(address + text.size()));
    text += piece.data();
    if (strlen(piece.data()) < kPiece) return text;
  }
}

// A call that a stopped process is to make with the instruction that it has just run. Its data goes below the
// stack pointer.
class Injection {
 public:
  Injection(pid_t process, const user_regs_struct& saved)
      : process_(process), call_(saved), top_(saved.rsp - kRedZone) {}

  const os::Fd& memory() const { return memory_; }

  uint64_t push(const std::string& text) { return push(text.c_str(), text.size() + 1); }

  uint64_t push(const void* data, size_t size) {
    top_ = (top_ - size) & ~uint64_t{7};
    fits_ &= std::cmp_equal(pwrite(memory_.get(), data, size, static_cast<off_t>(top_)), size);
    return top_;
  }

  // False if there was no room.
  bool set_up(long number, const std::array<uint64_t, 5>& arguments) {
    call_.r9 = warden::mark_of(call_.rip);
    call_.rip -= kCallSize;
    call_.orig_rax = -1;
    call_.rax = number;
    std::tie(call_.rdi, call_.rsi, call_.rdx, call_.r10, call_.r8) = std::tuple_cat(arguments);
    return fits_ && ptrace(PTRACE_SETREGS, process_, 0, &call_) == 0;
  }

 private:
  const pid_t process_;
  const os::Fd memory_ = os::open_proc(process_, "mem", O_RDWR);
  user_regs_struct call_;
  uint64_t top_;
  bool fits_ = true;
};

// As it was given to exec, unless that path now leads elsewhere.
fs::path executed_path(pid_t process) {
  std::string path =
      text_at(os::open_proc(process, "mem"), os::auxiliary_value(process, AT_EXECFN).value_or(0));
  std::error_code ended;
  if (!path.starts_with("/dev/fd/") && !path.starts_with("/proc/self/")) return path;
  return fs::read_symlink(fmt::format("/proc/{}/exe", process), ended);
}

uint64_t count_arguments(pid_t process) {
  uint64_t count = 0;
  peek(process, Stat(process).number(Stat::StackStart), &count, sizeof count);
  return count;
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
  return std::exchange(placed_[process].birth, birth) != birth;
}

void Diversions::keep_program(pid_t process, int descriptor) {
  const auto found = placed_.find(process);
  if (found == placed_.end()) return;
  found->second.program = copy_descriptor(process, descriptor);
  found->second.argument_count = count_arguments(process);
}

void Diversions::drop_program(pid_t process) {
  if (const auto found = placed_.find(process); found != placed_.end()) found->second.program = {};
}

// A script has one more argument, so that one is left alone.
bool Diversions::undo_replacement(const seccomp_notif& notice) {
  const pid_t process = notice.pid;
  const auto found = placed_.find(process);
  if (found == placed_.end() || !found->second.program) return false;
  const os::Fd& wanted = found->second.program;
  const os::Fd running = os::open_proc(process, "exe", O_PATH);
  const Stat stat(process);
  if (identity_of(getpid(), running.get()) == identity_of(getpid(), wanted.get()) ||
      stat.number(Stat::Birth) != found->second.birth ||
      count_arguments(process) != found->second.argument_count)
    return false;
  Diversion diversion{.arguments = stat.number(Stat::StackStart) + sizeof(long)};
  if (seize(notice, diversion, wanted) != nullptr) return false;
  open_[process] = std::move(diversion);
  return true;
}

bool Diversions::begin(const seccomp_notif& notice) {
  const pid_t process = notice.pid;
  if (undo_replacement(notice)) return true;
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
  if (const char* obstacle = seize(notice, diversion, stand_in())) {
    if (ioctl(listener_, SECCOMP_IOCTL_NOTIF_ID_VALID, &notice.id) != 0) return false;  // it has been killed
    os::tell(os::Fd(os::open_pidfd(process)).get(),
             fmt::format("{:?} {}{}", diversion.program, spread::kStays, obstacle), os::IfFull::Drop);
    return false;
  }
  open_[process] = std::move(diversion);
  return true;
}

const os::Fd& Diversions::stand_in() {
  if (std::error_code failure; !stand_in_) {
    const fs::path path =
        fs::read_symlink("/proc/self/exe", failure).replace_filename(spread::kSpreadProgram);
    stand_in_ = os::Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  return stand_in_;
}

int Diversions::give(const seccomp_notif& notice, const os::Fd& file) const {
  seccomp_notif_addfd gift{
      .id = notice.id, .srcfd = static_cast<uint32_t>(file.get()), .newfd_flags = O_CLOEXEC};
  return ioctl(listener_, SECCOMP_IOCTL_NOTIF_ADDFD, &gift);
}

// Returns what is in the way, or null.
const char* Diversions::seize(const seccomp_notif& notice, Diversion& diversion, const os::Fd& file) {
  const pid_t process = notice.pid;
  std::error_code failure;
  if (os::auxiliary_value(process, AT_SECURE) != 0) return "it gains privileges as it starts";
  if (!fs::equivalent("/", fmt::format("/proc/{}/root", process), failure)) return "it is in a container";
  if (warden::has_own_filter(process)) return "it has a seccomp filter of its own";
  diversion.file = give(notice, file);
  if (diversion.file < 0) return "keyspan-spread cannot be opened for it";
  if (ptrace(PTRACE_SEIZE, process, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL) != 0)
    return "it is under a debugger";
  ptrace(PTRACE_INTERRUPT, process, 0, 0);
  return nullptr;
}

// The process opens it itself, so the descriptor gives it no new right.
bool Diversions::set_up_open(pid_t process, Diversion& diversion) {
  if (ptrace(PTRACE_GETREGS, process, 0, &diversion.saved.emplace()) != 0) return false;
  Injection call(process, *diversion.saved);
  if (diversion.plan.empty()) {  // it needs only the exec
    diversion.stops = 2;
    const uint64_t count = count_arguments(process);
    return call.set_up(SYS_execveat,
                       {static_cast<uint64_t>(diversion.file), call.push(""), diversion.arguments,
                        diversion.arguments + (count + 1) * sizeof(long), AT_EMPTY_PATH});
  }
  return call.set_up(SYS_open, {call.push("/proc/self/exe"), O_PATH});
}

bool Diversions::set_up_exec(pid_t process, const Diversion& diversion) {
  user_regs_struct opened{};
  if (ptrace(PTRACE_GETREGS, process, 0, &opened) != 0 || static_cast<long>(opened.rax) < 0) return false;
  Injection call(process, *diversion.saved);
  const auto word_at = [&](uint64_t address) {
    uint64_t word = 0;
    std::ignore = pread(call.memory().get(), &word, sizeof word, static_cast<off_t>(address));
    return word;
  };
  std::vector<uint64_t> variables;
  for (const std::string& text : {diversion.plan, diversion.program, std::to_string(opened.rax)})
    variables.push_back(call.push(kStandInMark + text));
  variables.push_back(call.push(std::string("LD_PRELOAD=") + warden::kShimPath));
  const uint64_t count = word_at(diversion.arguments - sizeof(long));
  for (uint64_t at = diversion.arguments + (count + 1) * sizeof(long); variables.back() != 0;
       at += sizeof(long)) {
    const std::string text = text_at(call.memory(), variables.emplace_back(word_at(at)));
    if (std::ranges::any_of(kHiddenVariables,
                            [&](std::string_view start) { return text.starts_with(start); }))
      variables.back() = call.push(kStandInMark + text);
  }
  return call.set_up(SYS_execveat,
                     {static_cast<uint64_t>(diversion.file), call.push(""), diversion.arguments,
                      call.push(variables.data(), variables.size() * sizeof(long)), AT_EMPTY_PATH});
}

// Each call stops twice. An exec that comes to its second stop has failed.
bool Diversions::advance(pid_t process, Diversion& diversion) {
  return ++diversion.stops == 2 ? set_up_exec(process, diversion) : diversion.stops < 4;
}

// A stop for job control is passed over. It takes effect again as the process is let go.
bool Diversions::on_status(pid_t thread, int status) {
  const auto found = open_.find(thread);
  if (found == open_.end()) return false;
  Diversion& diversion = found->second;
  const int event = status >> 16;
  if (WIFSTOPPED(status) && event != PTRACE_EVENT_EXEC) {
    const bool is_at_call = WSTOPSIG(status) == (SIGTRAP | 0x80);
    const bool has_failed = event == PTRACE_EVENT_STOP ? !diversion.saved && !set_up_open(thread, diversion)
                                                       : is_at_call && !advance(thread, diversion);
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
