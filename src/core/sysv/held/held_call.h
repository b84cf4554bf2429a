#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/check.h"
#include "model/sealing.h"
#include "sysv/call.h"
#include "sysv/held/disturbance.h"

namespace keyspan::sysv {

// A call, as its thread's node sees it. The Caller follows its way to its home and back.
class HeldCall {
 public:
  enum class Phase : uint8_t {
    Held,         // the kernel holds its thread in an ioctl
    CatchingUp,   // with its home, so that it can be parked
    Parked,       // its thread has been let go, to make a new ioctl
    Interrupted,  // it is held, and its home has been asked to end it
    Deserted,     // its thread has gone elsewhere while it was parked, and it has been withdrawn
  };

  enum class Sort : uint8_t {
    Inert,   // nobody else could tell if it were dropped
    Change,  // which cannot sleep
    Semop,
    Message,
  };

  // The one that the kernel sends for an ioctl, whatever has woken its thread.
  struct Interrupt {
    uint64_t sleeps_broken = 0;  // its process's count at the time
    bool is_excused = false;     // the node's own freeze may have sent it
  };

  struct Parking {
    size_t digest = 0;  // of the thread's request
    Time since;
    std::optional<Duration> processor_time;  // of the thread, at the first look since then
  };

  // A receive's buffer that the agent must write itself.
  struct Inbox {
    bool is_in_segment = false;
    size_t fetched = 0;   // bytes, for the offer that waits
    Sealer keep;          // of those pages
    unsigned misses = 0;  // fetches for that offer that left one missing
    bool is_fetching = false;
    bool has_lost_page = false;
  };

  Phase phase() const { return phase_; }
  bool is_held() const { return phase_ != Phase::Parked && phase_ != Phase::Deserted; }
  bool is_ending() const { return phase_ == Phase::Interrupted || phase_ == Phase::Deserted; }
  bool may_sleep() const { return sort == Sort::Semop || sort == Sort::Message; }
  bool is_excused() const { return interrupt && interrupt->is_excused; }

  void move_to(Phase next) {
    KS_CHECK(may_move(phase_, next));
    phase_ = next;
  }

  CallId id = 0;
  Sort sort = Sort::Inert;
  bool is_handled = false;  // a handler has run since the program made it, so it must not sleep
  Time deadline = kNever;   // of its time-out
  std::optional<Interrupt> interrupt;
  bool yields = false;                       // it has refused an offer, since a signal comes first
  Disturbance cause = Disturbance::Unknown;  // once it is ending
  bool is_chosen = false;                    // by the kernel, to run a handler
  Parking parking;
  std::optional<Inbox> inbox;
  std::vector<std::shared_ptr<void>> awaited;  // see HeldCalls::settle

 private:
  // It can end in any phase. Nothing takes back the request to end it.
  static constexpr bool may_move(Phase from, Phase to) {
    using enum Phase;
    switch (from) {
      case Held:
        return to == CatchingUp || to == Interrupted;
      case CatchingUp:
        return to == Held || to == Parked || to == Interrupted;
      case Parked:
        return to == Held || to == Deserted;
      case Deserted:
        return to == Interrupted;
      case Interrupted:
        return false;
    }
    return false;
  }

  Phase phase_ = Phase::Held;
};

}  // namespace keyspan::sysv
