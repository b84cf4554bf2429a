// Pid 1 of the programs' namespace. It reaps orphans, keeps new pids inside the node's range, and has every
// exit come to the gate.

#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <charconv>

#include "os/pidfd.h"
#include "warden/exit_gate.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

// The kernel has no lowest pid for a namespace, only a cursor, and no event when it moves. So this looks at
// it again before the pids that are left could run out at this rate, and sooner while they are being taken.
constexpr Duration kFastestPid = 4us;
constexpr Duration kShortestNap = 500us;
constexpr Duration kLongestNap = 16ms;  // a longer one would keep more of a large range in reserve
constexpr uint32_t kBusyPids = 32;      // taken during one nap
constexpr uint32_t kLooksPerCount = 256;

class PidCursor {
 public:
  explicit PidCursor(const Control& control) : file_(control.pid_cursor), pids_(control.pids) {}

  bool rewind() {
    seen_ = pids_.first - 1;
    const bool done = write_number(file_, seen_);
    count_reserve();
    return done;
  }

  // It leaves a gap too, for the processes that began later, which a snapshot may not name.
  void pass(uint32_t pid) {
    if (has_gone_round_ || std::exchange(passed_, pid) == pid) return;
    if (const uint32_t beyond = pid + pids_.count / 32; get() < beyond) write_number(file_, beyond);
  }

  uint32_t seen() const { return seen_; }

  // Whether a look since the last call has found it beyond the range.
  bool take_overrun() { return std::exchange(has_overrun_, false); }

  // Rewinds the cursor once it has reached the reserve. Returns when to look again.
  Duration tend() {
    const uint32_t last_pid = get();
    const uint32_t taken = last_pid - std::exchange(seen_, last_pid);
    if (taken >= kBusyPids) nap_ /= 4;
    if (last_pid + 1 - pids_.first > reserve_start_) {
      has_overrun_ |= !pids_.contains(last_pid);
      rewind();
      has_gone_round_ = true;
      return {};  // counting took the time of a nap
    }
    if (++looks_ % kLooksPerCount == 0 && reserve_ < pids_.count / 4) count_reserve();
    nap_ = std::clamp(taken >= kBusyPids ? nap_ : nap_ * 2, kShortestNap,
                      std::clamp(reserve_ * kFastestPid, kShortestNap, kLongestNap));
    return nap_;
  }

 private:
  // The reserve is the upper half of the free pids, and at least the spare ones. The others go round, so that
  // none comes back sooner than it must. The count can only rise until the cursor has reached the reserve.
  void count_reserve() {
    reserve_ = 0;
    reserve_start_ = pids_.count;
    uint32_t low = 0;  // below it are as many free pids as the reserve has
    while (reserve_start_ > (reserve_ < kSparePids ? 0 : low) && reserve_ * kFastestPid < kLongestNap) {
      if (!is_free(--reserve_start_)) continue;
      ++reserve_;
      while (low < reserve_start_ && !is_free(low)) ++low;
      ++low;
    }
  }

  bool is_free(uint32_t place) const {
    return sched_getscheduler(static_cast<pid_t>(pids_.first + place)) < 0;
  }

  uint32_t get() const {
    std::array<char, 16> text;
    const ssize_t size = pread(file_, text.data(), text.size(), 0);
    uint32_t last_pid = 0;
    std::from_chars(text.data(), text.data() + std::max<ssize_t>(size, 0), last_pid);
    return last_pid;
  }

  int file_;
  PidRange pids_;
  uint32_t seen_ = 0;
  uint32_t passed_ = 0;
  bool has_gone_round_ = false;
  bool has_overrun_ = false;
  uint32_t reserve_ = 0;
  uint32_t reserve_start_ = 0;  // its place in the range
  uint32_t looks_ = 0;
  Duration nap_ = kShortestNap;
};

bool has_programs(const Control& control) {
  return control.runs > 0 ||
         std::ranges::any_of(control.groups, [](const GroupSlot& group) { return group.freeze_file >= 0; });
}

pid_t send_an_exit() {
  const auto child = static_cast<pid_t>(syscall(SYS_fork));
  if (child == 0) _exit(0);
  return child;
}

// The /proc of the caller's pid namespace, mounted nowhere.
int open_own_proc() {
  const os::Fd context(fsopen("proc", FSOPEN_CLOEXEC));
  if (!context || fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return -1;
  return fsmount(context.get(), FSMOUNT_CLOEXEC, 0);
}

}  // namespace

void run_reaper(Control& control) {
  prctl(PR_SET_NAME, "keyspan-reaper");
  const sigset_t others = catch_wakers();

  PidCursor cursor(control);
  if (std::cmp_greater(control.pids.first + control.pids.count, own_pid_max()) || !cursor.rewind()) {
    errno = EINVAL;
    give_up(control,
            "the node's pids are above this machine's limit (set the sysctl kernel.pid_max to 4194304)");
  }
  control.node_proc = open_own_proc();
  if (control.node_proc < 0)
    give_up(control, "cannot mount the node's /proc (run as root, outside a container)");
  keep_only({control.gate_folder, control.pid_cursor, control.wake_agent});
  // Accounting starts paused, until an exit has had an answer about the free space. A killed one gets none.
  if (!send_exits_to_gate(control) || waitpid(send_an_exit(), nullptr, 0) < 0 || !cursor.rewind())
    give_up(control, "cannot turn on process accounting");
  control.ready = true;
  eventfd_write(control.wake_agent, 1);

  for (;;) {
    while (waitpid(-1, nullptr, WNOHANG | __WALL) > 0) continue;
    if (control.needs_exit.exchange(false)) send_an_exit();
    cursor.pass(control.restored_pid);
    const timespec nap{.tv_nsec = cursor.tend().count()};
    control.last_pid = cursor.seen();
    if (cursor.take_overrun() && !control.pids_overran.exchange(true)) eventfd_write(control.wake_agent, 1);
    ppoll(nullptr, 0, has_programs(control) ? &nap : nullptr, &others);
  }
}

}  // namespace keyspan::warden
