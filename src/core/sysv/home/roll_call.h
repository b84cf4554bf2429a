#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <optional>

#include "sysv/home/inquiry.h"

namespace keyspan::sysv {

// What a call would do to its object if it ran now.
enum class Bearing : uint8_t {
  None,    // it only keeps a node's books
  List,    // a listing or a count, which stands in no line; see stops_listings
  Pass,    // a look-up, a receive or a blocked send, which only a late Govern could alter
  Vacate,  // the same, but it makes room that a send may have lacked
  Sleep,   // a semop that blocks
  Look,    // it shows the state, if only by failing
  Add,     // a send, or a post that gives each sleeper what it would have found had it come later
  Fill,    // a send that may need the room of a Vacate
  Change,  // any other semop that succeeds, or an attach
  Govern,  // a creation, or a control that changes something
};

// A call may reach its home after its thread has died or stopped, and after other calls that followed from
// that. It must not take effect behind those. So a change runs only if its thread was seen alive since every
// call that has run arrived. Otherwise it is summoned, and waits here until its node says that the thread is
// present. It overlooks only those that pass, and as an Add those that have just gone to sleep.
//
// What arrives meanwhile stands in line behind it, and is summoned at once. So a call waits for one round
// trip, however long the line. Nobody waits for a suspect.
class RollCall {
 public:
  struct Place {
    std::variant<Call, Inquiry::HeldCommand> held;
    Ticket stamp = 0;
    Ticket rank = 0;                 // orders the line; what entered later than this is behind it
    std::optional<OfferId> summons;  // until it is answered
    bool stops_all = false;          // nothing may pass it
    bool stops_listings = false;

    const Origin& from() const;
    bool stands_aside(const StepContext& context) const {
      return summons && context.suspects.contains(from());
    }
    KS_FIELDS(held, stamp, rank, summons, stops_all, stops_listings)
  };

  // Something that arrived then is running.
  void note(Bearing bearing, const Origin& from, Ticket arrived);

  bool must_wait(const Call& call, Bearing bearing, const StepContext& context) const {
    return is_in_doubt(call, bearing) || is_behind(call, bearing, context);
  }

  // These two are true if it must wait, and then take it. `stamp` is a new number from Inquiry::stamp.
  bool hold_call(Call& call, Bearing bearing, Ticket stamp, const StepContext& context);
  bool hold_interrupt(const Origin& from, const Update& interrupt, Ticket stamp, const StepContext& context);

  void summon(Call call, Bearing bearing, Ticket stamp, const StepContext& context);

  // Returns the stamp of the summons, or 0 if that is not open.
  Ticket on_present(const Origin& from, const Update& answer);

  std::optional<Call> take(const Origin& from, CallId call);

  // As Inquiry::end_early, if the call is here.
  bool end_early(const Origin& from, const Update& update, Inquiry& inquiry, const StepContext& context);

  void expel(const Origin& origin);

  // Takes the first in line, if it need wait no longer.
  std::optional<Place> release(absl::FunctionRef<bool(const Call&)> is_held_up, const StepContext& context);

  // Whether release() would give something, which it must not between steps.
  bool is_stalled(absl::FunctionRef<bool(const Call&)> is_held_up, const StepContext& context) const;

  // Whether a call that one listing has overtaken is being summoned. The next must wait, or a stream of them
  // would stop all changes.
  bool stops_listings(const StepContext& context) const;

  // Those that the next call would stand behind.
  void visit_calls(const StepContext& context, CallVisitor visit) const;

  // The object has been removed. Returns the look-ups of its key, and fails the rest.
  std::vector<Call> dismiss(const StepContext& context) const;

  KS_FIELDS(line_, all_, lined_, shown_, vacates_, listings_)

 private:
  // The latest arrivals of some bearings that have run.
  struct Marks {
    Ticket last = 0;
    Origin by;
    Ticket last_of_others = 0;

    void note(const Origin& from, Ticket arrived);
    bool may_follow_end_of(const Call& call) const;
    KS_FIELDS(last, by, last_of_others)
  };

  using Line = std::list<Place>;

  bool is_in_doubt(const Call& call, Bearing bearing) const;
  bool is_behind(const Call& call, Bearing bearing, const StepContext& context) const;
  Line::iterator find(const Origin& from, CallId call);
  Line::iterator front(const StepContext& context);

  Line line_;
  Marks all_;
  Marks lined_;  // those that cannot pass the line
  Marks shown_;  // the same at the last that did not sleep, since that may have served or counted any sleeper
  Marks vacates_;
  Marks listings_;
};

}  // namespace keyspan::sysv
