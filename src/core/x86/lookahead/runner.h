#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <utility>

#include "x86/lookahead/state.h"
#include "x86/lookahead/touches.h"
#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// The sum of each step times its k must stay within [-down, up].
struct Limit {
  Steps step;
  uint64_t down, up;
};

// Makes one proof, by running a thread's code on what can be known of its values.
class Runner {
 public:
  // Each page that it finds written adds `reward` to its budget.
  Runner(View& view, const Effort& effort, uint64_t reward) : view_(view), effort_(effort), reward_(reward) {}

  // It ends early at a store to the page of `sought`.
  Proof prove(const ThreadStart& start, const Ignored& ignored, std::optional<uint64_t> sought = {});

 private:
  enum class Flow : uint8_t { Stop, Next, Back };

  struct Lap {
    State state;
    uint64_t steps, losses;
  };

  struct Patience {
    uint64_t next_try = 0;
    unsigned failures = 0;
  };

  // Sets aside what a trial or a scout notes.
  class Aside {
   public:
    explicit Aside(Runner& r)
        : limits(r.limits_.size()),
          loads(r.loads_.size()),
          losses(r.losses_),
          r_(r),
          floors_{std::exchange(r.writes_.floor, r.writes_.all.size()),
                  std::exchange(r.reads_.floor, r.reads_.all.size()),
                  std::exchange(r.smears_.floor, r.smears_.all.size()),
                  std::exchange(r.limits_floor_, limits)} {
      ++r.asides_;
    }
    void discard() {
      for (Touches* list : {&r_.writes_, &r_.reads_, &r_.smears_}) list->all.resize(list->floor);
      r_.limits_.resize(limits);
      r_.loads_.resize(loads);
      r_.losses_ = losses;
      r_.failed_ = false;
    }
    ~Aside() {
      r_.writes_.floor = floors_[0], r_.reads_.floor = floors_[1], r_.smears_.floor = floors_[2];
      r_.limits_floor_ = floors_[3];
      --r_.asides_;
    }

    const size_t limits, loads;
    const uint64_t losses;

   private:
    Runner& r_;
    std::array<size_t, 4> floors_;
  };

  // runner.cpp
  Flow stop(Stop why);
  void publish();
  void go_well_past(uint64_t steps);
  bool is_spent() const;

  // False if it stopped before it was `done`.
  bool run(State& state, absl::FunctionRef<bool(const State&)> done);

  // integers.cpp
  void limit(const Steps& step, Wide down, Wide up);

  // The number that the low bytes stand for.
  Integer integer(const Value& value, unsigned size, bool is_signed);
  Value fit(const Value& value, unsigned size, bool is_signed = false);
  std::optional<bool> is_negative(const Integer& number);
  std::optional<bool> is_zero(const Integer& number);
  std::optional<bool> holds(const Flags& flags, unsigned condition);
  std::optional<bool> holds_plainly(const Flags& flags, unsigned test);

  // Rounds down. The quotient is linear if the steps divide, and otherwise fixed for a few laps, if
  // `may_pin`.
  std::pair<Value, Value> divide(const Integer& number, uint64_t divisor, bool may_pin);
  Value bit_and(const Value& a, const Value& b, unsigned size);

  // operands.cpp
  void refuse_store(Stop why);
  bool is_own_slot(Op& op, const Value& address);
  Value peek(const State& state, uint64_t start, unsigned size);
  Value address_of(const State& state, const Op& op) const;
  void note_read(Op& op, const Value& address, uint64_t size);

  // Nobody takes the address of a return address, a saved register or a slot of the linker's: those are
  // `trusted`.
  Value load(State& state, Op& op, const Value& address, unsigned size, bool trusted = false);

  // A table of pointers to rows is linear for as long as its entries are.
  Value row_pointer(State& state, const Value& address, const Region& where);
  void store(State& state, const Value& address, uint64_t size, const Value& value, bool certain = true);
  Value get(State& state, Op& op, const Arg& arg);

  // Compilers keep integers in vector registers too.
  Lanes lanes(State& state, Op& op, const Arg& arg);
  static void set_lanes(State& state, unsigned number, const Lanes& lanes);
  void set(State& state, Op& op, const Arg& arg, const Value& value);

  // `setcc al; test al, al` must work whatever the rest of rax holds. It is kept within straight code only.
  Value get_small(State& state, Op& op, const Arg& arg);

  // instructions.cpp
  void push(State& state, const Value& value);
  Value pop(State& state, Op& op);
  Flow go_back(State& state, Op& op);
  void fill(State& state, Op& op, const Value& length, bool copies, bool certain = true);
  void forget_errno(State& state);
  Flow run_import(State& state, Op& op);
  Flow jump(State& state, Op& op, const Value& indirect);
  void run_division(State& state, Op& op);
  Flow run_atomic(State& state, Op& op);
  Flow step(State& state);
  Flow execute(State& state, Op& op);

  // branches.cpp
  Flow fork(State& x, Op& op);
  bool take_both_arms(State& x, Op& op);
  bool join(State& x, State& y, const Place& site, std::vector<Touch> written_by_x = {});  // into x
  void merge(State& x, const State& y);

  // Where two arms probably meet. A wrong answer only ends the proof.
  std::optional<Place> scout(const State& x, const State& y, const Place& site);

  // loops.cpp
  State copy_of(const State& state);
  void on_lap(State& state, std::vector<std::unique_ptr<Lap>>& laps);
  void pair_up(State& state, const State& other, absl::FunctionRef<void(Value&, const Value&)> visit);

  // Forgets the memory that only `other` has written. Returns whether there was any.
  static bool take_cells(State& state, const State& other);

  // Forgets what a lap that ended as `end` does not bear out. Returns whether it bore out everything.
  bool confirm(State& start, const State& end, int d);
  static Touch repeated(Touch touch, int d, uint64_t laps, bool solid);
  bool skip_hinted_laps(State& state);

  // It guesses how values move from the lap `before`, or without one, from the loop's hint.
  bool skip_laps(State& state, const Lap* before);

  // hints.cpp. `d` is the depth of a trial, or kDepths for a summary.
  Hint hint_between(const State& entry, const State& steady, int d);
  void follow(const Hint& hint, State& state, int d);

  // summaries.cpp
  FlowGraph* graph_from(uint64_t entry);
  FlowGraph* graph_around(Op& op);
  bool begins_lap(Op& op, Flow flow);
  bool is_framed(const State& state) const;
  Value value_of(const State& state, const Count::Side& side, unsigned size);
  bool is_bound_to_end(const State& state, FlowGraph& graph, int loop);
  bool widen(State& known, const State& other);  // returns whether it changed
  bool flood(FlowGraph& graph, int loop, const State& start, std::vector<State>& exits);
  bool flood_call(State& state);

  // These leave the state as it was if they fail.
  bool apply_effects(State& state, FlowGraph& graph, int loop);
  bool summarize(State& state, FlowGraph& graph, int loop, Haste haste);
  bool skip_quiet_loop(State& state);
  bool leave_data_loop(State& state, Op& exit, int loop);

  struct Summary {
    Haste haste;  // unless it is None, the summary fails at a store that this does not allow
    bool met_store = false;
    int calls = 0;
    std::vector<std::pair<Place, Hint>> hints{};
  };

  struct Fork {
    Place site, goal;
    bool passed = false;
  };

  View& view_;
  const Effort effort_;
  const uint64_t reward_;
  Hints& hints_ = view_.hints(effort_.haste);
  uint64_t fs_base_ = 0;
  Region stack_;
  absl::flat_hash_map<std::pair<uint64_t, int64_t>, uint64_t> tables_;  // how many entries are linear
  std::vector<Span> changing_;  // words of steady memory that handlers or the kernel write

  uint64_t steps_ = 0, deadline_ = UINT64_MAX, rip_ = 0, why_rip_ = 0;
  uint64_t idle_at_ = UINT64_MAX, content_at_ = UINT64_MAX;
  struct {
    uint64_t steps = 0, worth = 0;
  } useful_;
  bool failed_ = false, scouting_ = false, in_vector_op_ = false;
  Stop why_ = Stop::Instruction;
  uint64_t first_rip_ = 0;
  Proof::Miss miss_;
  struct {
    Arg arg;
    Value value;
    uint64_t since = 0;
  } low_part_;

  int depth_ = 0, trials_outside_scout_ = 0, asides_ = 0;
  std::vector<Limit> limits_;
  size_t limits_floor_ = 0;
  std::vector<Span> loads_;  // that the trials rely on
  Touches writes_, reads_;
  Touches smears_;          // stores to private memory that move, and so take effect only as a trial ends
  uint64_t losses_ = 0;     // stores that could not be claimed
  uint64_t forgotten_ = 0;  // known values that went into smears
  std::vector<Fork> forks_;
  absl::flat_hash_map<Place, Patience> patience_;
  Summary* summary_ = nullptr;                                   // that is under way
  absl::flat_hash_set<std::pair<Place, Haste>> beyond_summary_;  // loops, by their heads
  Pages written_, read_;
};

}  // namespace keyspan::x86::ahead
