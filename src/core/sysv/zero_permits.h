#pragma once

// At one kind of barrier, each thread takes a unit and then waits for zero. A zero permit lets the node that
// arrives last answer its own threads' waits, so that they pass one call sooner.
//
// The home keeps the semaphore at zero until the node surrenders the permit, and hears of those waits after
// they have returned. Only one node can have it, since nothing could tell which of two nodes' waits came
// last, and GETPID must.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "sysv/step_context.h"

namespace keyspan::sysv {

// The semaphore, if the call is a lone wait for zero without SEM_UNDO.
std::optional<uint16_t> awaited_zero(const Invoke& invoke);

// The home's record, for one set. It follows each semaphore on which some thread has waited for zero.
class IssuedZeroPermits {
 public:
  // For a call that awaited_zero() accepts. True if it may have returned under a permit.
  bool note_arrival(const Call& wait, int32_t value);

  // For a lone take that has left `value`.
  void note_take(const Call& take, int32_t value);

  // For a semaphore that stays at zero until some call names it. Gives a permit if one is due.
  void consider(uint16_t number, const Header& set, Ticket ticket, const StepContext& context);

  // Recalls the permits that are in the call's way. True if there are any.
  bool recall_for(const Call& call, int32_t set, const StepContext& context);

  void end(const PermitName& name);
  void expel(const Origin& origin);

  bool follows(uint16_t number) const { return barriers_.contains(number); }
  int64_t footprint() const;

  KS_FIELDS(barriers_, permits_, last_waits_, takers_)

 private:
  struct Barrier {
    absl::btree_set<std::pair<Origin, int32_t>> takers;  // threads of this round that have not yet waited
    int32_t left = 0;                                    // by the last take
    bool proven = false;                                 // in the last round, all of them did

    KS_FIELDS(takers, left, proven)
  };

  struct Issued {
    Origin holder;
    Ticket ticket = 0;
    bool recalled = false;

    KS_FIELDS(holder, ticket, recalled)
  };

  absl::btree_map<uint16_t, Barrier> barriers_;
  absl::btree_map<uint16_t, Issued> permits_;
  absl::btree_map<Origin, CallId> last_waits_;  // the highest that has arrived
  uint32_t takers_ = 0;                         // of all barriers
};

// A node's permits.
class HeldZeroPermits {
 public:
  struct Wait {
    CallId call = 0;
    int32_t set = 0;
    uint16_t number = 0;
    Credentials credentials;
  };

  struct Use {
    bool succeeds = false;
    std::optional<PermitName> spent;  // to be surrendered behind the wait
  };

  // Null unless a permit could answer the call.
  static std::unique_ptr<Wait> wait_in(const Invoke& invoke);

  void add(const ZeroPermit& permit) { permits_[{permit.name.set, permit.name.number}] = permit; }

  // For a wait that has been submitted, and had not reached the home when it gave the permit.
  Use use(const Wait& wait);

  void drop(const PermitName& name) { permits_.erase({name.set, name.number}); }
  void drop_if(absl::FunctionRef<bool(int32_t set)> matches);

 private:
  absl::btree_map<std::pair<int32_t, uint16_t>, ZeroPermit> permits_;
};

}  // namespace keyspan::sysv
