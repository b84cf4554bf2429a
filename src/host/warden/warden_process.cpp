// The warden keeps one rule: at any moment either the programs are frozen, or the fence is set for the
// lease's end. It may be stopped or killed between any two lines, or wait in the kernel for any time.
//
// The fence is a kernel timer that has init kill the programs, with no help from the warden. A second timer
// kills the warden then, whose death wakes an init that was stopped.

#include <linux/sched.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <algorithm>

#include "os/event_loop.h"
#include "os/pidfd.h"
#include "warden/lines.h"
#include "warden/moves.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

// A thaw that waits for hide_freeze() looks this often.
constexpr auto kHiderPoll = 1ms;

// An init that has not killed the programs by then is killed itself, which kills them too.
constexpr auto kKillingPatience = 1000ms;

// After so many leases, a stopped agent that keeps a killed program from ending is made to go on.
constexpr int kLeasesToContinue = 10;

timespec to_timespec(Duration span) { return {.tv_sec = span / 1s, .tv_nsec = (span % 1s).count()}; }

// The clone holds a copy-on-write image of the agent's heap, which could come to double its cost.
void drop_agent_memory() {
  if (KEYSPAN_SANITIZED) return;  // a sanitizer keeps its own state in such mappings
  constexpr size_t kLarge = 1 << 20;
  const void* stack = __builtin_frame_address(0);
  const void* thread_block = &errno;
  for_each_mapping([&](std::span<std::byte> mapping, std::string_view line) {
    const auto holds = [&](const void* address) {
      return mapping.data() <= address && address < mapping.data() + mapping.size();
    };
    const bool anonymous = line.find(" rw-p 00000000 00:00 0 ") != std::string_view::npos;
    if (anonymous && mapping.size() >= kLarge && !holds(stack) && !holds(thread_block))
      madvise(mapping.data(), mapping.size(), MADV_DONTNEED);
  });
}

void reap(int pidfd, int options) {
  siginfo_t ignored;
  waitid(P_PIDFD, pidfd, &ignored, WEXITED | __WALL | options);
}

// So that no program can keep the warden or init from running, short of taking every core at top priority.
bool outrank_programs() {
  cpu_set_t all;
  memset(&all, 0xff, sizeof all);
  const sched_param priority{.sched_priority = sched_get_priority_max(SCHED_FIFO)};
  return sched_setaffinity(0, sizeof all, &all) == 0 && sched_setscheduler(0, SCHED_FIFO, &priority) == 0;
}

class LeaseKeeper {
 public:
  explicit LeaseKeeper(Control& control) : control_(control) {
    sigevent event{};
    event.sigev_notify = SIGEV_SIGNAL;
    event.sigev_signo = SIGKILL;
    if (timer_create(CLOCK_BOOTTIME, &event, &own_end_) != 0)
      give_up(control, "cannot make the fence's timer");
  }

  // Freezes or thaws as the lease demands. Returns how long that will stay right.
  Duration enforce() {
    const Time lease_end = control_.lease_end;
    const Duration left = lease_end - control_.freeze_ahead - clock_.now();
    if (left <= 0ns) {
      if (!control_.frozen) freeze();
      if (-left > kLeasesToContinue * control_.lease && has_dying_programs(control_))
        os::send_signal(control_.agent, SIGCONT);
      return control_.lease;
    }
    if (is_hiding()) return kHiderPoll;
    set_fence(lease_end);
    if (control_.frozen) thaw();
    return lease_end - control_.freeze_ahead - clock_.now();
  }

  // For frozen programs. The fence is off afterwards.
  void end_strays() {
    std::optional<uint32_t> strays = kill_strays(control_, &control_.strays_killed);
    if (strays != 0 && control_.fence_at.load() == kNever) set_fence(clock_.now() + control_.freeze_ahead);
    for (; strays != 0; strays = kill_strays(control_)) usleep(1000);  // bounded by the fence
    set_fence(kNever);
    eventfd_write(control_.wake_agent, 1);
  }

 private:
  void set_fence(Time when) {
    itimerspec setting{};
    if (when != kNever) setting.it_value = to_timespec(when.time_since_epoch());
    if (timerfd_settime(control_.fence, TFD_TIMER_ABSTIME, &setting, nullptr) != 0) _exit(1);
    if (timer_settime(own_end_, TIMER_ABSTIME, &setting, nullptr) != 0) _exit(1);
    control_.fence_at = when;
  }

  // Once the write returns, no thread in the cgroup goes on in user mode. Threads may take any time to report
  // "frozen", so that is not waited for.
  void set_groups(char state) const {
    for (const GroupSlot& group : control_.groups) {
      const int file = group.freeze_file;
      // A cgroup that was removed gives ENODEV, and one that is removed during the write gives ENOENT.
      if (file >= 0 && pwrite(file, &state, 1, 0) != 1 && errno != ENODEV && errno != ENOENT) _exit(1);
    }
  }

  void freeze() {
    control_.frozen = true;
    set_groups('1');
    end_strays();

    hider_ = syscall(SYS_clone, CLONE_FILES, 0, 0, 0, 0);
    if (hider_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      hide_freeze(control_);
      _exit(0);
    }
  }

  bool is_hiding() {
    if (hider_ > 0 && waitpid(hider_, nullptr, WNOHANG | __WALL) != 0) hider_ = -1;
    return hider_ > 0;
  }

  void thaw() {
    set_groups('0');
    ++control_.thaws;
    control_.frozen = false;
    eventfd_write(control_.wake_agent, 1);
  }

  Control& control_;
  os::SystemClock clock_;
  timer_t own_end_{};
  pid_t hider_ = -1;
};

}  // namespace

void run_warden(Control& control) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  prctl(PR_SET_NAME, "keyspan-warden");
  drop_agent_memory();
  stay_in_memory(control);

  if (!outrank_programs()) {
    give_up(control, "the warden needs real-time priority (grant CAP_SYS_NICE and a real-time CPU budget)");
  }
  const Moves moves(control.moves);
  if (!moves.is_open()) give_up(control, "cannot watch moves between cgroups");
  LeaseKeeper keeper(control);
  keeper.enforce();

  if (start_namespace(control, control.init) == 0) run_init(control);

  std::array<pollfd, 4> events{{{control.wake_warden, POLLIN},
                                {control.agent, POLLIN},
                                {control.init, POLLIN},
                                {control.moves, POLLIN}}};
  while (events[1].revents == 0 && events[2].revents == 0) {
    eventfd_t ignored = 0;
    eventfd_read(control.wake_warden, &ignored);
    if (moves.take() && control.frozen) keeper.end_strays();
    // A suspended machine does not count this sleep, but does count the fence.
    const timespec nap = to_timespec(std::max(keeper.enforce(), 0ns));
    ppoll(events.data(), events.size(), &nap, nullptr);
  }

  // Stay to hold the descriptors, should init and the anchor be killed.
  os::send_signal(control.init, kWakeInit);
  for (auto waited = 0ms; !control.killed && waited < kKillingPatience; ++waited) {
    if (os::has_ended(control.init, 1ms)) break;
  }
  if (!control.killed) os::send_signal(control.init, SIGKILL);
  reap(control.init, WNOHANG);
  _exit(0);
}

}  // namespace keyspan::warden
