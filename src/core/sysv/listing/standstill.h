#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// Holds one shard's creations, removals and last detaches while a node counts the objects of their space: see
// Gatherer::survey_one_moment. A suspected node holds nothing.
class Standstill {
 public:
  // These two return the calls that need wait no longer, oldest first.
  std::list<Call> on_survey(const Origin& from, const Survey& survey, const StepContext& context);
  std::list<Call> set_standing(const Origin& origin, Standing standing);

  // These two are true if the call must wait, and then take it.
  bool hold(Call& call);
  bool hold_detach(Call& call, KeySpaceId space);

  // True if it was a removal that waited here.
  bool withdraw(const Origin& from, CallId call, const StepContext& context);

  KS_FIELDS(counts_, held_)

 private:
  struct Count {
    KeySpaceId space = 0;
    Origin counter;
    CallId survey = 0;

    auto operator<=>(const Count&) const = default;
    KS_FIELDS(space, counter, survey)
  };

  bool is_counted(const Call& call) const;
  std::list<Call> release();

  absl::btree_set<Count> counts_;
  std::list<Call> held_;
};

}  // namespace keyspan::sysv
