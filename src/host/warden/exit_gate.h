#pragma once

#include <memory>

#include "fuse/mount.h"
#include "warden/control.h"
#include "warden/gate_line.h"

namespace keyspan::warden {

// Keeps each of the node's processes in its exit, where nobody can yet see that it has ended.
//
// The programs' pid namespace has process accounting on a FUSE file. The kernel writes a process's record
// after it has lost its memory and before its files close. That needs nothing of
// the process. But it writes one record at a time, so most long waits are spent earlier, at an exit word. See
// journal/decisions/held-exits.md.
//
// A thread with SIGKILL pending withdraws a FUSE request, so none can be relied on to hold it. The *bolt* is
// an unanswered read-ahead of the file's last page, whose lock a writer waits for whatever its signals. A
// bolt is drawn only once the file ends in another. The end moves only while a writer that has the file's
// lock is bound for the old one, so no exit passes unseen.
class ExitGate final : fuse::Mount, fuse::File {
 public:
  // `let_go` may be called at once, or after the gate is destroyed, which lets every exit go.
  using Handler = std::function<void(pid_t pid, std::function<void()> let_go)>;

  // Sets Control::gate_folder. Throws std::system_error.
  ExitGate(os::EventLoop& loop, Control& control, Handler handler);

  // In place of the event loop. It returns when either descriptor is readable.
  void serve_until(int first, int second = -1);

  // Without them, every exit comes as one with SIGKILL pending does.
  void hear_knocks(bool hears) { hears_knocks_ = hears; }

 private:
  uint64_t size() const override;
  void on_getxattr(fuse::Request request) override;
  void on_read(fuse::Request request, uint64_t offset, uint32_t size) override;
  void on_write(fuse::Request request, std::span<const std::byte> data) override;
  void on_tick();
  void receive(const GateWriter& writer);
  void ask_for_bolt();
  void dismiss(fuse::RequestId request);

  Control& control_;
  const Handler handler_;
  uint64_t last_page_ = 1;        // its index
  fuse::RequestId bolt_ = 0;      // on that page
  GateWriter writer_{};           // the last that came, until it is known to have gone
  fuse::RequestId old_bolt_ = 0;  // these two keep it, until it is let go
  fuse::RequestId knock_ = 0;
  bool hears_knocks_ = true;
  const os::Fd file_;
  GateLine line_;
  const os::Fd timer_;
  os::EventLoop::Watch timer_watch_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

// Has the exits of the caller's pid namespace come to the gate. The rules of processes.h apply.
bool send_exits_to_gate(const Control& control);

// Throws the cause and the remedy if this kernel cannot hold an exit.
void check_accounting();

}  // namespace keyspan::warden
