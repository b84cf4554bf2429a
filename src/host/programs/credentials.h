#pragma once

#include <sys/socket.h>

#include "programs/proc.h"
#include "programs/stamp.h"

namespace keyspan::programs {

// The other end of a Unix socket, as it was when it connected.
struct Peer {
  ucred ids{};
  std::vector<uint32_t> groups;
  os::Fd pidfd;

  // Whether the thread has those ids now. A connection carries none that its maker has dropped.
  bool matches(const proc::Status& status) const;
};

// Empty if the peer has ended.
std::optional<Peer> peer_of(int socket);

struct Rights {
  sysv::Credentials credentials;
  uint32_t real_uid = 0;
  bool cap_kill = false;
  bool cap_nice = false;
  bool has_user_namespace = false;  // of its own
  CredentialStamp stamp;            // for a slot: they count only while this holds
};

// A living thread of the peer's process that matches it, or 0.
pid_t matching_thread(const Peer& peer);

// What a stopped thread may do now.
Rights rights_of(pid_t host_tid, const proc::Status& status);

// What a thread that matches the peer may do. Someone else may hold the socket by now, while the peer runs a
// privileged program: so nothing that it has gained since it connected counts. The `image` of a
// Hello may show that the program itself is asking: see ImageSecret.
Rights rights_of(pid_t host_tid, const proc::Status& status, const Peer& peer, uint64_t image);

}  // namespace keyspan::programs
