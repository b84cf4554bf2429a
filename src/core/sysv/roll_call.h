#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <optional>

#include "sysv/inquiry.h"

namespace keyspan::sysv {

// What a call would do to its set or queue if it ran now.
enum class Bearing : uint8_t {
  None,    // it goes to sleep or gets an offer, and shows nothing that an earlier change could alter
  Vacate,  // the same, but it makes room that a send may have lacked
  Look,    // it shows the state, if only by failing
  Post,    // it only adds to values, and so commutes with any Post or Change
  Change,  // it takes units or adds a message
  Reset,   // a Change that is a Look as well
};

// A call may reach its home after its thread has died or stopped, and after other calls that followed from
// that. It must not take effect behind those. So a change runs only if its thread was seen alive since each
// call that has run, and with which it does not commute, arrived. Otherwise it is summoned, and waits here
// until its node says that the thread is present.
//
// What arrives meanwhile stands in line behind it, and is summoned at once. So a call waits for one round
// trip, however long the line. Nobody waits for a suspect.
class RollCall {
 public:
  struct Place {
    std::variant<Call, Inquiry::HeldCommand> held;
    Ticket stamp = 0;
    std::optional<OfferId> summons;  // until it is answered

    const Origin& from() const;
    bool stands_aside(const StepContext& context) const {
      return summons && context.suspects.contains(from());
    }
    KS_FIELDS(held, stamp, summons)
  };

  // Something that arrived then is running.
  void note(Bearing bearing, const Origin& from, Ticket arrived);

  // These two are true if it must wait, and then take it. `stamp` is a new number from Inquiry::stamp.
  bool hold_call(Call& call, Bearing bearing, Ticket stamp, const StepContext& context);
  bool hold_interrupt(const Origin& from, const Update& interrupt, Ticket stamp, const StepContext& context);

  void summon(Call call, Ticket stamp, const StepContext& context);

  // Returns the stamp of the summons, or 0 if that is not open.
  Ticket on_present(const Origin& from, const Update& answer);

  // As Inquiry::end_early, if the call is here.
  bool end_early(const Origin& from, const Update& update, Inquiry& inquiry, const StepContext& context);

  void expel(const Origin& origin);

  // Takes the first in line, if it need wait no longer.
  std::optional<Place> release(absl::FunctionRef<bool(const Call&)> must_wait, const StepContext& context);

  // Those that the next call would stand behind.
  void visit_calls(const StepContext& context, absl::FunctionRef<void(const Call&)> visit) const;

  // The object has been removed.
  void dismiss(const StepContext& context) const;

  KS_FIELDS(line_, looks_, changes_)

 private:
  // The latest arrivals of one bearing that have run.
  struct Marks {
    Ticket last = 0;
    Origin by;
    Ticket last_of_others = 0;

    void note(const Origin& from, Ticket arrived);
    bool may_follow_end_of(const Call& call) const;
    KS_FIELDS(last, by, last_of_others)
  };

  using Line = std::list<Place>;

  Line::iterator find(const Origin& from, CallId call);
  Line::iterator front(const StepContext& context);

  Line line_;
  Marks looks_;
  Marks changes_;
};

}  // namespace keyspan::sysv
