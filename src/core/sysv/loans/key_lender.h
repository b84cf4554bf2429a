#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// A shard's side of the loans of its keys: who has them, and which commands wait for their return.
class KeyLender {
 public:
  static constexpr size_t kMostKeys = 128;  // with which a loan begins

  struct Waiting {
    Origin from;
    SpaceRange spaces;
    Command command;

    KS_FIELDS(from, spaces, command)
  };

  explicit KeyLender(const Settings& settings);

  static LentKey describe(Kind kind, const Header& header, uint64_t size, const StepContext& context);

  void lend(const Origin& to, const LoanId& loan, std::vector<LentKey> keys, const StepContext& context);
  void take_back(const Origin& from, const LoanId& loan);
  void expire(const StepContext& context);
  void expel(const Origin& origin);

  // A get has come for this key. Once several borrowers' gets have, it is added to every loan of its space.
  void note_get(const Origin& from, const LentKey& key, const StepContext& context);

  // These two recall the loans that the command would make wrong. If there are any, they take it.
  bool hold_change(const Call& call, Kind kind, const Header& object, const StepContext& context);
  bool hold_change(const Origin& from, const Command& command, const SpaceRange& spaces,
                   const StepContext& context);

  // True if the call waited here.
  bool withdraw(const Origin& from, CallId call, const StepContext& context);

  bool is_idle() const { return spaces_.empty() && waiting_.empty(); }

  // Each step begins and ends with these. The second returns the commands that need wait no longer, oldest
  // first.
  void begin_step(const StepContext& context);
  std::vector<Waiting> end_step(const StepContext& context);

  KS_FIELDS(spaces_, waiting_, epoch_, timekeeper_)

 private:
  struct Loan {
    uint64_t number = 0;
    Time ends;
    bool recalled = false;

    KS_FIELDS(number, ends, recalled)
  };

  struct Space {
    absl::btree_map<Origin, Loan> loans;                      // never empty between steps
    absl::btree_map<std::pair<Kind, int32_t>, uint8_t> gets;  // by id; kGetsToLend if the key is lent

    KS_FIELDS(loans, gets)
  };

  bool has_loans(const SpaceRange& spaces) const;
  bool is_recalling(KeySpaceId space) const;

  const Duration term_;
  std::map<KeySpaceId, Space> spaces_;
  std::vector<Waiting> waiting_;
  Epoch epoch_ = 0;                   // whose head's clock the loans end by
  std::optional<Origin> timekeeper_;  // owes an ExpireLoans
};

}  // namespace keyspan::sysv
