#include "programs/credentials.h"

#include <absl/container/flat_hash_map.h>
#include <elf.h>
#include <linux/capability.h>

#include <algorithm>

#include "abi/image_secret.h"
#include "os/bounded_call.h"
#include "os/proc.h"

namespace keyspan::programs {
namespace {

constexpr int kPeerPidfd = 77;  // SO_PEERPIDFD, since Linux 6.5

constexpr Duration kTimeToRead = 50ms;

// The process chooses the address, so the read may wait for ever. It then has no proof.
bool is_proof_of_exec(pid_t host_tid, uid_t user, uint64_t image) {
  static absl::flat_hash_map<uid_t, os::BoundedCaller> readers;
  const auto check = [host_tid, image] {
    ImageSecret secret;
    const std::optional<uint64_t> address = os::auxiliary_value(host_tid, AT_RANDOM);
    return address &&
           pread(os::open_proc(host_tid, "mem").get(), &secret, sizeof(secret),
                 static_cast<off_t>(*address)) == sizeof(secret) &&
           secret.image() == image;
  };
  return readers[user](check, kTimeToRead).value_or(false);
}

}  // namespace

std::optional<Peer> peer_of(int socket) {
  Peer peer;
  int pidfd = -1;
  socklen_t size = sizeof(pidfd);
  if (getsockopt(socket, SOL_SOCKET, kPeerPidfd, &pidfd, &size) < 0) return std::nullopt;
  peer.pidfd = os::Fd(pidfd);
  size = sizeof(peer.ids);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer.ids, &size) < 0) return std::nullopt;
  size = 0;
  getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, nullptr, &size);  // asks for the size
  peer.groups.resize(size / sizeof(uint32_t));
  if (getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, peer.groups.data(), &size) < 0) return std::nullopt;
  return peer;
}

bool Peer::matches(const proc::Status& status) const {
  return status.effective_uid == ids.uid && status.effective_gid == ids.gid && status.groups == groups;
}

pid_t matching_thread(const Peer& peer) {
  const auto matches = [&](pid_t tid) {
    const std::optional<proc::Status> status = proc::status(tid);
    return status && peer.matches(*status) && CredentialStamp(tid).holds();
  };
  const std::vector<pid_t> threads = os::threads_of(peer.ids.pid);
  const auto found = std::ranges::find_if(threads, matches);
  return found == threads.end() ? 0 : *found;
}

Rights rights_of(pid_t host_tid, const proc::Status& status) {
  // Anyone can have every capability in a user namespace of their own.
  static const ino_t own_namespace = proc::namespace_of(getpid(), "user");
  const bool counts = proc::namespace_of(host_tid, "user") == own_namespace;
  const auto has = [&](int capability) { return counts && (status.capabilities >> capability & 1) != 0; };
  return {.credentials = {.uid = status.effective_uid,
                          .gid = status.effective_gid,
                          .groups = status.groups,
                          .cap_ipc_owner = has(CAP_IPC_OWNER),
                          .cap_ipc_lock = has(CAP_IPC_LOCK),
                          .cap_sys_admin = has(CAP_SYS_ADMIN),
                          .cap_sys_resource = has(CAP_SYS_RESOURCE),
                          .fs_gid = status.fs_gid != status.effective_gid ? std::optional(status.fs_gid)
                                                                          : std::nullopt,
                          .fs_uid = status.fs_uid != status.effective_uid ? std::optional(status.fs_uid)
                                                                          : std::nullopt,
                          .cap_dac_override = has(CAP_DAC_OVERRIDE),
                          .cap_fowner = has(CAP_FOWNER)},
          .real_uid = status.real_uid,
          .cap_kill = has(CAP_KILL),
          .cap_nice = has(CAP_SYS_NICE),
          .has_user_namespace = !counts};
}

Rights rights_of(pid_t host_tid, const proc::Status& status, const Peer& peer, uint64_t image) {
  proc::Status then = status;
  const bool has_more = status.capabilities != 0 || status.real_uid != peer.ids.uid;
  if (peer.ids.uid != 0 && has_more && proc::gained_privileges(host_tid) &&
      !is_proof_of_exec(host_tid, peer.ids.uid, image)) {
    then.capabilities = 0;
    then.real_uid = then.fs_uid = peer.ids.uid;
  }
  return rights_of(host_tid, then);
}

}  // namespace keyspan::programs
