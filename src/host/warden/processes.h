#pragma once

// The code that runs outside the agent, in processes cloned from it. They do not exec, which would end the
// sharing of descriptors. The agent has other threads, whose locks they may have copied while held, so none
// of this code allocates, logs or throws.
//
// Programs are in a pid namespace whose first process is the reaper. That lies in one whose first is init. An
// exit in the inner one waits for the agent (see exit_gate.h). So init must be outside it to kill the
// programs at once, and no process inside may share the agent's descriptors: it would keep open what it waits
// for.

#include <csignal>
#include <initializer_list>
#include <optional>

#include "warden/control.h"

namespace keyspan::warden {

// Tells the reaper that programs are about to start, or init that they are to end. It works on a stopped
// process too.
inline constexpr int kWakeInit = SIGCONT;

// Of a node's pids, these many stay free, to last until the reaper's next look at the cursor.
inline constexpr uint32_t kSparePids = 128;

inline constexpr char kPidMaxFile[] = "/proc/sys/kernel/pid_max";

// Like fork(), but the child shares the descriptor table and raises no SIGCHLD.
// `cgroup` is for CLONE_INTO_CGROUP.
pid_t clone_sharing_descriptors(uint64_t more_flags, int& pidfd, int cgroup = 0);

// Records why the node cannot start, and ends the calling process.
[[noreturn]] void give_up(Control& control, const char* step);

// Keeps the caller out of reach of whatever ends the agent by its command line.
void take_name(const char* name);

// Like clone_sharing_descriptors(), for the first process of a new pid namespace. Gives up if it cannot.
pid_t start_namespace(Control& control, int& pidfd);

// Leaves the shared table, for one that has only these.
void keep_only(std::initializer_list<int> descriptors);

// Locks the caller's code, data, stack and `control` in memory, so that it need not wait for a disk.
void stay_in_memory(const Control& control);

// Returns a mask for ppoll, under which SIGCHLD and kWakeInit end the sleep.
sigset_t catch_wakers();

// Of the caller's pid namespace.
pid_t own_pid_max();

[[noreturn]] void run_warden(Control& control);
[[noreturn]] void run_init(Control& control);
[[noreturn]] void run_reaper(Control& control);

// Makes the calls that a freeze interrupted go on after the thaw, which must wait until this has returned. No
// program can hold it up for long. It closes its descriptors, so it needs a process of its own.
void hide_freeze(Control& control);

// Kills the programs that have left the node's cgroups, since a freeze misses them. Returns how many of
// them were still running, or nothing if it could not look. `tally` rises before each kill, since the
// victim's `keyspan run` may ask why at once.
std::optional<uint32_t> kill_strays(const Control& control, std::atomic<uint32_t>* tally = nullptr);

// Whether any of the node's threads is in its exit, or has a SIGKILL that it cannot act on.
bool has_dying_programs(const Control& control);

}  // namespace keyspan::warden
