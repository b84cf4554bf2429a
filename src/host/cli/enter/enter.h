#pragma once

// keyspan-enter: the privileged step of `keyspan run`, installed setuid root.
//
//     keyspan-enter MODE RUN_DIR STACK_LIMIT EFFECTIVE_UID PERSONALITY AMBIENT VOUCHER PARENT DEATH_SIGNAL
//                   PROGRAM ARGV0 [ARGUMENT...]
//
// It trusts neither its arguments nor its environment, and gives up root before the program starts. A setuid
// exec drops variables such as LD_LIBRARY_PATH, lowers the stack limit, changes the effective user and the
// personality, and clears ambient capabilities and the signal for a parent's death, so the caller puts
// kVariableShield in front of each variable and passes the others as arguments.

#include <csignal>
#include <functional>
#include <string>
#include <vector>

#include "os/fd.h"

namespace keyspan::enter {

inline constexpr char kVariableShield = '_';

// The Slurm job in which the key space was chosen, by the task prolog, by --space or by entering the job's
// own.
inline constexpr char kChosenInJobVariable[] = "KEYSPAN_SLURM_JOB";

// The job and programs of a spread::Plan that this very `keyspan run` made. The program does not get it.
inline constexpr char kOwnPlanVariable[] = "KEYSPAN_OWN_PLAN";

// The modes. A program that starts off the node gets an IPC namespace in which no object can be made.
inline constexpr std::string_view kOnNode = "on-node";
inline constexpr std::string_view kOnNodeIfServing = "on-node-if-serving";
inline constexpr std::string_view kOffNode = "off-node";

// Exit statuses, as for env(1).
inline constexpr int kExitKeyspanFailed = 125;
inline constexpr int kExitCannotExecute = 126;
inline constexpr int kExitNotFound = 127;

// What a node's agent hands to a program that may enter.
struct Admission {
  os::Fd run_dir;
  os::Fd agent;           // the connection to entry.sock
  os::Fd init;            // a pidfd, which stands for the node's namespaces
  os::Fd cgroup;          // a child of the caller's
  os::Fd lifeline;        // for the tracer alone: see warden::Cgroups
  os::Fd findings;        // likewise: see tracer::Findings
  os::Fd time_namespace;  // in a named key space: see warden::SpaceTags
  std::string space;
  std::string shim;
};

// For a tracer that would not inherit its job's variables. Call it there, or before fork_tracer().
void choose_strict_saves();

// Empty if it is not set. It works until the program's environment is restored.
std::string_view callers_variable(std::string_view name);

// What the program's getppid is to give for the process that started `keyspan run`.
pid_t launchers_id();

// Those of the caller's `claimed` ambient capabilities that its child `voucher` shows it had. Ends that
// child.
uint64_t prove_ambient(uint64_t claimed, pid_t voucher);

// After root was given up with PR_SET_KEEPCAPS. An ordinary user keeps no others.
void raise_ambient(uint64_t capabilities);

// Waits while the node is joining its cluster or frozen. Throws if there is no agent, or it refuses.
// With no `space`, the program stays in the caller's.
Admission ask_to_enter(const char* run_dir, std::string_view space);

// Gives the calling process, already in the node's pid namespace, a mount namespace with the node's /proc,
// and the node's directory and the shim at their fixed paths. Without `proc_options`, that /proc hides what
// the caller's does.
void mount_node_view(const Admission& admission, std::string proc_options = {});

struct Helper {
  os::Fd socket;
  pid_t pid = 0;
  os::Fd pidfd;
};

using Work = std::function<void(int socket)>;

// Runs `work` in a process that is not the caller's child, with no descriptor but `keep` and the other end of
// its socket. All signals must be blocked, and stay so in the helper.
Helper start_helper(const char* name, const std::vector<int>& keep, const Work& work);

// The two halves of that. `start` sees to it that some process calls become_helper with `theirs`.
Helper meet_helper(const std::function<void(const os::Fd& ours, const os::Fd& theirs)>& start);
[[noreturn]] void become_helper(const char* name, int socket, std::vector<int> keep, const Work& work);

// As start_helper, but in a child of the caller.
Helper start_child_helper(const char* name, const Work& work);

// Starts the tracer, which stays root and outside the node for as long as the program or any descendant
// lives. Its socket is for install_filter.
Helper start_tracer(Admission& admission);

// The same, always as a copy of the caller.
Helper fork_tracer(Admission& admission);

// For the process that the agent starts on start_tracer's behalf. All signals must be blocked.
[[noreturn]] void become_tracer();

// Sends the System V calls that escape the shim to the tracer. Needs CAP_SYS_ADMIN, in return for which
// setuid programs keep working.
void install_filter(const os::Fd& tracer, pid_t launcher, pid_t launchers_id);

// Starts a sibling of the program in the caller's process group. By it supervise tells a signal for the group
// or for all of a job's processes, which the program has too, from one for the caller alone.
Helper start_witness();

// Stands in for `program` until it has ended and its undo is committed, then ends as it did. All signals
// must be blocked, and the program must keep them so until `latch` is closed.
[[noreturn]] void supervise(pid_t program, const Admission& admission, const Helper& tracer,
                            const Helper& witness, os::Fd latch, const char* name);

}  // namespace keyspan::enter
