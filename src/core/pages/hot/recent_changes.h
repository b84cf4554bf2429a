#pragma once

#include <vector>

#include "model/machine.h"
#include "pages/memory.h"

namespace keyspan::pages {

// Which parts of a pinned page the last few remote executions changed, and when.
class RecentChanges {
 public:
  explicit RecentChanges(const Moment& start = {}) : start_(start) {}

  void add(std::span<const char, kPageSize> before, std::span<const char, kPageSize> after,
           const Moment& now);

  // Everything, if the record does not go back that far.
  x86::Grains since(const Moment& then) const;

  KS_FIELDS(start_, changes_)

 private:
  struct Change {
    Time time;
    std::vector<uint8_t> grains;

    KS_FIELDS(time, grains)
  };

  Moment start_;  // every later change is listed
  std::vector<Change> changes_;
};

}  // namespace keyspan::pages
