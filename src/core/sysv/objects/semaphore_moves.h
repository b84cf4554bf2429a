#pragma once

#include <span>
#include <vector>

#include "model/machine.h"
#include "sysv/call.h"

namespace keyspan::sysv {

// When a set's values last rose and fell. In a large set several share a record, so a date may be too late.
class SemaphoreMoves {
 public:
  void note(std::span<const SemOp> applied, Moment now) {
    for (const SemOp& op : applied) {
      if (op.change != 0) note(op.number, op.change > 0, now);
    }
  }

  void note(std::span<const uint16_t> replaced, Moment now) {
    for (const uint16_t number : replaced) {
      for (const bool rises : {true, false}) note(number, rises, now);
    }
  }

  // For a take, or a wait for zero.
  Moment last_help_for(const SemOp& op) const {
    const size_t place = place_of(op.number, op.change < 0);
    return place < dates_.size() ? dates_[place] : Moment();
  }

  KS_FIELDS(dates_)

 private:
  static constexpr size_t kRecords = 16;

  static size_t place_of(uint16_t number, bool rises) { return number % kRecords * 2 + (rises ? 1 : 0); }

  void note(uint16_t number, bool rises, Moment now) {
    const size_t place = place_of(number, rises);
    if (place >= dates_.size()) dates_.resize(place + 1);
    dates_[place] = now;
  }

  std::vector<Moment> dates_;
};

}  // namespace keyspan::sysv
