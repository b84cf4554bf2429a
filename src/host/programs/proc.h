#pragma once

// What the kernel says of a process or thread. Pids are the agent's unless called node pids.

#include <sys/types.h>

#include <optional>
#include <span>
#include <vector>

#include "os/fd.h"
#include "sysv/call.h"

namespace keyspan::programs::proc {

struct Status {
  pid_t host_pid = 0;
  pid_t host_parent = 0;
  int32_t pid = 0;  // as the process sees them
  int32_t tid = 0;
  int32_t group = 0;
  uint32_t real_uid = 0;
  uint32_t effective_uid = 0;
  uint32_t effective_gid = 0;
  uint32_t fs_uid = 0;
  uint32_t fs_gid = 0;
  std::vector<uint32_t> groups;
  uint64_t capabilities = 0;  // effective, in the thread's own user namespace
  uint64_t pending_signals = 0;
  uint32_t threads = 0;
  bool stopped = false;
};

// Empty if the thread is gone.
std::optional<Status> status(pid_t tid);

// Masks of the signals that are pending for a thread or its process, and that it does not block.
struct DueSignals {
  uint64_t fatal = 0;  // unless a handler runs first
  uint64_t handled = 0;
  uint64_t stopping = 0;
  pid_t tracer = 0;        // if it has one, ignored ones wake it too
  uint64_t catchable = 0;  // those that would run a handler if they were due
  uint64_t caught = 0;     // the same, in any thread that does not block them
};
DueSignals due_signals(pid_t tid);

// The process's first thread, or another if that one has exited.
pid_t living_thread(pid_t pid);

std::vector<pid_t> children(pid_t pid, pid_t tid);

// Names a namespace, by descriptor or as one of a thread's ("pid", "user"). 0 if the thread is gone.
ino_t namespace_of(int descriptor);
ino_t namespace_of(pid_t tid, const char* kind);

// Whether the program gained privileges when it was executed. True if that cannot be told.
bool gained_privileges(pid_t tid);

// Whether the thread is root, has a capability, or has more than one user or group id. True if it is gone.
bool can_drop_rights(pid_t tid);

bool may_lock_memory(pid_t pid);
bool share_undo_list(pid_t one, pid_t other);
bool has_own_undo_list(pid_t pid, pid_t tid);  // apart from that of its process's first thread

// Whether every thread has begun to exit.
bool has_ended(pid_t pid);

// Whether any thread but those in `except` has yet to give up the process's memory.
bool has_memory(pid_t pid, std::span<const pid_t> except = {});

// Why a thread that is held in the kernel is reading its memory. With Exit, its whole process is ending. With
// Unclear, ask again.
enum class Departure : uint8_t { None, Unclear, Exit, Exec };
Departure departure_of(pid_t pid, pid_t tid);

// Whether a thread of the node is in state S, and neither in the seccomp filter nor waiting for a page.
bool sleeps_by_itself(int node_proc, int32_t tid);

// Stands for the address space that a thread had when this was made.
class AddressSpace {
 public:
  AddressSpace() = default;
  explicit AddressSpace(pid_t tid);

  // True after exit or exec, unless another process shares the memory.
  bool gone() const;

 private:
  os::Fd map_;
};

}  // namespace keyspan::programs::proc
