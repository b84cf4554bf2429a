#include "spread/agent/mounts.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "abi/entry_protocol.h"
#include "os/proc.h"

namespace keyspan::agent {
namespace {

struct Mount {
  std::string id, parent, device, root, place, options, type, source, file_systems_options;
};

using Table = std::vector<Mount>;

Table table_of(pid_t process) {
  Table table;
  for (const absl::string_view line :
       absl::StrSplit(os::read_proc(process, "mountinfo"), '\n', absl::SkipEmpty())) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const size_t count = fields.size();
    table.push_back({fields.at(0), fields.at(1), fields.at(2), fields.at(3), fields.at(4), fields.at(5),
                     fields[count - 3], fields[count - 2], fields[count - 1]});
  }
  if (table.empty()) throw std::runtime_error("its mounts cannot be read");
  return table;
}

[[noreturn]] void refuse_own(const std::string& place) {
  throw std::runtime_error(fmt::format("it has a mount of its own at {:?}", place));
}

// Leaves out the folders that `keyspan run` covers.
absl::flat_hash_set<std::string> comparable(const Table& table) {
  absl::flat_hash_set<std::string> mounts;
  for (const Mount& mount : table) {
    const std::string place = mount.place + '/';
    if (mount.source != warden::kOwnShm && !place.starts_with("/proc/") &&
        !place.starts_with(std::string(warden::kNodeDirectory) + '/'))
      mounts.insert(fmt::format("{} {} {} {}", mount.place, mount.device, mount.root, mount.options));
  }
  return mounts;
}

bool shows_ipc(std::string_view place) {
  constexpr std::string_view kPlaces[] = {"/proc/sysvipc", "/proc/sys/kernel/sem", "/proc/sys/kernel/msg",
                                          "/proc/sys/kernel/shm"};
  return std::ranges::any_of(kPlaces, [&](std::string_view start) { return place.starts_with(start); });
}

// Only the topmost /proc is in sight, with the mounts on it.
std::string check_proc(const Table& table) {
  const auto top = std::ranges::find_if(table, [&](const Mount& mount) {
    return mount.place == "/proc" && std::ranges::none_of(table, [&](const Mount& other) {
             return other.place == mount.place && other.parent == mount.id;
           });
  });
  if (top == table.end() || top->type != "proc" || top->root != "/" || !top->options.starts_with("rw"))
    refuse_own("/proc");
  for (const Mount& mount : table) {
    if (mount.parent == top->id && !shows_ipc(mount.place)) refuse_own(mount.place);
  }
  std::string carried;
  const std::vector<std::string> options = absl::StrSplit(top->file_systems_options, ',');
  for (const std::string& option : options) {
    if (option.starts_with("subset=")) refuse_own("/proc");
    if (option.starts_with("hidepid=") || option.starts_with("gid=")) carried += option + ',';
  }
  return carried.find("hidepid=") == std::string::npos ? "" : carried;
}

}  // namespace

// The machine's are read before and after the process's, since they may change meanwhile.
std::string check_mounts(pid_t process) {
  const absl::flat_hash_set<std::string> before = comparable(table_of(getpid()));
  const Table table = table_of(process);
  const absl::flat_hash_set<std::string> own = comparable(table);
  if (own == before) return check_proc(table);
  const absl::flat_hash_set<std::string> after = comparable(table_of(getpid()));
  const auto place_of = [](const std::string& mount) { return mount.substr(0, mount.find(' ')); };
  for (const std::string& mount : own) {
    if (!before.contains(mount) && !after.contains(mount)) refuse_own(place_of(mount));
  }
  for (const std::string& mount : before) {
    if (!own.contains(mount) && after.contains(mount))
      throw std::runtime_error(fmt::format("it lacks the machine's mount at {:?}", place_of(mount)));
  }
  return check_proc(table);
}

}  // namespace keyspan::agent
