// A trial runs one lap of a loop for all its laps at once. Whatever that lap relies on, such as the way that
// a branch goes, is noted as a Limit, and the limits then say how many laps can be skipped. A trial may hold
// others, so a nest of loops costs a few laps at each depth.

#include <span>

#include "x86/lookahead/runner.h"

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kMostLaps = uint64_t{1} << 30;
constexpr int kDoubtOfAFailure = 8;  // after two in a row, a hint is tried once in so many times

}  // namespace

State Runner::copy_of(const State& state) {
  steps_ += 4 + state.cells.size() / 8;
  return state;
}

void Runner::on_lap(State& state, std::vector<std::unique_ptr<Lap>>& laps) {
  if (depth_ == kDepths) return;
  if (steps_ < patience_[state.at].next_try) return;
  std::erase_if(laps, [&](const auto& lap) { return lap->state.calls > state.calls; });
  const auto last = std::ranges::find_if(laps, [&](const auto& lap) { return lap->state.at == state.at; });
  if (last != laps.end()) {
    const std::unique_ptr<Lap> before = std::move(*last);
    laps.erase(last);
    const uint64_t began = steps_;
    if (skip_laps(state, before.get())) return void(patience_[state.at] = {});
    Patience& patience = patience_[state.at];
    patience.next_try = steps_ + (steps_ - began) * std::min(patience.failures++ / 2, 8U);
    if (patience.next_try > steps_) return;
  } else if (skip_hinted_laps(state)) {
    return;
  }
  laps.push_back(std::make_unique<Lap>(Lap{copy_of(state), steps_, losses_}));
}

void Runner::pair_up(State& state, const State& other, absl::FunctionRef<void(Value&, const Value&)> visit) {
  for (int i = 0; i < 16; ++i) visit(state.general[i], other.general[i]);
  for (int i = 0; i < kVectors; ++i) {
    for (int lane = 0; lane < 2 && (state.known_vectors >> i & 1) != 0; ++lane)
      visit(state.vectors[i][lane], (other.known_vectors >> i & 1) != 0 ? other.vectors[i][lane] : kUnknown);
  }
  auto twin = other.cells.begin();
  for (Cell& cell : state.cells) {
    if (cell.value.unknown()) continue;
    while (twin != other.cells.end() && twin->start < cell.start) ++twin;
    if (twin != other.cells.end() && twin->start == cell.start && twin->end == cell.end)
      visit(cell.value, twin->value);
    else
      visit(cell.value, peek(other, cell.start, cell.end - cell.start));
  }
  steps_ += 4 + state.cells.size() / 4;
}

bool Runner::take_cells(State& state, const State& other) {
  bool any = false;
  for (const Cell& cell : other.cells) {
    const auto twin = first_after(state.cells, cell.start);
    if ((twin != state.cells.end() && twin->start == cell.start && twin->end == cell.end) ||
        is_forgotten(state, cell.start, cell.end))
      continue;
    put(state, cell.start, cell.end, kUnknown);
    any = true;
  }
  return any;
}

bool Runner::confirm(State& start, const State& end, int d) {
  bool all = true;
  pair_up(start, end, [&](Value& value, const Value& next) {
    if (!covers({value.now + value.step[d], value.width, value.step}, next)) value = kUnknown, all = false;
  });
  return !take_cells(start, end) && all;
}

Touch Runner::repeated(Touch touch, int d, uint64_t laps, bool solid) {
  const int64_t step = std::exchange(touch.step[d], 0);
  const uint64_t stride = std::abs(step), reach = stride * (laps - 1);
  if (step < 0) touch.start -= reach, touch.end -= reach;
  if (solid || stride < touch.end - touch.start + kPageSize) {
    touch.end += reach;
  } else if (touch.rows[1].count == 1) {
    touch.rows[touch.rows[0].count == 1 ? 0 : 1] = {stride, laps};
  }
  return touch;
}

bool Runner::skip_hinted_laps(State& state) {
  const Place head = state.at;
  if (!hints_.trials.contains(head)) return false;
  const bool tries = hints_.doubts[head] <= kDoubtOfAFailure, skipped = tries && skip_laps(state, nullptr);
  int& doubt = hints_.doubts[head];
  doubt = skipped ? 0 : tries ? doubt + kDoubtOfAFailure : doubt - 1;
  return skipped;
}

bool Runner::skip_laps(State& state, const Lap* before) {
  const int d = depth_++;
  const uint64_t lap_steps =
      before != nullptr ? steps_ - before->steps : hints_.trials.at(state.at).lap_steps;
  const bool was_lossless =
      before != nullptr ? losses_ == before->losses : hints_.trials.at(state.at).lossless;
  const uint64_t deadline = deadline_;
  std::vector<Touch> writes, reads, smears;
  uint64_t laps = 0;
  State start = copy_of(state);
  {
    Aside aside(*this);
    start.flags.from = Flags::Nothing;
    const auto guess = [&](Value& value, const Value& old) {
      if (value.now == old.now || value.unknown() || value.width != old.width || value.step != old.step)
        return;
      value.step[d] = static_cast<int64_t>(value.now - old.now);
      value = tamed(value);
    };
    before != nullptr ? pair_up(start, before->state, guess) : follow(hints_.trials.at(state.at), start, d);
    const auto count_moving = [&] {
      int count = 0;
      pair_up(start, start, [&](Value& value, const Value&) { count += value.step[d] != 0; });
      return count;
    };
    const int hinted = before != nullptr ? 0 : count_moving();
    for (int tries = 0; laps == 0 && tries < 6; ++tries) {
      aside.discard();
      const uint64_t forgotten = forgotten_, began = steps_;
      deadline_ = std::min(deadline, steps_ + 4 * lap_steps + 400);
      State end = copy_of(start);
      if (!run(end, [&](const State& now) { return now.at == start.at || now.calls < start.calls - 2; }) ||
          end.at != start.at)
        break;
      const uint64_t cost = steps_ - began;
      if (was_lossless && losses_ != aside.losses) break;
      if (!confirm(start, end, d)) {
        if (before == nullptr && count_moving() < hinted) break;
        continue;
      }
      laps = kMostLaps;
      for (const Limit& limit : std::span(limits_).subspan(aside.limits)) {
        const int64_t step = limit.step[d];
        if (step != 0) laps = std::min(laps, 1 + (step > 0 ? limit.up : limit.down) / std::abs(step));
      }
      // A short loop is better run than skipped, if that would forget what it works out.
      if (laps < 2 || (forgotten != forgotten_ && laps * cost < 2000) || (tries > 0 && laps * cost < 300)) {
        laps = 0;
        break;
      }
      smears = smears_.take();
      bool clash = false;
      for (Touch& smear : smears) {
        smear = repeated(smear, d, laps, true);
        if (smear.start >= smear.end) smear = {0, UINT64_MAX};
        if (moves(smear.step)) continue;
        for (const Span& load : std::span(loads_).subspan(aside.loads))
          clash |= load.start < smear.end && smear.start < load.end;
        put(start, smear.start, smear.end, kUnknown);
      }
      if (clash) laps = 0;
    }
    if (laps == 0 || laps == kMostLaps) aside.discard();
    writes = writes_.take(), reads = reads_.take();
    size_t kept = aside.limits;
    for (Limit limit : std::span(limits_).subspan(aside.limits)) {
      const int64_t step = std::exchange(limit.step[d], 0);
      (step > 0 ? limit.up : limit.down) -= std::abs(step) * (laps - 1);
      if (moves(limit.step)) limits_[kept++] = limit;
    }
    limits_.resize(kept);
  }
  deadline_ = deadline;
  if (--depth_ == 0) loads_.clear();
  if (laps == kMostLaps) stop(Stop::Endless);
  if (laps == 0 || laps == kMostLaps) return false;
  if (before != nullptr && !scouting_) {
    Hint& hint = hints_.trials[state.at] = hint_between(before->state, start, d);
    hint.lap_steps = lap_steps, hint.lossless = was_lossless;
  }
  for (const Touch& touch : writes) writes_.add(repeated(touch, d, laps, false), 16);
  for (const Touch& touch : reads) reads_.add(repeated(touch, d, laps, false), 32);
  for (const Touch& smear : smears) {
    if (moves(smear.step)) smears_.add(smear, 8, 1);
  }
  pair_up(start, start,
          [&](Value& value, const Value&) { value.now += laps * std::exchange(value.step[d], 0); });
  state = std::move(start);
  return true;
}

}  // namespace keyspan::x86::ahead
