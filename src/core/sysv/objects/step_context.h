#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cerrno>

#include "model/machine.h"
#include "sysv/protocol.h"

namespace keyspan::sysv {

// Of a message queue.
struct Load {
  uint64_t messages = 0;
  uint64_t bytes = 0;

  static Load of(const Bytes& text) { return {1, text.size()}; }
  Load operator+(const Load& other) const { return {messages + other.messages, bytes + other.bytes}; }
  Load operator-(const Load& other) const { return {messages - other.messages, bytes - other.bytes}; }
  KS_FIELDS(messages, bytes)
};

// A call at its home.
struct Call : Invoke {
  Origin from;
  Ticket arrived = 0;  // see Inquiry
  uint8_t hearings = 0;
  Ticket entered = 0;   // its first `arrived`
  Ticket alive_at = 0;  // its thread was seen after this arrival; see RollCall
  bool woken = false;   // a send that has slept
  Load ever_offered;    // see MessageQueue::note_room

  // Others have spoilt a hearing of it, so later calls must wait.
  bool has_priority() const { return hearings > 1; }

  KS_FIELDS(static_cast<Invoke&>(*this), from, arrived, hearings, entered, alive_at, woken, ever_offered)
};

using CallVisitor = absl::FunctionRef<void(const Call&)>;

// For a call that was still waiting to run when its object was removed.
inline int64_t removal_error(const Call& call) { return call.woken ? -EIDRM : -EINVAL; }

// What an object may know and do during one step of its table.
struct StepContext {
  Step& step;
  const Limits& limits;
  const absl::btree_set<Origin>& suspects;
  bool assured = false;  // of replies: see Step::notify_assured

  int64_t now() const {
    return std::chrono::floor<std::chrono::seconds>(step.wall).time_since_epoch().count();
  }

  void tell(const Origin& to, CallId call, Notice::Body body) const {
    step.notify(to, encode_notice({call, std::move(body)}));
  }
  void reply(const Call& call, int64_t value, Bytes data = {}) const {
    Bytes done = encode_notice({call.id, Done{value, std::move(data), std::nullopt}});
    assured ? step.notify_assured(call.from, std::move(done)) : step.notify(call.from, std::move(done));
  }
};

// A kernel structure, as a call returns it.
template <class T>
Bytes bytes_of(const T& value) {
  return copy_bytes(&value, sizeof(value));
}

}  // namespace keyspan::sysv
