#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <list>

#include "sysv/objects/segment.h"
#include "sysv/objects/semaphore_set.h"

namespace keyspan::sysv {

// The kernel holds nobody while it splits or merges a mapping, nor at every exec or unmapping. So whatever
// shows a segment's count of mappings waits here, until the nodes that map it have counted again.
//
// A node has one question open at a time for each key space, and all that arrives meanwhile shares the next.
// Calls for one segment's status share a round too, so a crowd of them costs little more than one.
//
// A call that a change has overtaken waits for another round, as often as that takes. It then bars later
// attaches, unless a node is suspected. A fork is counted at once, but its answer is barred, which keeps its
// process from making another.
//
// Nor is a thread held while its call is parked. So a count of a set's sleepers waits here too, until the
// nodes with such calls have looked whether their threads have stopped.
class Recount {
 public:
  explicit Recount(Kind kind) : kind_(kind) {}

  struct HeldSurvey {
    Origin from;
    Survey survey;
    Ticket entered = 0;  // as Call's

    KS_FIELDS(from, survey, entered)
  };
  using Held = std::variant<Call, HeldSurvey>;

  // Numbers arrivals.
  Ticket stamp() { return ++clock_; }

  // These are true if it must wait, and then take it.
  bool hold_call(const SemaphoreSet& set, Call& call, const StepContext& context);
  bool hold_call(const Segment& segment, Call& call, const StepContext& context);
  bool hold_survey(const Origin& from, const Survey& survey, std::vector<Origin> sharers,
                   const StepContext& context);

  // True if the call waited here.
  bool withdraw(const Origin& from, CallId call, const StepContext& context);

  void on_answer(const Origin& from, const Recounted& answer, const StepContext& context);
  void expel(const Origin& origin);

  // What need wait no longer, oldest first.
  std::vector<Held> release(const StepContext& context);

  void check_invariants(const StepContext& context) const;

  KS_FIELDS(clock_, progress_, waits_)

 private:
  using Sharer = std::pair<Origin, KeySpaceId>;

  // Each is an arrival.
  struct Progress {
    Ticket counted = 0;
    Ticket asked = 0;  // of the open question, or 0
    Ticket wanted = 0;

    KS_FIELDS(counted, asked, wanted)
  };

  struct Round {
    std::vector<Origin> awaited;
    KeySpaceId space = kDefaultSpace;
    Ticket since = 0;
    bool binds = true;  // or else it waits for no suspect, and its call is then looked at again

    KS_FIELDS(awaited, space, since, binds)
  };

  struct Wait {
    std::vector<Held> held;  // never empty
    Round round;

    KS_FIELDS(held, round)
  };

  // Every node that maps the segment has counted since then.
  struct Counted {
    uint64_t segment = 0;
    Ticket since = 0;
  };

  bool hold_stat(const Segment& segment, Call& call, const StepContext& context);
  bool hold(Call& call, Round round, const StepContext& context);
  void bar(Call call, const Round& barrier);
  bool drop(absl::FunctionRef<bool(const Held&)> is_over);  // true if any was
  bool have_all_counted(const Segment& segment, Ticket since);
  Round round_for(const Segment& segment, const Call& call, const StepContext& context) const;
  bool has_counted(const Origin& origin, const Round& round) const;
  bool is_excused(const Origin& origin, const Round& round, const StepContext& context) const;
  bool ask(Round& round, const StepContext& context);  // false if it awaits nobody
  void put_question(const Sharer& sharer, Progress& progress, const StepContext& context) const;
  const Round* barrier_before(const Call& call, const StepContext& context) const;

  Kind kind_;
  Ticket clock_ = 0;
  absl::btree_map<Sharer, Progress> progress_;
  std::list<Wait> waits_;
  std::optional<Counted> last_counted_;  // only a cache
};

}  // namespace keyspan::sysv
