#pragma once

// Calls about processes that the agent must hear of. Each returns its value or -errno.

#include <csignal>
#include <string_view>

#include "abi/marshal.h"
#include "abi/name_pattern.h"

namespace keyspan::shim {

// What getppid gives for a parent outside the node. The kernel's 0 would mean the process group to kill, and
// any message to msgrcv. No process has these pids, and they have no more digits than one.
inline constexpr pid_t kFirstOutsideParent = 1 << 22;
inline constexpr pid_t kOutsideParents = 1 << 22;

// What it gives once the process that started `keyspan run` has ended, as for any other orphan.
inline constexpr pid_t kAdopter = 1;

// With this argument, getppid asks the tracer for outside_parent(). A sandbox might forbid any other call.
inline constexpr uint64_t kAskForOutsideParent = 0x6b73'7061'7265'6e74;

bool is_single_threaded();

// As far as libc can say without a system call.
bool may_have_threads();

pid_t parent();
long send_signal(pid_t pid, int signal);

// As pidfd_send_signal. A SIGKILL for a stand-in goes to its worker, as from kill.
long send_signal_by_handle(int pidfd, int signal, const siginfo_t* info, unsigned flags);
long queue_signal(pid_t pid, int signal, const siginfo_t* info);
long unshare_from_others(int flags);

// False on a node that has neither started nor taken a spread worker.
bool may_have_spread();

// Whether a worker of another node's runs here with this pid.
bool is_guest(pid_t pid);

// For another node's process, or the negated id of its group.
long set_priority_elsewhere(pid_t pid, int nice);

// Whether the pid is outside this node's range.
bool is_elsewhere(pid_t pid);

// Whether a process or thread of this node has this id, and is not a relay that bears it for a moment.
bool has_own_task(pid_t pid);

// Whether signal 0 finds this process, and on another node.
bool lives_elsewhere(pid_t pid);

// False once the node that gave out `pid` has left or been expelled.
bool has_node(pid_t pid);

// Has the agent copy /proc/PID from another node. -ESRCH if the process is not alive on one.
long mirror_process(pid_t pid);

// Whether another node runs a program of this key space with such a name.
bool runs_elsewhere(programs::NamePattern name);

// The pid for a name in /proc, or 0.
pid_t pid_named(std::string_view name);

// Call before an exec, and again if it has failed.
void announce_exec(bool starting);

// Of clone or clone3; 0 for any other call.
uint64_t clone_flags(const programs::SystemCall& call);

// Call with a clone's flags before it, and again in the parent after it.
void announce_clone(unsigned long flags);

// execveat, which keeps the shim loaded.
long execute(int folder, const char* path, char* const arguments[], char* const environment[], int flags);

}  // namespace keyspan::shim
