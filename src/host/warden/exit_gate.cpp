#include "warden/exit_gate.h"

#include <linux/sched.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include "os/pidfd.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

constexpr char kName[] = "exits";
constexpr uint64_t kPage = 4096;

// Nothing tells of a thread that waits at the bolt, or for a core.
constexpr timespec kTick{.tv_nsec = 50'000'000};

bool is_same(const GateWriter& a, const GateWriter& b) { return a.birth == b.birth && a.thread == b.thread; }

}  // namespace

ExitGate::ExitGate(os::EventLoop& loop, Control& control, Handler handler)
    : Mount(loop, fuse::Purpose::Gate),
      File(*this, kName, FOPEN_KEEP_CACHE | FOPEN_NOFLUSH),
      control_(control),
      handler_(std::move(handler)),
      file_(open(kName, O_RDONLY)),
      line_(file_.get()),
      timer_(os::must(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK), "cannot make a timer")),
      timer_watch_(loop.watch(timer_.get(), EPOLLIN, [this](uint32_t) { on_tick(); })) {
  const itimerspec ticks{kTick, kTick};
  timerfd_settime(timer_.get(), 0, &ticks, nullptr);
  ask_for_bolt();
  serve();
  if (bolt_ == 0) throw std::system_error(ENOMEM, std::generic_category(), "cannot read a FUSE file ahead");
  control.gate_folder = root();
}

void ExitGate::serve_until(int first, int second) {
  std::array<pollfd, 4> events{
      {{first, POLLIN}, {second, POLLIN}, {device(), POLLIN}, {timer_.get(), POLLIN}}};
  while (events[0].revents == 0 && events[1].revents == 0) {
    poll(events.data(), events.size(), -1);
    serve();
    on_tick();
  }
}

uint64_t ExitGate::size() const { return last_page_ * kPage + 1; }

// A writer asks for the file's capabilities once it has found the end, and ignores an error. That *knock*
// spares it the wait for a tick.
void ExitGate::on_getxattr(fuse::Request request) {
  const GateWriter writer = line_.look().writer;
  if (!hears_knocks_ || writer.birth == 0 || writer.thread != request.thread || is_same(writer, writer_))
    return dismiss(request.id);
  knock_ = request.id;
  receive(writer);
}

// A writer does not sleep before it has found the end. Whoever else waits for the bolt's page, such as a
// compaction of all memory, needs an exit to move it.
void ExitGate::on_tick() {
  if (uint64_t count = 0; read(timer_.get(), &count, sizeof count) < 0) return;
  line_.hurry();
  const GateLineCall seen = line_.look(last_page_);
  if (bolt_ == 0 && seen.is_locked == 0) ask_for_bolt();
  if (bolt_ == 0 || old_bolt_ != 0) return;
  if (seen.writer.awaits_io != 0 && !is_same(seen.writer, writer_)) return receive(seen.writer);
  if (seen.is_awaited != 0) {
    control_.needs_exit = true;
    os::send_signal(control_.reaper, kWakeInit);
  }
}

void ExitGate::receive(const GateWriter& writer) {
  writer_ = writer;
  old_bolt_ = std::exchange(bolt_, 0);
  drop_idle_page(*this, (last_page_ - 1) * kPage);
  ++last_page_;
  ask_for_bolt();
}

// A kernel that is short of memory skips it.
void ExitGate::ask_for_bolt() {
  extend(*this);
  posix_fadvise(file_.get(), static_cast<off_t>(last_page_ * kPage), kPage, POSIX_FADV_WILLNEED);
}

void ExitGate::on_read(fuse::Request request, uint64_t offset, uint32_t) {
  if (offset != last_page_ * kPage) return dismiss(request.id);
  bolt_ = request.id;
  const auto let_go = [this, alive = std::weak_ptr(alive_)] {
    if (alive.expired()) return;
    dismiss(std::exchange(old_bolt_, 0));
    dismiss(std::exchange(knock_, 0));
  };
  writer_.pid == 0 ? let_go() : handler_(writer_.pid, let_go);
}

void ExitGate::on_write(fuse::Request request, std::span<const std::byte>) {
  writer_ = {};
  dismiss(request.id);
}

void ExitGate::dismiss(fuse::RequestId request) {
  if (request != 0) fail(request, ENODATA);
}

bool send_exits_to_gate(const Control& control) {
  return acct(ShortPath("/proc/self/fd/", control.gate_folder, "/", kName).c_str()) == 0;
}

// The first process of a new namespace turns accounting on, and ends. The bolt alone must hold it.
void check_accounting() {
  os::EventLoop loop;
  const auto control = std::make_unique<Control>();
  int pidfd = -1;
  bool was_held = false;
  ExitGate gate(loop, *control, [&](pid_t pid, const std::function<void()>& let_go) {
    was_held |= pid == 1 && !os::has_ended(pidfd);
    gate.hear_knocks(true);
    let_go();
  });
  gate.hear_knocks(false);
  if (os::must(clone_sharing_descriptors(CLONE_NEWPID, pidfd), "cannot make a pid namespace") == 0) {
    keep_only({control->gate_folder});
    send_exits_to_gate(*control);
    _exit(0);
  }
  const os::Fd child(pidfd);
  gate.serve_until(pidfd);
  siginfo_t ignored;
  waitid(P_PIDFD, pidfd, &ignored, WEXITED | __WALL);
  if (was_held) return;
  throw std::runtime_error(
      "process accounting does not work, so exits cannot wait for their undo; grant CAP_SYS_PACCT, and use a "
      "kernel with CONFIG_BSD_PROCESS_ACCT");
}

}  // namespace keyspan::warden
