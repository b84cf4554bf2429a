#pragma once

#include <list>

#include "pager/faults/userfault.h"

namespace keyspan::pager {

// The memory of killed programs that has outlasted their incarnation. It stays guarded, or they could read
// zeros. Its faults are failed, since a write of the agent's own would wait in one, and keep the memory, for
// ever.
class AbandonedSpaces {
 public:
  ~AbandonedSpaces();

  void add(const Userfault& userfault);
  bool empty() const { return userfaults_.empty(); }
  void sweep();

 private:
  std::list<Userfault> userfaults_;
};

}  // namespace keyspan::pager
