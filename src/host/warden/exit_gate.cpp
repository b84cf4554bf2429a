#include "warden/exit_gate.h"

#include <linux/sched.h>
#include <sys/acct.h>
#include <sys/wait.h>

#include <cstring>

#include "os/pidfd.h"
#include "warden/lines.h"
#include "warden/processes.h"

namespace keyspan::warden {
namespace {

constexpr char kName[] = "exits";
constexpr int kRecordVersion = 3;  // the first with pids

}  // namespace

ExitGate::ExitGate(os::EventLoop& loop, Control& control, Handler handler)
    : Mount(loop), File(*this, kName, FOPEN_DIRECT_IO | FOPEN_NOFLUSH), handler_(std::move(handler)) {
  control.gate_folder = root();
}

void ExitGate::on_write(fuse::Request request, std::span<const std::byte> data) {
  acct_v3 record{};
  std::memcpy(&record, data.data(), std::min(data.size(), sizeof record));
  handler_(record.ac_version == kRecordVersion ? static_cast<pid_t>(record.ac_pid) : 0,
           [this, alive = std::weak_ptr(alive_), request, size = data.size()] {
             if (!alive.expired()) answer_write(request.id, size);
           });
}

bool send_exits_to_gate(const Control& control) {
  return acct(ShortPath("/proc/self/fd/", control.gate_folder, "/", kName).c_str()) == 0;
}

// The first process of a new namespace turns accounting on, and ends.
void check_accounting() {
  os::EventLoop loop;
  const auto control = std::make_unique<Control>();
  int pidfd = -1;
  bool was_held = false;
  ExitGate gate(loop, *control, [&](pid_t pid, const std::function<void()>& let_go) {
    was_held |= pid == 1 && !os::has_ended(pidfd);
    let_go();
  });
  if (os::must(clone_sharing_descriptors(CLONE_NEWPID, pidfd), "cannot make a pid namespace") == 0) {
    keep_only({control->gate_folder});
    send_exits_to_gate(*control);
    _exit(0);
  }
  const os::Fd child(pidfd);
  std::array<pollfd, 2> events{{{pidfd, POLLIN}, {gate.device(), POLLIN}}};
  for (; events[0].revents == 0; gate.serve()) poll(events.data(), events.size(), -1);
  siginfo_t ignored;
  waitid(P_PIDFD, pidfd, &ignored, WEXITED | __WALL);
  if (was_held) return;
  throw std::runtime_error(
      "process accounting does not work, so exits cannot wait for their undo; grant CAP_SYS_PACCT, and use a "
      "kernel with CONFIG_BSD_PROCESS_ACCT_V3");
}

}  // namespace keyspan::warden
