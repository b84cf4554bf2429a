// A summary gets past a whole loop, with its inner loops and its calls, for a few passes over their code. It
// runs every way through the loop, and forgets whatever differs where ways meet, until nothing changes. It
// claims no page.

#include <absl/container/btree_set.h>

#include <span>

#include "x86/lookahead/runner.h"
#include "x86/lookahead/sharers.h"
#include "x86/lookahead/termination.h"

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kMostStepsOfASummary = 30'000;
constexpr int64_t kMostLapsOfASearch = 1 << 20;
constexpr int64_t kMostLapsOfAnyLoop = UINT32_MAX;
constexpr int kMostCallsDeep = 6;

bool is_stub(const FlowGraph& graph) { return graph.nodes.size() <= 2; }

}  // namespace

FlowGraph* Runner::graph_from(uint64_t entry) {
  auto& graphs = view_.graphs();
  if (const auto known = graphs.find(entry); known != graphs.end()) return &known->second;
  if (!effort_.may_survey) return steps_ = effort_.most, nullptr;
  return &(graphs[entry] = flow_graph(view_, entry, function_at(view_, entry).value_or(Span()).end));
}

// Without a table of functions, the lowest address in the outermost loop stands in for the entry.
FlowGraph* Runner::graph_around(Op& op) {
  if (op.graph != nullptr) return op.graph;
  const std::optional<Span> function = function_at(view_, op.rip);
  FlowGraph* graph = graph_from(function ? function->start : op.rip);
  if (graph != nullptr && (!function || graph->node_of(&op) == FlowGraph::kNone)) {
    graph = graph_from(op.rip);
    uint64_t lowest = op.rip;
    for (const FlowGraph::Loop& loop : graph == nullptr ? std::span<FlowGraph::Loop>() : graph->loops) {
      for (const int node : loop.nodes) {
        if (loop.nodes[0] == 0) lowest = std::min(lowest, graph->nodes[node].op->rip);
      }
    }
    graph = graph_from(lowest);
  }
  if (graph == nullptr) return nullptr;
  for (int node = 0; node < std::ssize(graph->nodes); ++node) {
    const auto& [other, next, loop, ways_in] = graph->nodes[node];
    if (other->graph == nullptr)
      other->graph = graph, other->node = node,
      other->is_head = loop != FlowGraph::kNone && graph->loops[loop].head == node;
  }
  op.is_head |= graph->node_of(&op) == FlowGraph::kNone;
  return op.graph = graph;
}

bool Runner::widen(State& known, const State& other) {
  bool changed = false;
  if (known.flags.from != Flags::Nothing && known.flags != other.flags) known.flags = {}, changed = true;
  changed |= take_cells(known, other);
  pair_up(known, other, [&](Value& value, const Value& next) {
    if (!covers(value, next)) value = kUnknown, changed = true;
  });
  return changed;
}

bool Runner::is_framed(const State& state) const {
  return state.general[kRbp].constant() && state.general[kRbp].now - stack_.start < stack_.end - stack_.start;
}

Value Runner::value_of(const State& state, const Count::Side& side, unsigned size) {
  Value value = side.general == kNoRegister ? Value() : state.general[side.general];
  if (side.slot) value = value.constant() ? peek(state, value.now + *side.slot, size) : kUnknown;
  return value + Value{static_cast<uint64_t>(side.offset)};
}

// A wait may count too, towards a limit that stands for never. So a loop that may be one must be seen, at its
// head, to have few laps.
bool Runner::is_bound_to_end(const State& state, FlowGraph& graph, int loop) {
  return std::ranges::any_of(counts_of(view_, graph, loop, is_framed(state)), [&](const Count& count) {
    if (count.in_reach && view_.region(stack_.start).kind != Kind::Steady) return false;
    Value way = kUnknown;
    if (count.bound && state.at.op == graph.nodes[graph.loops[loop].head].op)
      way = value_of(state, *count.bound, count.size) - value_of(state, count.counter, count.size);
    if (!way.constant()) return !count.may_wait;
    const Wide distance = extend(way.now, count.size), laps = distance / count.step;
    if (laps > (count.may_wait ? kMostLapsOfASearch : kMostLapsOfAnyLoop)) return false;
    return count.for_equality ? laps >= 0 && distance % count.step == 0 : laps > 0 || !count.may_wait;
  });
}

bool Runner::apply_effects(State& state, FlowGraph& graph, int loop) {
  const std::optional<FlowGraph::Effects>& effects = graph.loops[loop].effects;
  if (!effects || (effects->needs_frame && !is_framed(state)) ||
      !std::ranges::all_of(graph.loops[loop].nodes,
                           [&](int node) { return view_.is_current(*graph.nodes[node].op); }) ||
      !std::ranges::all_of(effects->loops, [&](int inner) { return is_bound_to_end(state, graph, inner); }))
    return false;
  steps_ += 2 + effects->stores.size();
  for (const Op* op : effects->stores) store(state, address_of(state, *op), op->bytes, kUnknown, false);
  for (unsigned bits = effects->generals; bits != 0; bits &= bits - 1)
    state.general[std::countr_zero(bits)] = kUnknown;
  state.known_vectors &= ~effects->vectors;
  state.flags = {};
  state.at.op = graph.nodes[effects->exit].op;
  low_part_.arg = {};
  return true;
}

// With FlowGraph::kNone for a loop, it runs the whole function.
bool Runner::flood(FlowGraph& graph, int loop, const State& start, std::vector<State>& exits) {
  const int calls = start.calls;
  absl::node_hash_map<int, State> before;
  absl::btree_set<int> pending;
  std::vector<State> entries;  // to loops that have no hint
  int from = FlowGraph::kNone;
  const auto arrive = [&](const State& state) {
    const int node = state.calls == calls ? graph.node_of(state.at.op) : FlowGraph::kNone;
    if (!graph.holds(loop, node)) {
      const auto exit = std::ranges::find(exits, state.at, &State::at);
      return exit == exits.end() ? exits.push_back(copy_of(state)) : void(widen(*exit, state));
    }
    const auto [known, added] = before.try_emplace(node, state);
    steps_ += 4;
    const int inner = graph.nodes[node].loop;
    const bool is_first_lap = added && inner != FlowGraph::kNone && graph.loops[inner].head == node;
    if (is_first_lap && !is_bound_to_end(state, graph, inner)) stop(Stop::DataLoop);
    for (int entered = inner; from != FlowGraph::kNone && !graph.holds(entered, from);
         entered = graph.loops[entered].parent) {
      if (!is_bound_to_end(state, graph, entered)) stop(Stop::DataLoop);
    }
    if (is_first_lap) {
      const auto hint = hints_.summaries.find(state.at);
      hint != hints_.summaries.end() ? follow(hint->second, known->second, kDepths)
                                     : entries.push_back(state);
    }
    if (added || widen(known->second, state)) pending.insert(node);
  };

  for (arrive(start); !pending.empty() && !failed_;) {
    int node = pending.extract(pending.begin()).value();
    State state = before.at(node);
    low_part_.arg = {};  // it holds for one way here at most
    do {
      Op& op = *state.at.op;
      from = node;
      if (op.what == Do::JumpIf && view_.is_current(op) && !holds(state.flags, op.condition)) {
        jump(state, op, {});
        arrive(state);
        state.at.op = view_.op_at(op.rip + op.length);
      } else {
        if (step(state) == Flow::Stop) return false;
        const bool left = op.what == Do::Jump && op.to.type != Arg::Immediate && state.calls == calls;
        if ((left && !is_stub(graph)) || ((left || state.calls > calls) && !flood_call(state))) return false;
      }
      node = state.calls == calls ? graph.node_of(state.at.op) : FlowGraph::kNone;
    } while (graph.holds(loop, node) && graph.nodes[node].ways_in == 1);
    arrive(state);
  }
  low_part_.arg = {};
  for (const State& entry : entries)
    summary_->hints.emplace_back(entry.at,
                                 hint_between(entry, before.at(graph.node_of(entry.at.op)), kDepths));
  return !failed_ && !before.empty() && !exits.empty();
}

bool Runner::flood_call(State& state) {
  FlowGraph* graph = graph_from(state.at.op->rip);
  std::vector<State> exits;
  const bool returns = ++summary_->calls <= kMostCallsDeep && graph != nullptr &&
                       flood(*graph, FlowGraph::kNone, state, exits) && exits.size() == 1 &&
                       exits[0].calls < state.calls;
  --summary_->calls;
  if (returns) state = std::move(exits[0]);
  return returns;
}

bool Runner::summarize(State& state, FlowGraph& graph, int loop, Haste haste) {
  if (apply_effects(state, graph, loop)) return true;
  const std::pair name(Place{graph.nodes[graph.loops[loop].head].op, state.at.context}, haste);
  if (view_.storing_loops().contains(name) || !beyond_summary_.insert(name).second) return false;
  std::vector<State> exits;
  const uint64_t deadline = std::exchange(deadline_, std::min(deadline_, steps_ + kMostStepsOfASummary));
  Aside aside(*this);
  Summary summary{haste};
  summary_ = &summary;
  bool done = flood(graph, loop, state, exits);
  summary_ = nullptr;
  low_part_.arg = {};
  if (summary.met_store) view_.storing_loops().insert(name);
  losses_ += writes_.take().size();
  for (; done && exits.size() > 1; exits.pop_back())
    done = join(exits[0], exits.back(), state.at, writes_.take());
  if (done || steps_ > deadline) beyond_summary_.erase(name);
  deadline_ = deadline;
  if (!done) return aside.discard(), false;
  if (asides_ == 1 && haste != Haste::None)
    hints_.summaries.insert(summary.hints.begin(), summary.hints.end());
  state = std::move(exits[0]);
  return true;
}

// A jump back may only return from code that the compiler has moved out of the way.
bool Runner::begins_lap(Op& op, Flow flow) {
  if (flow == Flow::Back && effort_.may_survey) graph_around(op);
  return op.graph == nullptr ? flow == Flow::Back : op.is_head;
}

bool Runner::skip_quiet_loop(State& state) {
  FlowGraph* graph = state.at.op->graph;
  const int node =
      effort_.haste == Haste::None || graph == nullptr ? FlowGraph::kNone : graph->node_of(state.at.op);
  return node != FlowGraph::kNone && graph->nodes[node].loop != FlowGraph::kNone &&
         summarize(state, *graph, graph->nodes[node].loop, effort_.haste);
}

// A compiler may copy a loop's head into an arm of a branch, which then looks like an exit. So a loop that
// stores to a segment is summarized only if the arms do not meet.
bool Runner::leave_data_loop(State& state, Op& exit, int loop) {
  const auto summarized = [&](Haste haste) {
    Op* after = std::exchange(state.at.op, &exit);
    if (summarize(state, *exit.graph, loop, haste)) return true;
    state.at.op = after;
    return false;
  };
  if (summarized(Haste::Private)) return true;
  {
    Aside aside(*this);
    if (State both = copy_of(state); take_both_arms(both, exit)) return state = std::move(both), true;
    aside.discard();
  }
  if (summarized(Haste::None)) return true;
  rip_ = exit.rip;
  return stop(is_spent() ? Stop::Budget : Stop::DataLoop), false;
}

}  // namespace keyspan::x86::ahead
