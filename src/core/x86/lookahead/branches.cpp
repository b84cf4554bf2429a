// At a branch on unknown data both arms run until they meet. Only what both write counts. No loop is ever
// taken to end, so nothing is claimed beyond a spin, a search or a test of convergence.

#include "x86/lookahead/runner.h"

namespace keyspan::x86::ahead {

std::optional<Place> Runner::scout(const State& x, const State& y, const Place& site) {
  if (FlowGraph* graph = site.op->graph;
      graph != nullptr && x.at.context == y.at.context && graph->loop_left_by(site.op) == FlowGraph::kNone) {
    const int node = graph->meeting(graph->node_of(x.at.op), graph->node_of(y.at.op));
    if (node != FlowGraph::kNone) return Place{graph->nodes[node].op, x.at.context};
  }
  std::optional<Place> meeting;
  scouting_ = true;
  const int outside = std::exchange(trials_outside_scout_, depth_);
  const uint64_t deadline = deadline_;
  for (const uint64_t reach : {12, 60, 600, 10000}) {
    const uint64_t number = view_.new_mark();
    const int calls = std::max(x.calls, y.calls);
    bool cut_short = false;
    for (const State* arm : {&x, &y}) {
      const auto visit = [&](const State& state) {
        Op& op = *state.at.op;
        if (state.calls > calls) return false;
        if (arm == &x && op.mark != number) op.mark = number, op.mark_context = state.at.context;
        if (arm == &y && op.mark == number && op.mark_context == state.at.context) meeting = state.at;
        return meeting || state.at == site;
      };
      if (visit(*arm)) continue;
      Aside aside(*this);
      State state = copy_of(*arm);
      deadline_ = std::min(deadline, steps_ + reach);
      cut_short |= !run(state, visit) && why_ == Stop::Budget;
      aside.discard();
    }
    if (meeting || !cut_short) break;
  }
  deadline_ = deadline;
  trials_outside_scout_ = outside;
  scouting_ = false;
  return meeting;
}

Runner::Flow Runner::fork(State& x, Op& op) {
  if (scouting_) return Flow::Next;
  const int calls = x.calls;
  if (asides_ == 0 && forks_.empty()) publish();
  const FlowGraph* graph = graph_around(op);
  const int loop = graph == nullptr ? FlowGraph::kNone : graph->loop_left_by(&op);
  if (!(loop == FlowGraph::kNone ? take_both_arms(x, op) : leave_data_loop(x, op, loop))) return Flow::Stop;
  return x.calls == calls && x.at.op->rip <= op.rip ? Flow::Back : Flow::Next;
}

bool Runner::take_both_arms(State& x, Op& op) {
  State y = copy_of(x);
  jump(y, op, {});
  return join(x, y, {&op, x.at.context});
}

bool Runner::join(State& x, State& y, const Place& site, std::vector<Touch> written_by_x) {
  if (forks_.size() >= 16 || std::ranges::any_of(forks_, [&](const Fork& f) { return f.site == site; }))
    return stop(Stop::DataLoop), false;
  const size_t own = forks_.size();
  forks_.push_back({site});
  const auto visit = [&](const State& state) {
    for (Fork& fork : forks_) fork.passed |= fork.goal == state.at;
    return forks_[own].passed;
  };
  visit(x), visit(y);
  const size_t floor = std::exchange(writes_.floor, writes_.all.size());
  std::array<std::vector<Touch>, 2> written{std::move(written_by_x)};
  for (int round = 0; !failed_ && x.at != y.at; ++round) {
    const std::optional<Place> goal = round < 8 ? scout(x, y, site) : std::nullopt;
    if (!goal) rip_ = site.op->rip, stop(is_spent() ? Stop::Budget : Stop::DataBranch);
    for (int arm = 0; arm < 2 && !failed_; ++arm) {
      forks_[own] = {site, *goal};
      if (State& state = arm == 0 ? x : y; !visit(state)) run(state, visit);
      for (const Touch& touch : writes_.take()) written[arm].push_back(touch);
    }
  }
  writes_.floor = floor;
  forks_.pop_back();
  if (failed_) return false;
  bool both = false;
  for (const Touch& a : written[0]) {
    for (const Touch& b : written[1]) {
      const Touch common{std::max(a.start, b.start), std::min(a.end, b.end), a.step, a.rows};
      if (a.is_like(b) && common.start < common.end) writes_.add(common, 8), both = true;
    }
  }
  const bool loses = !both && written[0].size() + written[1].size() > 0;
  losses_ += loses;
  if (loses && miss_.rip == 0) miss_ = {Stop::DataBranch, site.op->rip};
  merge(x, y);
  return true;
}

void Runner::merge(State& x, const State& y) {
  for (int i = 0; i < 16; ++i) {
    if (x.general[i] != y.general[i]) x.general[i] = either(x.general[i], y.general[i]);
  }
  for (int i = 0; i < kVectors; ++i) {
    if ((x.known_vectors >> i & 1) != 0 && ((y.known_vectors >> i & 1) == 0 || x.vectors[i] != y.vectors[i]))
      x.known_vectors &= ~(1U << i);
  }
  if (x.flags != y.flags) x.flags.from = Flags::Nothing;
  std::vector<Cell> changes;
  for (const auto& [one, other] : {std::pair<const State*, const State*>(&x, &y), {&y, &x}}) {
    auto twin = other->cells.begin();
    for (const Cell& cell : one->cells) {
      while (twin != other->cells.end() && twin->start < cell.start) ++twin;
      if (twin != other->cells.end() && twin->start == cell.start && twin->end == cell.end &&
          twin->value == cell.value)
        continue;
      changes.push_back({cell.start, cell.end,
                         cell.value.unknown()
                             ? kUnknown
                             : either(cell.value, peek(*other, cell.start, cell.end - cell.start))});
    }
  }
  for (const Cell& cell : changes) put(x, cell.start, cell.end, cell.value);
}

}  // namespace keyspan::x86::ahead
