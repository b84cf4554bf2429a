#include "programs/proc.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <elf.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "os/proc.h"
#include "programs/stamp.h"

namespace keyspan::programs::proc {
namespace {

constexpr uint64_t kExitingFlag = 4;  // the kernel's PF_EXITING

template <class Number>
std::vector<Number> numbers(absl::string_view text) {
  std::vector<Number> found;
  for (absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" \t\n"), absl::SkipEmpty())) {
    if (Number number = 0; absl::SimpleAtoi(word, &number)) found.push_back(number);
  }
  return found;
}

// Of a status file.
absl::string_view field_of(absl::string_view text, absl::string_view label) {
  const size_t start = text.find(label);
  if (start == absl::string_view::npos) return {};
  const absl::string_view rest = text.substr(start + label.size());
  return rest.substr(0, rest.find('\n'));
}

struct Stat {
  char state = 'X';
  uint64_t flags = kExitingFlag;
};

std::optional<Stat> read_stat(const os::Fd& file) {
  std::array<char, 1024> buffer;
  const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) return std::nullopt;
  absl::string_view text(buffer.data(), size);
  text.remove_prefix(text.rfind(')') + 2);  // the name before it is the program's to choose
  Stat stat{.state = text[0]};
  int field = 3;  // as proc(5) numbers them
  for (absl::string_view word : absl::StrSplit(text, ' ')) {
    if (field++ == 9 && absl::SimpleAtoi(word, &stat.flags)) break;
  }
  return stat;
}

bool is_exiting(pid_t pid, pid_t tid) {
  const os::Fd file = os::open_proc(pid, fmt::format("task/{}/stat", tid));
  if (!file) return errno == ENOENT || errno == ESRCH;
  return (read_stat(file).value_or(Stat{}).flags & kExitingFlag) != 0;
}

}  // namespace

std::optional<Status> status(pid_t tid) {
  const std::string text = os::read_proc(tid, fmt::format("task/{}/status", tid));
  const auto field = [&](const char* label) { return field_of(text, label); };
  const auto pids = numbers<pid_t>(field("\nNStgid:"));
  const auto tids = numbers<pid_t>(field("\nNSpid:"));
  const auto uids = numbers<uint32_t>(field("\nUid:"));
  const auto gids = numbers<uint32_t>(field("\nGid:"));
  const auto groups = numbers<pid_t>(field("\nNSpgid:"));
  if (pids.empty() || groups.empty() || tids.empty() || uids.size() < 4 || gids.size() < 4)
    return std::nullopt;
  Status status{.host_pid = pids.front(),
                .pid = pids.back(),
                .tid = tids.back(),
                .group = groups.back(),
                .real_uid = uids[0],
                .effective_uid = uids[1],
                .effective_gid = gids[1],
                .fs_uid = uids[3],
                .fs_gid = gids[3],
                .groups = numbers<uint32_t>(field("\nGroups:")),
                .stopped = !field("\nState:\tT").empty() || !field("\nState:\tt").empty()};
  if (!absl::SimpleAtoi(field("\nPPid:"), &status.host_parent) ||
      !absl::SimpleAtoi(field("\nThreads:"), &status.threads) ||
      !absl::SimpleHexAtoi(field("\nShdPnd:"), &status.pending_signals) ||
      !absl::SimpleHexAtoi(field("\nCapEff:"), &status.capabilities)) {
    return std::nullopt;
  }
  return status;
}

DueSignals due_signals(pid_t tid) {
  const std::string text = os::read_proc(tid, fmt::format("task/{}/status", tid));
  const auto signals = [&](const char* label) {
    uint64_t set = 0;
    return absl::SimpleHexAtoi(field_of(text, label), &set) ? set : 0;
  };
  constexpr auto bit = [](int signal) { return uint64_t{1} << (signal - 1); };
  constexpr uint64_t kIgnored = bit(SIGCHLD) | bit(SIGCONT) | bit(SIGURG) | bit(SIGWINCH);
  constexpr uint64_t kStops = bit(SIGSTOP) | bit(SIGTSTP) | bit(SIGTTIN) | bit(SIGTTOU);
  const uint64_t due = (signals("\nSigPnd:") | signals("\nShdPnd:")) & ~signals("\nSigBlk:");
  const uint64_t handled = due & signals("\nSigCgt:");
  const uint64_t by_default = due & ~(handled | signals("\nSigIgn:") | kIgnored);
  // The kernel spares a pid namespace's first process.
  const bool is_spared = absl::EndsWith(field_of(text, "\nNStgid:"), "\t1");
  pid_t tracer = 0;
  std::ignore = absl::SimpleAtoi(field_of(text, "\nTracerPid:"), &tracer);
  return {.fatal = is_spared ? 0 : by_default & ~kStops,
          .handled = handled,
          .stopping = by_default & kStops,
          .tracer = tracer,
          .catchable = signals("\nSigCgt:") & ~signals("\nSigBlk:"),
          .caught = signals("\nSigCgt:")};
}

pid_t living_thread(pid_t pid) {
  if (!is_exiting(pid, pid)) return pid;
  const std::vector<pid_t> all = os::threads_of(pid);
  const auto found = std::ranges::find_if(all, [&](pid_t tid) { return !is_exiting(pid, tid); });
  return found == all.end() ? pid : *found;
}

std::vector<pid_t> children(pid_t pid, pid_t tid) {
  return numbers<pid_t>(os::read_proc(pid, fmt::format("task/{}/children", tid)));
}

ino_t namespace_of(int descriptor) {
  struct stat facts{};
  os::must(fstat(descriptor, &facts), "examine a namespace");
  return facts.st_ino;
}

ino_t namespace_of(pid_t tid, const char* kind) {
  struct stat facts{};
  return stat(fmt::format("/proc/{}/ns/{}", tid, kind).c_str(), &facts) == 0 ? facts.st_ino : 0;
}

bool can_drop_rights(pid_t tid) {
  const std::string text = os::read_proc(tid, fmt::format("task/{}/status", tid));
  const auto uids = numbers<uint32_t>(field_of(text, "\nUid:"));
  const auto gids = numbers<uint32_t>(field_of(text, "\nGid:"));
  const auto differ = [](const auto& ids) {
    return ids.empty() || std::ranges::min(ids) != std::ranges::max(ids);
  };
  uint64_t permitted = 0;
  return differ(uids) || differ(gids) || uids.front() == 0 ||
         !absl::SimpleHexAtoi(field_of(text, "\nCapPrm:"), &permitted) || permitted != 0;
}

bool gained_privileges(pid_t tid) { return os::auxiliary_value(tid, AT_SECURE).value_or(1) != 0; }

bool may_lock_memory(pid_t pid) {
  const std::string limits = os::read_proc(pid, "limits");
  const absl::string_view label = "Max locked memory";
  const size_t soft = limits.find_first_not_of(' ', limits.find(label.data()) + label.size());
  return soft < limits.size() && limits[soft] != '0';
}

bool share_undo_list(pid_t one, pid_t other) {
  return syscall(SYS_kcmp, one, other, KCMP_SYSVSEM, 0, 0) == 0;
}

bool has_own_undo_list(pid_t pid, pid_t tid) {
  return tid != pid && syscall(SYS_kcmp, pid, tid, KCMP_SYSVSEM, 0, 0) > 0 && !is_exiting(pid, pid);
}

bool has_ended(pid_t pid) {
  if (!is_exiting(pid, pid)) return false;
  const std::vector<pid_t> exiting = os::threads_of(pid);
  if (!std::ranges::all_of(exiting, [&](pid_t tid) { return is_exiting(pid, tid); })) return false;
  // Meanwhile one of them may have started another, or taken the first thread's place by exec.
  const auto listed = [&](pid_t tid) { return std::ranges::find(exiting, tid) != exiting.end(); };
  return std::ranges::all_of(os::threads_of(pid), listed) && is_exiting(pid, pid);
}

// A listing can skip a thread while another ends, so it counts only if the next is the same.
bool has_memory(pid_t pid, std::span<const pid_t> except) {
  const auto has = [&](pid_t tid) {
    return std::ranges::find(except, tid) == except.end() &&
           atol(os::read_proc(pid, fmt::format("task/{}/statm", tid)).c_str()) != 0;
  };
  const std::vector<pid_t> threads = os::threads_of(pid);
  return std::ranges::any_of(threads, has) || (threads.size() > 1 && os::threads_of(pid) != threads);
}

Departure departure_of(pid_t pid, pid_t tid) {
  if (!is_exiting(pid, tid)) {
    const std::string call = os::read_proc(pid, fmt::format("task/{}/syscall", tid));
    if (call.starts_with("running")) return Departure::Unclear;
    const int number = atoi(call.c_str());
    return number == SYS_execve || number == SYS_execveat ? Departure::Exec : Departure::None;
  }
  return is_process_ending(tid) ? Departure::Exit : Departure::None;
}

bool sleeps_by_itself(int node_proc, int32_t tid) {
  const auto open_own = [&](const char* name) {
    return os::Fd(
        openat(node_proc, fmt::format("{0}/task/{0}/{1}", tid, name).c_str(), O_RDONLY | O_CLOEXEC));
  };
  const os::Fd wchan = open_own("wchan");
  const auto waits_in = [&] {
    std::array<char, 128> name{};
    std::ignore = pread(wchan.get(), name.data(), name.size() - 1, 0);
    return std::string(name.data());
  };
  const std::string function = waits_in();
  if (function == "0" || absl::StrContains(function, "seccomp") || absl::StrContains(function, "userfault"))
    return false;
  return read_stat(open_own("stat")).value_or(Stat{}).state == 'S' && waits_in() == function;
}

AddressSpace::AddressSpace(pid_t tid) : map_(os::open_proc(tid, "pagemap")) {}

bool AddressSpace::gone() const {
  // While the memory exists, reading part of an entry is an error, found before any lock is taken.
  char byte = 0;
  return pread(map_.get(), &byte, 1, 0) == 0;
}

}  // namespace keyspan::programs::proc
