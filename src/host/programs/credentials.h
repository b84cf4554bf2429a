#pragma once

#include <sys/socket.h>

#include "programs/proc.h"

namespace keyspan::programs {

// The other end of a Unix socket, as it was when it connected.
struct Peer {
  ucred ids{};
  std::vector<uint32_t> groups;
  os::Fd pidfd;
};

// Empty if the peer has ended.
std::optional<Peer> peer_of(int socket);

struct Rights {
  sysv::Credentials credentials;
  uint32_t real_uid = 0;
  bool cap_kill = false;
  bool has_user_namespace = false;  // of its own
};

// What a stopped thread may do now.
Rights rights_of(pid_t host_tid, const proc::Status& status);

// What a thread of the peer could do when it connected. Someone else may hold the socket by now, while the
// peer runs a privileged program: so nothing that the peer has gained since then counts. The `image` of a
// Hello may show that the program itself is asking: see ImageSecret.
Rights rights_of(pid_t host_tid, const proc::Status& status, const Peer& peer, uint64_t image);

}  // namespace keyspan::programs
