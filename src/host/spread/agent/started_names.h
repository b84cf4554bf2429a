#pragma once

#include <deque>
#include <set>
#include <string>

#include "spread/plan.h"

namespace keyspan::agent {

// Which of their plans' programs recent jobs have started here, or in workers that they sent from here.
class StartedNames {
 public:
  // False if that was known.
  bool note(uint64_t job, std::string_view name);

  // What is noted for a forked child. No program has such a name.
  static std::string child_of(const std::string& master) { return master + '/'; }

  // The plan's other programs, as lines for its user. Empty if there are none.
  std::string missing_from(const spread::Plan& plan) const;

 private:
  using Entry = std::pair<uint64_t, size_t>;  // a job, and a name's hash

  std::set<Entry> entries_;
  std::deque<Entry> by_age_;
};

}  // namespace keyspan::agent
