#pragma once

// The code that runs outside the agent, in processes cloned from it. They do not exec, which would end the
// sharing of descriptors. The agent has other threads, whose locks they may have copied while held, so none
// of this code allocates, logs or throws.

#include <csignal>

#include "warden/control.h"

namespace keyspan::warden {

// Tells init that programs are about to start, or to end. It works on a stopped init too.
inline constexpr int kWakeInit = SIGCONT;

// Like fork(), but the child shares the descriptor table and raises no SIGCHLD.
// `cgroup` is for CLONE_INTO_CGROUP.
pid_t clone_sharing_descriptors(uint64_t more_flags, int& pidfd, int cgroup = 0);

// Records why the node cannot start, and ends the calling process.
[[noreturn]] void give_up(Control& control, const char* step);

// Keeps the caller out of reach of whatever ends the agent by its command line.
void take_name(const char* name);

[[noreturn]] void run_warden(Control& control);
[[noreturn]] void run_init(Control& control);

// Makes the calls that a freeze interrupted go on after the thaw, which must wait until this has returned. No
// program can hold it up for long. It closes its descriptors, so it needs a process of its own.
void hide_freeze(const Control& control);

// Kills the programs that have left the node's cgroups, since a freeze misses them. Returns how many of
// them were still running.
uint32_t kill_strays(const Control& control);

}  // namespace keyspan::warden
