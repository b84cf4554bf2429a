#pragma once

// The memory that the agent shares with the processes of processes.h. They start with one descriptor table,
// so a descriptor means the same in all. The agent owns every one that is named here.

#include <sys/types.h>

#include <array>
#include <atomic>

#include "base/time.h"
#include "model/cluster_map.h"
#include "warden/stray_search.h"

namespace keyspan::warden {

inline constexpr size_t kMaxGroups = 1024;

// A cgroup that holds programs.
struct GroupSlot {
  std::atomic<int> freeze_file = -1;  // its cgroup.freeze; -1 while the slot is free
  std::atomic<int> directory = -1;
};

struct Control {
  // Set by the agent before the warden starts.
  PidRange pids;
  Duration lease{};
  Duration freeze_ahead{};  // how long before the lease's end the programs are frozen
  int agent = -1;           // a pidfd
  int warden = -1;          // a pidfd
  int moves = -1;           // see moves.h
  int guards_group = -1;    // the cgroup for init
  int wake_warden = -1;     // an eventfd
  int wake_agent = -1;      // an eventfd
  int fence = -1;           // a timerfd, which expires at `fence_at`
  int pid_cursor = -1;      // /proc/sys/kernel/ns_last_pid
  int gate_folder = -1;     // see exit_gate.h
  std::array<char, 32> group_name{};
  StraySearch stray_search;

  // Set by the others as they start, or give up.
  int init = -1;                      // a pidfd
  int reaper = -1;                    // a pidfd
  int node_proc = -1;                 // the root of the pid namespace's own /proc
  const char* failed_step = nullptr;  // a literal: all have one address layout
  int failed_errno = 0;
  std::atomic<bool> ready = false;

  std::atomic<bool> ending = false;      // init is to kill the programs, or is doing so
  std::atomic<bool> killed = false;      // it has done so
  std::atomic<bool> needs_exit = false;  // the reaper is to send one to the gate
  std::atomic<Time> lease_end;
  std::atomic<Time> fence_at = kNever;     // when init will kill the programs
  std::atomic<uint32_t> runs = 0;          // how many `keyspan run` commands are inside
  std::atomic<uint32_t> restored_pid = 0;  // see Warden::pass_pids
  std::atomic<uint32_t> last_pid = 0;      // at the reaper's last look
  std::atomic<bool> pids_overran = false;  // it has found the cursor beyond the range
  std::atomic<uint32_t> strays_killed = 0;
  std::atomic<uint32_t> hiding_steps = 0;  // rises for as long as hide_freeze() gets anywhere
  std::atomic<uint32_t> thaws = 0;  // shows a freeze that began and ended between two of the agent's looks

  // The warden sets `frozen` before it reads a slot, and clears it after its last use of one. The agent
  // changes a slot first and reads `frozen` second. So if the agent reads false, the next freeze sees the
  // change, and nobody is using a descriptor that the agent took out.
  std::atomic<bool> frozen = false;
  std::array<GroupSlot, kMaxGroups> groups;
};

static_assert(std::atomic<Time>::is_always_lock_free);

}  // namespace keyspan::warden
