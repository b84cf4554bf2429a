#include "agent/process_list.h"

#include <sys/stat.h>

#include "abi/relay_mark.h"
#include "base/slice.h"
#include "os/proc_stat.h"
#include "sysv/keyspaces/space.h"

namespace keyspan::agent {

bool ProcessLister::poll() {
  if (!walk_ && requests_.empty()) return false;
  const Slice slice(loop_.clock());
  if (!walk_)
    walk_ = std::make_unique<Walk>(std::exchange(requests_, {}), os::ids_in(warden_.node_proc(), "."));
  const std::map<int32_t, int32_t> guests_parents = spreader_.guests().parents();
  do {
    if (walk_->next < walk_->pids.size()) {
      add(walk_->pids[walk_->next++], guests_parents);
    } else {
      answer(walk_->requests.back());
      walk_->requests.pop_back();
    }
  } while (!walk_->requests.empty() && !slice.is_over());
  if (walk_->requests.empty()) walk_.reset();
  return true;
}

void ProcessLister::answer(const Request& request) const {
  if (request.space) return request.reply({{"pids", walk_->by_space[*request.space]}});
  Broadcast::Json shown = Broadcast::Json::array();
  for (const Broadcast::Json& process : walk_->found) {
    if (request.user == 0 || process.at("uid") == request.user) shown.push_back(process);
  }
  request.reply({{"processes", std::move(shown)}});
}

void ProcessLister::add(pid_t pid, const std::map<int32_t, int32_t>& guests_parents) {
  using Stat = os::ProcStat;
  const auto tick = static_cast<double>(sysconf(_SC_CLK_TCK));
  const os::Fd folder(openat(warden_.node_proc(), std::to_string(pid).c_str(), O_PATH | O_CLOEXEC));
  struct stat owner{};
  if (pid == 1 || fstat(folder.get(), &owner) != 0) return;
  std::string text(1024, '\0');
  const os::Fd file(openat(folder.get(), "stat", O_RDONLY | O_CLOEXEC));
  text.resize(std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0));
  const Stat stat(text);
  const auto parent =
      guests_parents.contains(pid) ? guests_parents.at(pid) : static_cast<int32_t>(stat.number(Stat::Parent));
  const bool is_witness = spreader_.is_stand_in(parent) && !guests_parents.contains(pid);
  if (text.empty() || programs::is_relay(text) || is_witness) return;
  const absl::StatusOr<warden::KeySpace> space = warden_.space_tags().space_of(warden_.node_proc(), pid);
  // The state is only the first thread's, which may end before the others.
  if (absl::IsNotFound(space.status()) || (stat.state() == 'Z' && stat.number(Stat::Threads) < 2)) return;
  if (space.ok()) walk_->by_space[space->id].push_back(pid);
  if (spreader_.is_stand_in(pid)) return;
  walk_->found.push_back(
      {{"pid", pid},
       {"parent", parent},
       {"uid", owner.st_uid},
       {"space", space.ok() ? warden_.space_tags().name_of(space->id) : ""},
       {"state", std::string(1, stat.state())},
       {"cpu_seconds",
        static_cast<double>(stat.number(Stat::UserTime) + stat.number(Stat::SystemTime)) / tick},
       {"command", stat.name()}});
}

}  // namespace keyspan::agent
