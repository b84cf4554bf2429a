#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <list>

#include "sysv/objects/step_context.h"
#include "sysv/rules.h"

namespace keyspan::sysv {

struct Witness {
  Origin origin;
  Matter matter = Matter::Undo;

  auto operator<=>(const Witness&) const = default;
  KS_FIELDS(origin, matter)
};

// Whom a command must hear before it runs.
struct Demand {
  enum class Force : uint8_t {
    Binding,
    Once,   // it is not heard again for those that overtake it, which is enough for the last pid
    Loose,  // the same, but it waits for no suspect, and is then looked at again
  };

  std::vector<Witness> witnesses;
  Force force = Force::Binding;
};

// The latest arrivals that have run on an object.
struct RunOrder {
  Ticket last_call = 0;
  Ticket last_change = 0;

  void note(Ticket arrived, bool changes) {
    last_call = std::max(last_call, arrived);
    if (changes) last_change = std::max(last_change, arrived);
  }

  KS_FIELDS(last_call, last_change)
};

// News of a death or a stop can reach a caller by a route that Keyspan does not see, before it reaches the
// home. So a command whose outcome that news could change waits here, while the home asks the nodes that
// would know. Each reports what it has not yet reported, and then answers.
//
// A witness has one question open at a time, and all that arrives meanwhile shares the next.
//
// A call that others have overtaken is heard again, as often as that takes. It then bars later calls and
// interrupts, unless a witness is suspected, so the ends that can overtake it run out. A fork is counted at
// once, but its answer is barred, which keeps its process from making another.
class Inquiry {
 public:
  struct HeldCommand {
    Origin from;
    std::variant<Update, Survey> command;
    Ticket entered = 0;  // as Call's

    KS_FIELDS(from, command, entered)
  };
  using Held = std::variant<Call, HeldCommand>;

  // Numbers arrivals.
  Ticket stamp() { return ++clock_; }

  // The witness has reported all that happened before this arrival.
  Ticket vouched(const Witness& witness) const;

  // Leaves in `demand` the witnesses that are still to be heard. False if there is none.
  bool narrow(Demand& demand, Ticket arrived, const StepContext& context) const;

  // Returns how many more questions that takes.
  uint32_t ask(const Demand& demand, Ticket arrived, const StepContext& context);

  // These three are true if it must wait for witnesses, and then take it.
  bool bar_interrupt(const HeldCommand& interrupt, const StepContext& context);
  bool hold_command(HeldCommand command, Demand demand, const StepContext& context);
  template <class Object>
  bool hold_call(Object& object, const RunOrder& order, Call& call, const StepContext& context);

  // An interrupt or a withdrawal of a call that has not yet run. True if that is the end of it.
  bool end_early(Call& call, const Update& update, const StepContext& context);

  void on_answer(const Origin& from, const Answer& answer, const StepContext& context);
  void expel(const Origin& origin);

  // What need wait no longer, oldest first.
  std::vector<Held> release(const StepContext& context);

  Call* find(const Origin& from, CallId call);
  void erase(const Call& call);
  void visit_calls(CallVisitor visit) const;

  void check_invariants(const StepContext& context) const;

  KS_FIELDS(clock_, testimonies_, hearings_)

 private:
  struct Testimony {
    Ticket vouched = 0;
    Ticket asked = 0;  // of the open question, or 0
    Ticket wanted = 0;

    KS_FIELDS(vouched, asked, wanted)
  };

  struct Hearing {
    Held held;
    std::vector<Witness> awaited;
    Ticket arrived = 0;
    Demand::Force force = Demand::Force::Binding;

    bool is_binding() const { return force == Demand::Force::Binding; }
    KS_FIELDS(held, awaited, arrived, force)
  };

  bool has_spoken(const Witness& witness, Ticket arrived, Demand::Force force,
                  const StepContext& context) const;                                    // or need not
  uint32_t hold(Held held, Demand demand, Ticket arrived, const StepContext& context);  // as ask
  const Hearing* barrier_before(int32_t object, Ticket entered, const StepContext& context) const;
  void hold_behind(const Hearing& barrier, Held held);
  void put_question(const Witness& witness, Testimony& testimony, const StepContext& context) const;

  Ticket clock_ = 0;
  absl::btree_map<Witness, Testimony> testimonies_;
  std::list<Hearing> hearings_;
};

template <class Object>
bool Inquiry::hold_call(Object& object, const RunOrder& order, Call& call, const StepContext& context) {
  bool can_be_barred = Object::kKind == Kind::Set;
  if constexpr (Object::kKind == Kind::Segment) can_be_barred = object.can_be_barred(call);
  if (const Hearing* barrier =
          can_be_barred ? barrier_before(object.header.id, call.entered, context) : nullptr) {
    hold_behind(*barrier, std::move(call));
    return true;
  }
  // A call that has overtaken this one may follow from a death that came after the witnesses spoke.
  const Ticket since = std::max(call.arrived, releases(call.request) ? order.last_call : order.last_change);
  // The witnesses are chosen anew each time, since an older call may have run meanwhile and added one.
  Demand demand;
  if constexpr (Object::kKind == Kind::Set) demand = object.demand(call, context);
  if constexpr (Object::kKind == Kind::Segment) demand = object.demand(call, *this, context);
  const bool binding = demand.force == Demand::Force::Binding;
  const Ticket arrived = binding ? since : call.arrived;
  if (demand.witnesses.empty() || !narrow(demand, arrived, context)) return false;
  call.arrived = arrived;
  if (binding && call.hearings < UINT8_MAX) ++call.hearings;
  const uint32_t questions = hold(std::move(call), std::move(demand), arrived, context);
  if constexpr (Object::kKind != Kind::Queue) object.spend(binding ? 0 : questions, context);
  return true;
}

}  // namespace keyspan::sysv
