#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "sysv/step_context.h"

namespace keyspan::sysv {

struct Witness {
  Origin origin;
  Matter matter = Matter::Undo;

  auto operator<=>(const Witness&) const = default;
  KS_FIELDS(origin, matter)
};

// Whom a command must hear before it runs.
struct Demand {
  std::vector<Witness> witnesses;
  bool binding = true;  // if not, it waits for no suspect, and is then looked at again
};

// News of a death or a stop can reach a caller by a route that Keyspan does not see, before it reaches the
// home. So a command whose outcome that news could change waits here, while the home asks the nodes that
// would know. Each reports what it has not yet reported, and then answers.
//
// A witness has one question open at a time, and all that arrives meanwhile shares the next.
class Inquiry {
 public:
  struct HeldCommand {
    Origin from;
    std::variant<Update, Survey> command;

    KS_FIELDS(from, command)
  };
  using Held = std::variant<Call, HeldCommand>;

  // A call that others have overtaken is heard again. On a set it then bars later calls, unless a witness is
  // suspected. Ends and counts of mappings cannot be barred, so there is a limit, past which its caller is
  // told.
  static constexpr uint8_t kMaxHearings = 6;

  // Numbers arrivals.
  Ticket stamp() { return ++clock_; }

  // The witness has reported all that happened before this arrival.
  Ticket vouched(const Witness& witness) const;

  // Leaves in `demand` the witnesses that are still to be heard. False if there is none.
  bool narrow(Demand& demand, Ticket arrived, const StepContext& context) const;

  // These two return how many more questions that takes.
  uint32_t ask(const Demand& demand, Ticket arrived, const StepContext& context);
  uint32_t hold(Held held, Demand demand, Ticket arrived, const StepContext& context);

  bool hold_behind_barrier(Call& call, const StepContext& context);  // takes it, if true
  void on_answer(const Origin& from, const Answer& answer, const StepContext& context);
  void expel(const Origin& origin);

  // What need wait no longer, oldest first.
  std::vector<Held> release(const StepContext& context);

  Call* find(const Origin& from, CallId call);
  void erase(const Call& call);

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
    bool binding = true;

    KS_FIELDS(held, awaited, arrived, binding)
  };

  void put_question(const Witness& witness, Testimony& testimony, const StepContext& context) const;

  Ticket clock_ = 0;
  absl::btree_map<Witness, Testimony> testimonies_;
  std::list<Hearing> hearings_;
};

}  // namespace keyspan::sysv
