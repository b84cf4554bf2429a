#include "programs/user_namespace.h"

#include <sys/ipc.h>

#include <cstring>
#include <sstream>

#include "os/proc.h"

namespace keyspan::programs {
namespace {

constexpr uint32_t kNoId = -1;
constexpr uint32_t kOverflowId = 65534;

enum class Way : uint8_t { Out, In };

uint32_t translate(const std::string& map, uint32_t id, Way way) {
  std::istringstream lines(map);
  for (uint32_t inside = 0, outside = 0, count = 0; lines >> inside >> outside >> count;) {
    const auto [from, to] = way == Way::Out ? std::pair(inside, outside) : std::pair(outside, inside);
    if (id - from < count) return to + (id - from);
  }
  return way == Way::Out ? kNoId : kOverflowId;
}

Bytes translate(const IdMaps& maps, const Bytes& status, Way way) {
  std::string bytes(status);
  ipc_perm owner{};
  if (bytes.size() < sizeof(owner)) return status;
  std::memcpy(&owner, bytes.data(), sizeof(owner));
  for (uid_t* user : {&owner.uid, &owner.cuid}) *user = translate(maps.users, *user, way);
  for (gid_t* group : {&owner.gid, &owner.cgid}) *group = translate(maps.groups, *group, way);
  std::memcpy(bytes.data(), &owner, sizeof(owner));
  return Bytes(std::move(bytes));
}

}  // namespace

IdMaps::IdMaps(pid_t host_tid)
    : users(os::read_proc(host_tid, "uid_map")), groups(os::read_proc(host_tid, "gid_map")) {}

Bytes with_machine_ids(pid_t host_tid, const Bytes& status) {
  return translate(IdMaps(host_tid), status, Way::Out);
}
Bytes with_own_ids(pid_t host_tid, const Bytes& status) { return with_own_ids(IdMaps(host_tid), status); }
Bytes with_own_ids(const IdMaps& maps, const Bytes& status) { return translate(maps, status, Way::In); }

}  // namespace keyspan::programs
