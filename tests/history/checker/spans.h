#pragma once

#include <algorithm>
#include <map>

#include "history/record.h"

namespace history {

// A union of stretches of time.
class Spans {
 public:
  void add(Nanos from, Nanos to) {
    if (from > to) return;
    auto next = starts_.lower_bound(from);
    for (; next != starts_.end() && next->second <= to; next = starts_.erase(next)) {
      from = std::min(from, next->second);
      to = std::max(to, next->first);
    }
    starts_[to] = from;
  }

  bool covers(Nanos from, Nanos to) const {
    const auto span = starts_.upper_bound(to);
    return span != starts_.end() && span->second < from;
  }

  bool touches(Nanos from, Nanos to) const {
    const auto span = starts_.lower_bound(from);
    return span != starts_.end() && span->second <= to;
  }

 private:
  std::map<Nanos, Nanos> starts_;  // by end
};

}  // namespace history
