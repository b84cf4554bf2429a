#include "warden/warden.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <random>

#include "base/check.h"
#include "os/pidfd.h"
#include "sysv/snapshots/named_pids.h"
#include "warden/cgroups.h"
#include "warden/entry_server.h"
#include "warden/exit_gate.h"
#include "warden/ipc_namespace.h"
#include "warden/lines.h"
#include "warden/moves.h"
#include "warden/process_record.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

namespace fs = std::filesystem;

// How long init gets to end by itself before the cgroups are asked whether the programs are gone.
constexpr time_t kKillingSeconds = 1;
constexpr int kLastCheck = 3;
constexpr auto kOldInitPatience = 100ms;

struct Unmap {
  void operator()(Control* control) const { munmap(control, sizeof(Control)); }
};

std::unique_ptr<Control, Unmap> map_control() {
  void* memory = mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return std::unique_ptr<Control, Unmap>(new (memory) Control);
}

os::Fd open_file(const std::string& path, int flags) {
  return os::Fd(os::must(open(path.c_str(), flags | O_CLOEXEC), "cannot open " + path));
}

os::Fd make_event() {
  return os::Fd(os::must(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd"));
}

os::Fd make_timer(clockid_t clock) {
  return os::Fd(os::must(timerfd_create(clock, TFD_CLOEXEC | TFD_NONBLOCK), "cannot make a timer"));
}

void drain(const os::Fd& event) {
  eventfd_t ignored = 0;
  eventfd_read(event.get(), &ignored);
}

// Outside the agent's service, so that killing or freezing that does not reach init or the anchor. All the
// machine's nodes share it.
os::Fd open_guards_group() {
  const fs::path path = cgroup_root() / "keyspan-guards";
  fs::create_directory(path);
  return open_file(path, O_RDONLY | O_DIRECTORY);
}

pid_t pid_of(int pidfd) {
  return static_cast<pid_t>(proc_field("/proc/self/fdinfo/", pidfd, "", "Pid:", 10));
}

// The init of a dead agent waits for that incarnation's expulsion, which a new one proves.
fs::path end_old_init(const fs::path& run_dir) {
  if (const LiveProcess init = find_process(run_dir / kInitRecord); init && !remove_old_groups(run_dir)) {
    os::send_signal(init.pidfd.get(), SIGKILL);
    os::has_ended(init.pidfd.get(), kOldInitPatience);
  }
  return run_dir;
}

// The processes of processes.h, with the descriptors that they use.
class Guards {
 public:
  Guards(os::EventLoop& loop, Control& control, ExitGate::Handler hold_exit)
      : exit_gate(std::in_place, loop, control, std::move(hold_exit)), control_(control) {
    control.agent = agent_.get();
    control.wake_warden = wake_warden.get();
    control.wake_agent = wake_agent.get();
    control.fence = fence_.get();
    control.pid_cursor = pid_cursor_.get();
    control.moves = MoveWatch::load().ring();
    control.stray_search = StraySearch::load();
    control.guards_group = group_.get();
    warden_pid = os::must(clone_sharing_descriptors(0, control.warden), "cannot start the warden");
    if (warden_pid == 0) run_warden(control);
    warden = os::Fd(control.warden);
  }

  ~Guards() {
    os::send_signal(control_.init, SIGKILL);
    os::send_signal(warden.get(), SIGKILL);
    exit_gate.reset();
    siginfo_t ignored;
    if (control_.init >= 0 && !programs_gone) os::has_ended(control_.init, kKillingSeconds * 1000ms);
    waitid(P_PIDFD, warden.get(), &ignored, WEXITED | __WALL);
    for (const int descriptor : {control_.init, control_.reaper, control_.node_proc})
      const os::Fd closed(descriptor);
  }

  void wait_until_ready() {
    while (!control_.ready) {
      exit_gate->serve_until(wake_agent.get(), warden.get());
      drain(wake_agent);
      if (!os::has_ended(warden.get())) continue;
      if (control_.failed_step == nullptr) throw std::runtime_error("the warden was killed as it started");
      throw std::system_error(control_.failed_errno, std::generic_category(), control_.failed_step);
    }
    eventfd_write(wake_agent.get(), 1);  // a freeze may have been among what was drained
  }

  std::optional<ExitGate> exit_gate;
  os::Fd wake_warden = make_event();
  os::Fd wake_agent = make_event();
  os::Fd warden;  // a pidfd
  pid_t warden_pid = 0;
  bool programs_gone = false;

 private:
  Control& control_;
  os::Fd agent_{os::must(os::open_pidfd(getpid()), "cannot open a pidfd")};
  os::Fd fence_ = make_timer(CLOCK_BOOTTIME);
  os::Fd pid_cursor_ = open_file("/proc/sys/kernel/ns_last_pid", O_RDWR);
  os::Fd group_ = open_guards_group();
};

}  // namespace

void load_bpf_programs() {
  MoveWatch::load();
  StraySearch::load();
  GateLine::load();
}

class Warden::Impl {
 public:
  Impl(os::EventLoop& loop, const fs::path& run_dir, PidRange pids, const Settings& settings, Time lease_end,
       Hooks hooks)
      : loop_(loop),
        hooks_(std::move(hooks)),
        lease_(settings.lease),
        groups_(loop, *control_, end_old_init(run_dir)) {
    KS_CHECK(pids.first > 1 && pids.count > 0);
    control_->pids = pids;
    control_->lease = settings.lease;
    control_->freeze_ahead = settings.lease / 10;
    control_->lease_end = lease_end;
    std::random_device random;
    fmt::format_to(control_->group_name.data(), "keyspan-{:08x}{:08x}", random(), random());

    enter_empty_ipc_namespace();
    publish_limits(limits_folder(run_dir), settings.limits);
    guards_.emplace(loop, *control_, std::bind_front(&Impl::on_exit, this));
    guards_->wait_until_ready();
    first_processes_ = {pid_of(control_->init), pid_of(control_->reaper)};
    record_process(run_dir / kWardenRecord, guards_->warden_pid);
    record_process(run_dir / kInitRecord, first_processes_[0]);
    pid_namespace_ = open_file(fmt::format("/proc/{}/ns/pid", first_processes_.back()), O_RDONLY);
    ipc_namespace_ = open_file("/proc/thread-self/ns/ipc", O_RDONLY);

    entry_.emplace(loop, run_dir, *control_, groups_, space_tags_, hooks_.find_space, hooks_.await_limits,
                   hooks_.runs_guest, hooks_.list_unstarted,
                   [this](KeySpaceId space, std::function<void()> done) {
                     // A program that died with init must hear why, not that all is well.
                     if (control_->ending || has_lost_a_namespace()) on_guard_lost();
                     if (!why_killed_) hooks_.settle(space, std::move(done));
                   });
    freeze_watch_ = loop.watch(control_->wake_agent, EPOLLIN, [this](uint32_t) { on_freeze_or_thaw(); });
    warden_watch_ = loop.watch(guards_->warden.get(), EPOLLIN, [this](uint32_t) { on_guard_lost(); });
    fence_watch_ = loop.watch(control_->fence, EPOLLIN, [this](uint32_t) { on_guard_lost(); });
    init_watch_ = loop.watch(control_->init, EPOLLIN, [this](uint32_t) {
      on_guard_lost();
      report_gone();
    });
  }

 private:
  friend class Warden;

  // The first process of one loses its memory before it kills the others, but ends only after them.
  bool has_lost_a_namespace() const {
    return std::ranges::any_of(first_processes_, [](pid_t pid) {
      return access(ShortPath("/proc/", pid, "/exe").c_str(), F_OK) != 0;
    });
  }

  void on_exit(pid_t pid, std::function<void()> let_go) {
    if (!entry_) return let_go();
    if (pid != 1 && hooks_.hold_exit) return hooks_.hold_exit(pid, std::move(let_go));
    if (pid == 1) on_guard_lost();
    let_go();
  }

  void kill_programs(const std::string& why) {
    if (why_killed_) return;
    why_killed_ = why;
    control_->ending = true;
    os::send_signal(control_->init, kWakeInit);
    entry_->close(why);
    warden_watch_ = {};
    fence_watch_ = {};

    // Init ends only when every program has been reaped, which a stopped `keyspan run` does not do.
    const itimerspec each_period{.it_interval = {kKillingSeconds, 0}, .it_value = {kKillingSeconds, 0}};
    timerfd_settime(killing_timer_.get(), 0, &each_period, nullptr);
    killing_watch_ = loop_.watch(killing_timer_.get(), EPOLLIN, [this](uint32_t) {
      drain(killing_timer_);
      check_killing();
    });
  }

  // A thread that waits for a hung disk outlives its SIGKILL, but runs none of its program's code again.
  void check_killing() {
    if (control_->killed && hooks_.ends_must_wait && hooks_.ends_must_wait()) return;
    os::send_signal(control_->init, SIGKILL);
    if (groups_.any_populated()) {
      if (!groups_.kill_all() || ++killing_checks_ < kLastCheck) return;
      spdlog::warn("some killed programs are stuck in the kernel, and the node goes on without their end");
    }
    report_gone();
  }

  void on_guard_lost() {
    if (why_killed_) return;
    const bool fenced = control_->fence_at.load() <= loop_.clock().now();
    const char* why = fenced ? "the node's lease ended before its warden could freeze the programs"
                             : "the node's warden or init process died";
    spdlog::error("programs killed: {}", why);
    kill_programs(why);
  }

  // The fence is off while the programs are frozen, so a warden that is stopped then would leave them so.
  // One that is still dealing with their threads needs time in proportion.
  void await_thaw() {
    const Time now = loop_.clock().now();
    const bool overdue = control_->frozen && now < control_->lease_end.load() - control_->freeze_ahead;
    if (const uint32_t steps = control_->hiding_steps; steps != std::exchange(hiding_steps_, steps))
      thaw_by_ = kNever;
    thaw_by_ = overdue ? std::min(thaw_by_, now + lease_) : kNever;
    if (now < thaw_by_ || why_killed_) return;
    const char* why = "the node's warden did not thaw the programs";
    spdlog::error("programs killed: {}", why);
    kill_programs(why);
  }

  void report_gone() {
    init_watch_ = {};
    killing_watch_ = {};
    freeze_watch_ = {};
    guards_->programs_gone = true;
    entry_->dismiss(*why_killed_);
    hooks_.on_programs_gone(*why_killed_);
  }

  void on_freeze_or_thaw() {
    drain(guards_->wake_agent);
    groups_.close_retired();
    entry_->welcome_waiting();
    const uint32_t all_strays = control_->strays_killed;
    if (const uint32_t strays = all_strays - std::exchange(reported_strays_, all_strays); strays > 0) {
      spdlog::error("{} processes killed: they had left the node's cgroups, so they could not be frozen",
                    strays);
    }
    const bool frozen = control_->frozen;
    if (const uint32_t thaws = control_->thaws; thaws != std::exchange(reported_thaws_, thaws)) report(true);
    report(frozen);
  }

  void report(bool frozen) {
    if (frozen == std::exchange(reported_frozen_, frozen)) return;
    if (frozen) {
      spdlog::warn("programs frozen: the council did not renew the node's lease in time");
    } else {
      spdlog::info("programs thawed: the lease was renewed");
    }
    if (hooks_.on_freeze) hooks_.on_freeze(frozen);
  }

  os::EventLoop& loop_;
  Hooks hooks_;
  Duration lease_;
  Time thaw_by_ = kNever;
  uint32_t hiding_steps_ = 0;
  std::unique_ptr<Control, Unmap> control_ = map_control();
  SpaceTags space_tags_;
  Cgroups groups_;  // outlives the guards, which use its descriptors
  std::optional<Guards> guards_;
  std::array<pid_t, 2> first_processes_{};  // of the pid namespaces, the outer first
  std::optional<EntryServer> entry_;
  os::Fd pid_namespace_;
  os::Fd ipc_namespace_;
  os::Fd killing_timer_ = make_timer(CLOCK_MONOTONIC);
  std::optional<std::string> why_killed_;
  int killing_checks_ = 0;
  bool reported_frozen_ = false;
  uint32_t reported_thaws_ = 0;
  uint32_t reported_strays_ = 0;
  os::EventLoop::Watch freeze_watch_;
  os::EventLoop::Watch warden_watch_;
  os::EventLoop::Watch fence_watch_;
  os::EventLoop::Watch init_watch_;
  os::EventLoop::Watch killing_watch_;
};

Warden::Warden(os::EventLoop& loop, const fs::path& run_dir, PidRange pids, const Settings& settings,
               Time lease_end, Hooks hooks)
    : impl_(std::make_unique<Impl>(loop, run_dir, pids, settings, lease_end, std::move(hooks))) {}

Warden::~Warden() = default;

void Warden::extend_lease(Time lease_end) {
  if (lease_end <= impl_->control_->lease_end.load()) return;
  impl_->await_thaw();
  impl_->control_->lease_end = lease_end;
  eventfd_write(impl_->control_->wake_warden, 1);
}

uint32_t Warden::last_pid() const {
  const uint32_t last = impl_->control_->last_pid;
  return impl_->control_->pids.contains(last) ? last : 0;
}

bool Warden::has_in_range(pid_t pid) const { return impl_->control_->pids.contains(pid); }

bool Warden::take_pid_overrun() const {
  return impl_->control_->pids_overran && impl_->control_->pids_overran.exchange(false);
}

void Warden::pass_pids(const std::vector<uint32_t>& highest) const {
  const uint32_t last = sysv::NamedPids::to_pass(highest, impl_->control_->pids, last_pid(),
                                                 impl_->control_->restored_pid != 0);
  if (last <= impl_->control_->restored_pid) return;
  impl_->control_->restored_pid = last;
  os::send_signal(impl_->control_->reaper, kWakeInit);
}

void Warden::kill_programs(const std::string& why) { impl_->kill_programs(why); }
void Warden::let_exits_go() { impl_->guards_->exit_gate.reset(); }
void Warden::refuse_new_programs(const std::string& why) { impl_->entry_->refuse_new(why); }
void Warden::accept_new_programs() { impl_->entry_->accept_new(); }
bool Warden::has_programs() const { return impl_->control_->runs > 0 || impl_->groups_.any_populated(); }
bool Warden::has_killed() const { return impl_->control_->killed; }
bool Warden::frozen() const {
  return impl_->control_->frozen || impl_->control_->thaws != impl_->reported_thaws_;
}
const SpaceTags& Warden::space_tags() const { return impl_->space_tags_; }
int Warden::pid_namespace() const { return impl_->pid_namespace_.get(); }
int Warden::node_proc() const { return impl_->control_->node_proc; }
int Warden::ipc_namespace() const { return impl_->ipc_namespace_.get(); }
pid_t Warden::warden_pid() const { return impl_->guards_->warden_pid; }
pid_t Warden::reaper_pid() const { return impl_->first_processes_.back(); }
pid_t Warden::init_pid() const { return impl_->first_processes_[0]; }

}  // namespace keyspan::warden
