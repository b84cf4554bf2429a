#pragma once

// keyspan-spread: the two ends of a worker that runs on another node. See spread/protocol.h.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "cli/enter/enter.h"
#include "spread/ends/program.h"
#include "spread/ends/stage.h"
#include "spread/plan.h"
#include "spread/protocol.h"

namespace keyspan::spread {

// What a worker's kernel is told of a forwarded pipe, so that no write passes its end. Those would take
// turns.
inline constexpr uint64_t kSizeOfPipe = uint64_t{1} << 31;

// Takes the place of a program that has just been executed, with its user's rights.
[[noreturn]] void stand_in(const char* plan, const Program& program);

// Has a forked child's copy built on another node; see abi/move.h.
[[noreturn]] void move_child(os::Fd child);

// Takes that child's place once it has moved, and its connection to the agent.
[[noreturn]] void stand_in_for_moved(os::Fd agent, char** arguments);

// Writes "keyspan: " and the line, if there is a standard error.
void say(std::string_view line);

// These need root. The first takes the agent's Launch, and a forked child's pages. Nothing if it has refused.
std::optional<Launch> accept_guest(Channel& agent, Stage& stage, bool needs_allocation);

// Starts that worker, and serves it to its end.
void run_guest(Channel& channel, Launch& launch, Stage& stage, const char* run_dir);

// Does both for each forked child that the agent sends to standard input. The arguments are the run
// directory, the bounds, and the children's limit on the stack.
void serve_template(char** arguments, bool needs_allocation);

void set_oom_score(const std::string& score);

// Fills in what the calling process would pass on through an exec. Throws what cannot be carried.
void survey_process(Launch& launch);
std::vector<OpenFile> survey_files(const Plan& plan, const Program& program);

// For the runner.
inline bool act_as(uid_t user) { return syscall(SYS_setresuid, user, user, 0) == 0; }

// For rt_sigaction. libc's own function passes over the two signals that it keeps for itself.
struct KernelAction {
  sighandler_t handler = SIG_DFL;
  uint64_t flags = 0;
  uint64_t restorer = 0;
  uint64_t mask = 0;
};

const std::string& boot_id();

// The shim's fstat would ask the cluster for a device number.
struct stat status_of(int file);
FileId id_of(int file);
std::optional<dev_t> device_here(const FileId& id);  // unless this machine lacks that file system

// For the runner's child, which is in the node and still root. `remote_files` is RemoteFiles::folder(). If it
// cannot become the worker, it writes why to `report`. `stage` has a forked child's pages.
[[noreturn]] void become_worker(Launch& launch, const enter::Admission& admission, const os::Fd& tracer,
                                int remote_files, Stage& stage, os::Fd report);

}  // namespace keyspan::spread
