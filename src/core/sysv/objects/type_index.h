#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "base/debris.h"
#include "sysv/protocol.h"

namespace keyspan::sysv {

bool matches(const Receive& receive, int64_t type);

// Finds the message that a msgrcv selects, in logarithmic time.
class TypeIndex {
 public:
  void insert(int64_t type, Ticket message);
  void erase(int64_t type, Ticket message);

  // What a receiver that came at `arrival` gets: the best of the messages older than that, else the first
  // match.
  std::optional<Ticket> select(const Receive& receive, Ticket arrival = UINT64_MAX) const;

  KS_FIELDS(by_type_.contents(), oldest_.contents())

 private:
  std::optional<Ticket> oldest_of(int64_t type) const;

  Piecemeal<absl::btree_set<std::pair<int64_t, Ticket>>> by_type_;
  Piecemeal<absl::btree_set<std::pair<Ticket, int64_t>>> oldest_;  // of each type
};

}  // namespace keyspan::sysv
