#include "shim/segment_door.h"

#include <pthread.h>

#include <atomic>
#include <ctime>

#include "pager/attach_steps.h"
#include "shim/agent.h"
#include "shim/segment_maps.h"

namespace keyspan::shim {
namespace {

constexpr int kDontNeedLocked = 24;  // MADV_DONTNEED that works after mlockall

// The door replaces these pages, so it takes no address that the program might want for a segment.
alignas(kPageSize) char door[pager::kDoorSize];

constinit std::atomic<bool> guarded = false;
constinit std::atomic<long> guarding = 0;  // the pid at work on it; a child of fork may find its parent's

pager::Token read_token(pager::Bell bell) {
  const auto* token = reinterpret_cast<volatile pager::Token*>(door + static_cast<size_t>(bell) * kPageSize);
  return {token->space, token->secret};
}

void pause_briefly() {
  const timespec time{0, 200'000};
  raw(SYS_nanosleep, &time, nullptr);
}

// Whichever of the two returns from fork first, the child's attachments are counted by then.
void after_fork() {
  if (may_have_segments()) ring(pager::Bell::Settle);
}

__attribute__((constructor)) void watch_forks() { pthread_atfork(nullptr, after_fork, after_fork); }

}  // namespace

void ring(pager::Bell bell) {
  if (!guarded) return;
  enroll();
  raw(SYS_madvise, door + static_cast<size_t>(bell) * kPageSize, kPageSize, kDontNeedLocked);
  read_token(bell);
}

long PagerLink::guard() {
  if (const long error = enroll()) return error;
  if (guarded) return 0;
  const long self = raw(SYS_getpid);
  while (guarding.exchange(self) == self) pause_briefly();
  const long error = guarded ? 0 : pager::guard_space(*this, reinterpret_cast<uintptr_t>(door));
  guarded = error == 0;
  guarding = 0;
  return error;
}

long PagerLink::ask(pager::Request request, int send, int* received) {
  if (guarded) request.token = read_token(pager::Bell::Settle);
  for (;; pause_briefly()) {
    if (socket_ < 0) socket_ = connect_to_agent(pager::kSocketName);
    if (socket_ < 0) return -ENOMEM;

    pager::Reply reply{};
    long size = send_packet(socket_, &request, sizeof(request), send);
    if (size > 0)
      size = receive_packet(socket_, &reply, sizeof(reply), {received, received == nullptr ? 0U : 1U});
    if (size != sizeof(reply)) {
      if (answered_) die("the agent hung up during a shared memory call; see its log");
      hang_up();  // it has too many connections
      continue;
    }
    answered_ = true;
    if (reply.reason[0] != '\0') die(reply.reason);
    if (reply.value != -EAGAIN) return reply.value;
  }
}

void PagerLink::hang_up() {
  if (socket_ >= 0) raw(SYS_close, socket_);
  socket_ = -1;
}

}  // namespace keyspan::shim
