#pragma once

// A shard lends one space's keys to a node, which then answers gets of them by itself. Until the node returns
// the loan, is expelled, or the term ends, the shard does nothing that would change such an answer. See
// journal/decisions/lending-keys.md.

#include <algorithm>

#include "model/settings.h"
#include "sysv/listing/listing.h"

namespace keyspan::sysv {

// The node counts it from when it asks, and the shard from when it lends.
inline Duration loan_term(const Settings& settings) { return std::min<Duration>(settings.lease, 3s); }

// Names one loan among all that a node has asked a shard for.
struct LoanId {
  KeySpaceId space = kDefaultSpace;
  uint64_t number = 0;

  KS_FIELDS(space, number)
};

// What the result of a get depends on.
struct LentKey {
  Kind kind = Kind::Set;
  Header header;
  uint64_t largest_size = 0;  // that a get may ask for

  KS_FIELDS(kind, header.key, header.id, header.uid, header.gid, header.cuid, header.cgid, header.mode,
            largest_size)
};

// ---- Commands ----

// Answered with a KeyLoan, or not at all if the shard cannot lend now.
struct BorrowKeys {
  LoanId loan;

  KS_FIELDS(loan)
};

struct ReturnKeys {
  LoanId loan;

  KS_FIELDS(loan)
};

// Answers a LoanTimer.
struct ExpireLoans {
  KS_NO_FIELDS
};

// ---- Notices ----

// Begins a loan, or adds to it.
struct KeyLoan {
  LoanId loan;
  std::vector<LentKey> keys;

  KS_FIELDS(loan, keys)
};

// Answered at once with ReturnKeys.
struct RecallKeys {
  LoanId loan;

  KS_FIELDS(loan)
};

// To a keeper, since a shard has no timer of its own.
struct LoanTimer {
  Duration delay{};

  KS_FIELDS(delay)
};

using LoanNotice = std::variant<KeyLoan, RecallKeys, LoanTimer>;

}  // namespace keyspan::sysv
