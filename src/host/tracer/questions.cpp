#include "tracer/questions.h"

#include <unistd.h>

#include "abi/entry_protocol.h"
#include "cli/enter/enter.h"
#include "model/lazy_segments.h"
#include "tracer/process.h"
#include "warden/transfer.h"

namespace keyspan::tracer {
namespace {

// A runner and its tracer have their job's variables behind a shield.
std::string saves_of(pid_t process) {
  const auto value_of = [&](const std::string& name) -> std::string {
    if (process != getpid()) return variable_of(process, name);
    const char* value = getenv(name.c_str());
    return value != nullptr ? value : "";
  };
  const std::string own = value_of(kSavesVariable);
  return own.empty() ? value_of(enter::kVariableShield + std::string(kSavesVariable)) : own;
}

// A daemon has lost its forebears, but not its job's tracer.
bool inherits_strict_saves(pid_t process) {
  for (; process > 1; process = parent_of(process)) {
    if (const std::string saves = saves_of(process); !saves.empty()) return saves == "strict";
  }
  return saves_of(getpid()) == "strict";
}

long side_of_job(pid_t thread) {
  const std::string job = variable_of(thread, "SLURM_JOB_ID");
  const std::string space = variable_of(thread, warden::kSpaceVariable);
  const std::string chosen_in = variable_of(thread, enter::kChosenInJobVariable);
  const auto side = [](const std::string& name, long among_tasks) {
    return static_cast<long>(std::hash<std::string>()(name) >> 2 << 1) | among_tasks;
  };
  if (job.empty()) return 0;
  if (chosen_in == job) return space.starts_with("slurm:") ? side(space, shim::kAmongTasks) : 0;
  // A task that was given no space is at a site whose jobs get none.
  const bool is_sallocs =
      space.empty() ? variable_of(thread, "SLURM_TASK_PID").empty() : space.starts_with("slurm:");
  return is_sallocs ? side("slurm:" + job, 0) : 0;
}

long start_of(const std::string& text) {
  long bytes = 0;
  text.copy(reinterpret_cast<char*>(&bytes), sizeof(bytes) - 1);
  return bytes;
}

}  // namespace

long answer_to(pid_t thread, shim::Question question, size_t index) {
  switch (question) {
    case shim::Question::LacksOwnFilter:
      return warden::has_own_filter(thread) ? 0 : 1;
    case shim::Question::InheritsStrictSaves:
      return inherits_strict_saves(thread) ? 1 : 0;
    case shim::Question::SideOfJob:
      return side_of_job(thread);
    case shim::Question::KeepProgram:
    case shim::Question::HasSubreaper:
    case shim::Question::IsTraced:
    case shim::Question::SpreadProgram:
    case shim::Question::CatchUp:
    case shim::Question::AwaitCloses:
    case shim::Question::WillWriteFile:
      break;
    case shim::Question::Variable:
      if (index < std::size(shim::kAskedVariables))
        return start_of(variable_of(thread, shim::kAskedVariables[index]));
  }
  return 0;
}

}  // namespace keyspan::tracer
