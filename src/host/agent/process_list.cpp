#include "agent/process_list.h"

#include <sys/stat.h>

#include "abi/relay_mark.h"
#include "os/proc_stat.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::agent {

Broadcast::Json list_processes(const warden::Warden& warden, const Spreader& spreader, uint32_t user) {
  using Stat = os::ProcStat;
  const std::map<int32_t, int32_t> guests_parents = spreader.guests().parents();
  const auto tick = static_cast<double>(sysconf(_SC_CLK_TCK));
  Broadcast::Json found = Broadcast::Json::array();
  for (const pid_t pid : os::ids_in(warden.node_proc(), ".")) {
    const os::Fd folder(openat(warden.node_proc(), std::to_string(pid).c_str(), O_PATH | O_CLOEXEC));
    struct stat owner{};
    if (pid == 1 || spreader.is_stand_in(pid) || fstat(folder.get(), &owner) != 0 ||
        (user != 0 && owner.st_uid != user))
      continue;
    std::string text(1024, '\0');
    const os::Fd file(openat(folder.get(), "stat", O_RDONLY | O_CLOEXEC));
    text.resize(std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0));
    const Stat stat(text);
    const auto parent = guests_parents.contains(pid) ? guests_parents.at(pid)
                                                     : static_cast<int32_t>(stat.number(Stat::Parent));
    const bool is_witness = spreader.is_stand_in(parent) && !guests_parents.contains(pid);
    if (text.empty() || programs::is_relay(text) || is_witness) continue;
    const absl::StatusOr<warden::KeySpace> space = warden.space_tags().space_of(warden.node_proc(), pid);
    // The state is only the first thread's, which may end before the others.
    if (absl::IsNotFound(space.status()) || (stat.state() == 'Z' && stat.number(Stat::Threads) < 2)) continue;
    found.push_back(
        {{"pid", pid},
         {"parent", parent},
         {"uid", owner.st_uid},
         {"space", space.ok() ? warden.space_tags().name_of(space->id) : ""},
         {"state", std::string(1, stat.state())},
         {"cpu_seconds",
          static_cast<double>(stat.number(Stat::UserTime) + stat.number(Stat::SystemTime)) / tick},
         {"command", stat.name()}});
  }
  return {{"processes", std::move(found)}};
}

}  // namespace keyspan::agent
