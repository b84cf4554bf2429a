#pragma once

// Defences against what a local user can send to the agent.

#include <string_view>

#include "base/time.h"
#include "os/fd.h"

namespace keyspan::os {

// The last close of a file can sleep for as long as its maker likes, as with SO_LINGER. While this exists,
// signals cut such sleeps of the calling thread short, with EINTR. `patience` is under a second.
class Impatience {
 public:
  explicit Impatience(Duration patience = 200us);
  Impatience(const Impatience&) = delete;
  ~Impatience();
};

// A socket of the agent's in which a user's descriptors may wait unread. See dispose_of().
class ForeignFd : public Fd {
 public:
  ForeignFd() = default;
  explicit ForeignFd(Fd fd) : Fd(std::move(fd)) {}
  ForeignFd(ForeignFd&&) = default;
  ForeignFd& operator=(ForeignFd&&) = default;
  ~ForeignFd();
};

// As receive_packet(), and for streams too. What brings descriptors gives -EBADMSG and stays in the socket,
// since taking it would close them.
long receive_plain(int socket, void* data, size_t size);

// For warnings that a user can cause at will: at most one a second is logged.
void warn_sparingly(std::string_view text);

}  // namespace keyspan::os
