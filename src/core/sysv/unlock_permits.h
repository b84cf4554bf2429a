#pragma once

// An unlock permit lets a process give back a SEM_UNDO lock without waiting for the home's answer.
//
// It comes with a take that leaves at zero a semaphore that is in use as a lock, if it has no other holder,
// and no sleeper but lone takes. Giving back is then just what the holder's undo would do, so a crash of its
// node loses nothing. The home recalls the permit before any call that could see the semaphore or make the
// unlock fail. Only a lone take may still go to sleep there, since the unlock wakes it.

#include <absl/container/btree_map.h>

#include "sysv/semaphores.h"

namespace keyspan::sysv {

// The home's record, for one set.
class IssuedPermits {
 public:
  // After a recall the set is not being used for plain locks, and a permit would slow its other calls.
  static constexpr uint32_t kPauseAfterRecall = 32;

  // For a take that qualifies. Returns `ticket`, or 0 if it gets none.
  Ticket issue(const Call& take, Ticket ticket);

  // Recalls the permits that are in the call's way. True if there are any.
  bool recall_for(const Call& call, int32_t set, const StepContext& context);

  bool any_recalled() const { return recalled_ > 0; }
  bool covers(const Call& give_back) const;
  std::optional<Origin> holder_of(uint16_t number) const;
  void end(uint16_t number);
  void end(uint16_t number, Ticket ticket);

  KS_FIELDS(permits_, recalled_, pause_)

 private:
  struct Issued {
    ListName holder;
    Ticket ticket = 0;
    int32_t units = 0;
    bool recalled = false;

    KS_FIELDS(holder, ticket, units, recalled)
  };

  absl::btree_map<uint16_t, Issued> permits_;
  uint32_t recalled_ = 0;  // of those
  uint32_t pause_ = 0;     // takes
};

// A node's permits.
class HeldPermits {
 public:
  struct Take {
    Subject subject;
    Operate operate;
  };

  // Null unless the call could earn a permit.
  static std::unique_ptr<Take> take_in(const Invoke& invoke);

  void add(const Take& take, Ticket ticket);

  // True if the call only gives back what permits cover. That uses them up.
  bool redeem(const Invoke& invoke);

  // Gives up those that the home would recall for this call.
  std::vector<PermitName> give_up_for(const Invoke& invoke);

  void drop(const PermitName& name);
  void drop_if(absl::FunctionRef<bool(int32_t set, UndoList list)> matches);

 private:
  struct Held {
    Subject subject;
    Ticket ticket = 0;
    int32_t units = 0;
  };

  absl::btree_map<int32_t, absl::btree_map<uint16_t, Held>> permits_;  // by set and semaphore
};

// Whether it only takes, and its undo would give all of that back.
bool is_lock(std::span<const SemOp> ops);

}  // namespace keyspan::sysv
