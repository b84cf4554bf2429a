#pragma once

#include <optional>

#include "abi/pager_protocol.h"
#include "shim/ipc/seat.h"
#include "shim/memory/views.h"
#include "shim/runtime/descriptors.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {

// A connection to the pager for the length of one call, with handlers held back. It is the Target of
// abi/attach_steps.h.
class PagerLink {
 public:
  PagerLink() = default;
  PagerLink(const PagerLink&) = delete;
  ~PagerLink() { hang_up(); }

  // Puts the address space under guard, unless it is. Returns 0 or -errno.
  long guard();

  static long map_view(uint64_t length, int memfd) { return shim::map_view(length, memfd); }
  long ask(pager::Request request, int send = -1, int* received = nullptr);

  template <class... Arguments>
  long call(long number, Arguments... arguments) {
    return raw(number, arguments...);
  }

  // For a request that can be done without, since ask() ends a program that cannot reach the agent.
  bool can_connect();

  // Whether another thread has closed the connection's descriptor. Every request then fails.
  bool was_closed();

 private:
  void await_reply();
  long proceed(uint64_t attach);
  void hang_up();

  SignalsBlocked blocked_{SignalsBlocked::OnlyHandled()};
  std::optional<DescriptorsBorrowed> borrowed_;  // from the first request on
  int socket_ = -1;
  bool answered_ = false;
  bool was_closed_ = false;
};

// Makes a request as a call, so that it is whole even if the thread is killed. Returns 0 or -errno.
long ask_pager_held(pager::Request request, Need need = Need::Essential);

// Follows an unmapping. A stop that comes from now on is not seen before the segments' homes have heard.
inline void await_detaches() { ask_pager_held({.verb = pager::Verb::Unmapped}, Need::Optional); }

}  // namespace keyspan::shim
