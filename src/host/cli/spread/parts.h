#pragma once

// keyspan-spread: the two ends of a worker that runs on another node. See spread/protocol.h.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "cli/enter/enter.h"
#include "cli/spread/program.h"
#include "spread/plan.h"
#include "spread/protocol.h"

namespace keyspan::spread {

// Takes the place of a program that has just been executed, with its user's rights.
[[noreturn]] void stand_in(const char* plan, const Program& program);

// Starts a worker for the agent, which is at standard input, and serves it to its end. Needs root.
void run_guest(const char* run_dir, bool needs_allocation);

// Fills in what the calling process would pass on through an exec. Throws what cannot be carried.
void survey_process(Launch& launch);
std::vector<OpenFile> survey_files(const Plan& plan);

// For the runner. It changes the calling thread's user alone, since libc's function would wait for the
// Copier.
inline bool act_as(uid_t user) { return syscall(SYS_setresuid, user, user, 0) == 0; }

// For rt_sigaction. libc's own function passes over the two signals that it keeps for itself.
struct KernelAction {
  sighandler_t handler = SIG_DFL;
  uint64_t flags = 0;
  uint64_t restorer = 0;
  uint64_t mask = 0;
};

// The shim's fstat would ask the cluster for a device number.
struct stat status_of(int file);
FileId id_of(int file);
std::optional<dev_t> device_here(const FileId& id);  // unless it is another machine's, or a server's

// For the runner's child, which is in the node and still root. `pipes` has the worker's end for each pipe
// that is forwarded, and `remote_files` is RemoteFiles::folder(). If it cannot become the worker, it writes
// why to `report`.
[[noreturn]] void become_worker(Launch& launch, const enter::Admission& admission, const os::Fd& tracer,
                                std::vector<os::Fd> pipes, int remote_files, os::Fd report);

}  // namespace keyspan::spread
