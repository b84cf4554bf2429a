#pragma once

#include <memory>

#include "fuse/mount.h"
#include "warden/control.h"

namespace keyspan::warden {

// Keeps each of the node's processes in its exit, where nobody can yet see that it has ended.
//
// The programs' pid namespace has process accounting on a FUSE file. The kernel writes a process's record
// after it has lost its memory and before its files close, and waits for the answer. That needs nothing of
// the process. But it writes one record at a time, so most long waits are spent earlier, at an exit word. See
// journal/decisions/held-exits.md.
class ExitGate final : fuse::Mount, fuse::File {
 public:
  // `let_go` may be called at once, or after the gate is destroyed, which lets every exit go.
  using Handler = std::function<void(pid_t pid, std::function<void()> let_go)>;

  // Sets Control::gate_folder. Throws std::system_error.
  ExitGate(os::EventLoop& loop, Control& control, Handler handler);

  using Mount::device;
  using Mount::serve;

 private:
  void on_write(fuse::Request request, std::span<const std::byte> data) override;

  const Handler handler_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

// Has the exits of the caller's pid namespace come to the gate. The rules of processes.h apply.
bool send_exits_to_gate(const Control& control);

// Throws the cause and the remedy if this kernel cannot hold an exit.
void check_accounting();

}  // namespace keyspan::warden
