#pragma once

#include <sys/epoll.h>

#include <map>

#include "os/fd.h"
#include "spread/channel.h"

namespace keyspan::spread {

// Sends Ready for a stand-in's pipe, once for each time that it is watched. One that nobody waits for wakes
// nobody.
class Edges {
 public:
  explicit Edges(Send send) : send_(std::move(send)) {}

  // Call report() when it is readable.
  int descriptor() const { return poller_.get(); }
  void report(int ignored = -1);

  // Until the pipe has one of these events, which may be at once.
  void await(int pipe, uint32_t events);

  // Gives its events, and watches for the next edge.
  uint32_t poll(int pipe, uint32_t events);

  void forget(int pipe);

 private:
  const Send send_;
  const os::Fd poller_{epoll_create1(EPOLL_CLOEXEC)};
  std::map<int, uint32_t> watched_;  // their events
};

}  // namespace keyspan::spread
