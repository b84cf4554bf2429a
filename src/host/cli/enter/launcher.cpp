// On one machine, the ranks of a parallel launcher have one parent. On a cluster they have a daemon on each
// machine, so their parent's id must come from what those daemons have in common.

#include <algorithm>

#include "cli/enter/enter.h"
#include "os/proc.h"
#include "shim/process/process.h"
#include "tracer/groups.h"

namespace keyspan::enter {
namespace {

using namespace std::string_literals;

// Of MPICH's launcher and Intel's, Open MPI's before 2.0, Flux's and PALS's.
constexpr const char* kRankVariables[] = {"PMI_RANK", "PMI_ID", "OMPI_COMM_WORLD_RANK", "FLUX_TASK_RANK",
                                          "PALS_RANKID"};

// By which those name a start. The first three may run under the last two.
constexpr const char* kStartVariables[] = {"I_MPI_HYDRA_UUID", "OMPI_MCA_ess_base_jobid",
                                           "OMPI_MCA_orte_ess_jobid", "PALS_APID", "FLUX_JOB_ID"};

size_t hash_of_variables(std::initializer_list<const char*> names) {
  std::string values;
  for (const char* name : names) values.append(callers_variable(name)) += '\n';
  return std::hash<std::string>()(values);
}

// MPICH's mpiexec gives its own address to each of its daemons. 0 for any other launcher.
size_t hash_of_control_port(pid_t launcher) {
  const std::string option = "\0--control-port\0"s;
  const std::string words = os::read_proc(launcher, "cmdline");
  const size_t at = words.find(option);
  return at == std::string::npos ? 0 : std::hash<std::string_view>()(&words[at + option.size()]);
}

// Ranks that show nothing else still belong together, and a key space can keep two such jobs apart.
size_t hash_of_start(pid_t launcher) {
  if (const size_t port = hash_of_control_port(launcher)) return port;
  for (const char* name : kStartVariables) {
    if (!callers_variable(name).empty()) return hash_of_variables({name});
  }
  return 0;
}

size_t identify(pid_t launcher) {
  // What a script has only inherited from such a daemon does not make it one.
  const std::string inherited = '\0' + os::read_proc(launcher, "environ");
  const auto sets = [&](const char* name) {
    const std::string value(callers_variable(name));
    return !value.empty() && inherited.find("\0"s + name + '=' + value + '\0') == std::string::npos;
  };
  if (sets("PMIX_NAMESPACE")) return hash_of_variables({"PMIX_NAMESPACE"});
  if (sets("SLURM_STEP_ID")) return hash_of_variables({"SLURM_JOB_ID", "SLURM_STEP_ID"});
  if (std::ranges::any_of(kRankVariables, sets)) return hash_of_start(launcher);
  if (sets("PBS_TASKNUM")) return hash_of_variables({"PBS_JOBID"});
  if (sets("LSF_PM_TASKID")) return hash_of_variables({"LSB_JOBID"});
  return tracer::offset_of_machine() + launcher;
}

}  // namespace

pid_t launchers_id() {
  return shim::kFirstOutsideParent + static_cast<pid_t>(identify(getppid()) % shim::kOutsideParents);
}

}  // namespace keyspan::enter
