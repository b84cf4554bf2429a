#pragma once

// The agent's hold on one incarnation's programs: their namespaces, their way in, and their lease.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "model/cluster_map.h"
#include "model/settings.h"
#include "os/event_loop.h"
#include "warden/space_tags.h"

namespace keyspan::warden {

// Something that a node needs of its machine. `check` throws the cause and the remedy, on one line.
struct Requirement {
  const char* name;
  void (*check)();
};

std::span<const Requirement> requirements();

// Throws if the kernel is too old. Other checks would then fail too, and give the wrong remedies.
void check_kernel();

// Checks the kernel and then each requirement, and throws as the first that fails does.
void check_machine();

// Loads what every warden needs. Throws, with a remedy, if it cannot.
void load_bpf_programs();

// The shim that belongs with the running program: ../lib/libkeyspan.so from its directory.
std::filesystem::path shim_path();

// All are called from the event loop, never from inside a Warden's method, and must not destroy it.
struct Hooks {
  // The lease is about to end and the programs were frozen (true), or they run again (false).
  std::function<void(bool frozen)> on_freeze;

  // No program of this incarnation can act any more. Called once: after kill_programs(), or unasked if the
  // warden died or was fenced. The incarnation must end.
  std::function<void(const std::string& why)> on_programs_gone;

  // A program started by `keyspan run` has ended. Call `done` once every death so far is committed, and the
  // node's pages are saved. It may be called at once, after the Warden is destroyed, or never.
  std::function<void(KeySpaceId space, std::function<void()> done)> settle;

  // The process is in its exit, and nobody can see its end before `let_go`, which is called as `done` is.
  std::function<void(pid_t pid, std::function<void()> let_go)> hold_exit;

  // Asked each second after kill_programs(): whether some are held for a reason that still stands.
  std::function<bool()> ends_must_wait;

  // The user of a `keyspan run` wants to enter a named key space. `done` is called as for `settle`.
  std::function<void(pid_t runner, const std::string& name,
                     std::function<void(absl::StatusOr<KeySpace>)> done)>
      find_space;

  // Whether this runner has another node's worker.
  std::function<bool(pid_t runner)> runs_guest = [](pid_t) { return false; };

  // The text of an EntryPacket::Unstarted.
  std::function<std::string(const std::string& plan)> list_unstarted = [](const auto&) { return ""; };

  // No program enters before the key spaces' limits are known. `done` is called as for `settle`.
  std::function<void(std::function<void()> done)> await_limits = [](const auto& done) { done(); };
};

// Starts the warden process, the pid namespaces, and `run_dir`/entry.sock.
//
// Make it on the event loop's thread, which it moves into the node's new IPC namespace. That namespace
// has no room for any object.
class Warden {
 public:
  // Throws if the namespaces cannot be made.
  Warden(os::EventLoop& loop, const std::filesystem::path& run_dir, PidRange pids, const Settings& settings,
         Time lease_end, Hooks hooks);

  // Kills the programs that are left. Wait for on_programs_gone before closing their userfaultfds.
  ~Warden();

  // Programs may run until `lease_end`; frozen ones are thawed. An earlier time than before is ignored.
  // If the warden has not thawed them a lease later, they are killed.
  void extend_lease(Time lease_end);

  // Kills every program, frozen or not. `keyspan run` prints `why`, such as "the node was expelled".
  void kill_programs(const std::string& why);

  // No exit is held any more.
  void let_exits_go();

  // From now on `keyspan run` fails and prints `why`. Programs that are inside go on, and may fork.
  void refuse_new_programs(const std::string& why);
  void accept_new_programs();

  // Restored snapshots name these dead processes; see sysv::NamedPids. If the node has yet to use their pids,
  // its next process gets a later one.
  void pass_pids(const std::vector<uint32_t>& highest) const;
  uint32_t last_pid() const;  // as of some milliseconds ago, or 0 if none has been given out

  bool has_in_range(pid_t pid) const;

  // Whether a pid beyond the range has been given out since the last call. That wakes the loop.
  bool take_pid_overrun() const;

  // Whether any program is running, or any `keyspan run` still waits for its end to be committed.
  bool has_programs() const;

  // Whether every program has had SIGKILL. One that waits in the kernel may last much longer.
  bool has_killed() const;

  // True from just before a freeze until just after the thaw, when on_freeze hears of it. It is cheap.
  bool frozen() const;

  const SpaceTags& space_tags() const;

  // Descriptors as from /proc/PID/ns, owned by the Warden.
  int pid_namespace() const;
  int ipc_namespace() const;
  int node_proc() const;  // the root of the pid namespace's own /proc

  // As the agent's pid namespace numbers them.
  pid_t warden_pid() const;
  pid_t init_pid() const;
  pid_t reaper_pid() const;  // pid 1 to the programs

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace keyspan::warden
