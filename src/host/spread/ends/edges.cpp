#include "spread/ends/edges.h"

#include <poll.h>

#include <array>
#include <span>
#include <utility>

#include "shim/runtime/kernel.h"

namespace keyspan::spread {

using shim::marked;

void Edges::report(int ignored) {
  std::array<epoll_event, 64> edges{};
  for (long count = edges.size(); std::cmp_equal(count, edges.size());) {
    count = marked(SYS_epoll_wait, descriptor(), edges.data(), edges.size(), 0);
    for (const epoll_event& edge : std::span(edges).first(std::max(count, 0L))) {
      if (edge.data.fd == ignored) continue;
      forget(edge.data.fd);
      send_(Ready{edge.data.fd});
    }
  }
}

// A pipe that cannot be watched is tried again and again.
void Edges::await(int pipe, uint32_t events) {
  const auto [entry, is_new] = watched_.try_emplace(pipe);
  epoll_event wanted{(entry->second |= events) | EPOLLET, {.fd = pipe}};
  if (marked(SYS_epoll_ctl, descriptor(), is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, pipe, &wanted) == 0) return;
  watched_.erase(entry);
  send_(Ready{pipe});
}

// A new watch reports the state that it finds, which is no edge. That is dropped before the look.
uint32_t Edges::poll(int pipe, uint32_t events) {
  if (!watched_.contains(pipe)) {
    await(pipe, events);
    report(pipe);
  } else if ((events & ~watched_[pipe]) != 0) {
    await(pipe, events);
  }
  pollfd state{pipe, static_cast<short>(events)};
  ::poll(&state, 1, 0);
  return state.revents;
}

void Edges::forget(int pipe) {
  if (watched_.erase(pipe) != 0) marked(SYS_epoll_ctl, descriptor(), EPOLL_CTL_DEL, pipe, nullptr);
}

}  // namespace keyspan::spread
