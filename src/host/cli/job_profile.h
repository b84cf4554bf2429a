#pragma once

// `keyspan run --profile` starts keyspan-profile as its child, and then becomes the job's supervisor as
// usual. So the job has the same parent, descriptors and signals as without it.

#include <sys/wait.h>

#include <csignal>

namespace keyspan::cli {

struct Target;

// The profiler's pid, for the supervisor. The program does not get it.
inline constexpr char kProfilerVariable[] = "KEYSPAN_OWN_PROFILER";

// Returns once the profiler is watching. It dies with this process.
void start_job_profile(const Target& target);

// Has it print its summary, and waits for that. Only a child is signalled, whatever the variable said.
inline void end_job_profile(pid_t profiler) {
  if (profiler > 0 && waitpid(profiler, nullptr, WNOHANG) == 0 && sigqueue(profiler, SIGRTMIN, {}) == 0)
    waitpid(profiler, nullptr, 0);
}

}  // namespace keyspan::cli
