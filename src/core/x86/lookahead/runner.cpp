#include "x86/lookahead/runner.h"

#include "x86/lookahead/handlers.h"

namespace keyspan::x86::ahead {

namespace {

// Giving up costs at most one more miss. So a proof that has found this many pages goes on without another
// only for about the time of two misses, or for long enough to try the next loop of a nest.
constexpr uint64_t kPagesToBeContent = 16;
constexpr uint64_t kIdleSteps = 6000;
constexpr uint64_t kGrowthOfANest = 5;

constexpr uint64_t kStepsToSpare = 150;
constexpr uint64_t kLongSpare = 500;

constexpr size_t kMostHints = 1024;
constexpr uint64_t kRedZone = 128;

}  // namespace

Proof Runner::prove(const ThreadStart& start, const Ignored& ignored, std::optional<uint64_t> sought) {
  if ((start.flags & kDirectionFlag) != 0) return {};
  fs_base_ = start.fs_base;
  first_rip_ = start.rip;
  if (effort_.tries_hastes || hints_.trials.size() + hints_.summaries.size() > kMostHints) hints_ = {};
  changing_ = {start.rseq};
  if (effort_.useful) go_well_past(*effort_.useful);
  stack_ = view_.region(start.general[kRsp]);
  // Nothing gives the rights back before one of these runs. And a fault that is handled can repeat for ever.
  bool changes_anything = false;
  const auto is_harmless = [&](uint64_t handler) {
    return is_harmless_handler(view_, handler, fs_base_, changing_, changes_anything);
  };
  if (start.has_crash_handler || !std::ranges::all_of(start.handlers, is_harmless))
    return {.stop = Stop::Handler, .steps = view_.cost()};
  if (changes_anything) view_.distrust_variables();

  State state;
  for (int i = 0; i < 16; ++i)
    state.general[i] = (ignored.registers >> i & 1) != 0 ? kUnknown : Value{start.general[i]};
  for (int i = 0; i < kVectors; ++i) {
    if (((start.known_vectors & ~ignored.vectors) >> i & 1) != 0)
      set_lanes(state, i, {Value{start.vectors[i][0]}, Value{start.vectors[i][1]}});
  }
  if (!ignored.flags) state.flags = {.from = Flags::Bits, .a = {start.flags}};
  if (start.general[kRsp] > stack_.start + kRedZone)
    put(state, stack_.start, start.general[kRsp] - kRedZone, kUnknown);
  for (const Span span : ignored.memory) put(state, span.start, span.end, kUnknown);
  state.at.op = view_.op_at(start.rip);
  const auto is_sought = [&](const Touch& store) { return store.start / kPageSize == *sought / kPageSize; };
  run(state, [&](const State&) { return sought && std::ranges::any_of(writes_.all, is_sought); });
  if (why_ == Stop::Budget && steps_ > idle_at_) why_ = Stop::Idle;
  if (why_ == Stop::Budget && steps_ > content_at_) why_ = Stop::Content;
  publish();
  return {written_.spans(), read_.spans(),          why_,          why_rip_, steps_ + view_.cost(),
          useful_.steps,    steps_ - useful_.steps, effort_.haste, 0,        miss_};
}

bool Runner::is_spent() const {
  return steps_ > std::min(idle_at_, content_at_) ||
         steps_ + view_.cost() > std::min(effort_.budget + reward_ * written_.count, effort_.most);
}

void Runner::go_well_past(uint64_t steps) {
  content_at_ = steps + std::min(steps / 2, kLongSpare + steps / 8) + kStepsToSpare;
}

Runner::Flow Runner::stop(Stop why) {
  if (!std::exchange(failed_, true)) why_ = why, why_rip_ = rip_;
  return Flow::Stop;
}

bool Runner::run(State& state, absl::FunctionRef<bool(const State&)> done) {
  std::vector<std::unique_ptr<Lap>> laps;
  low_part_.arg = {};
  for (;;) {
    const Flow flow = step(state);
    if (flow == Flow::Stop || done(state)) return low_part_.arg = {}, flow != Flow::Stop;
    if ((flow != Flow::Back && !state.at.op->is_head) || !begins_lap(*state.at.op, flow)) continue;
    while (state.at.op->is_head && skip_quiet_loop(state)) {
      if (failed_ || done(state)) return !failed_;
    }
    if (begins_lap(*state.at.op, flow)) on_lap(state, laps);
    if (asides_ == 0 && forks_.empty()) publish();
    if (failed_) return false;
  }
}

void Runner::publish() {
  const uint64_t before = written_.count;
  for (auto [list, pages] : {std::pair(&writes_, &written_), {&reads_, &read_}}) {
    for (const Touch& touch : list->all) {
      const Region where = view_.region(touch.start);
      uint64_t rows = 0;
      for (uint64_t i = 0; where.kind == Kind::Segment && i < touch.rows[1].count && rows < kMostPages; ++i) {
        for (uint64_t j = 0; j < touch.rows[0].count && ++rows < kMostPages; ++j) {
          const uint64_t offset = i * touch.rows[1].stride + j * touch.rows[0].stride;
          if (touch.start + offset < where.end)
            pages->add(touch.start + offset, std::min(touch.end + offset, where.end));
        }
      }
      steps_ += rows;
    }
    list->all.clear();
  }
  if (written_.count > before && written_.count >= kPagesToBeContent)
    idle_at_ = kGrowthOfANest * steps_ + kIdleSteps;
  if (const uint64_t worth = written_.count * kStepsForAMiss;
      worth - useful_.worth > steps_ - useful_.steps) {
    useful_ = {steps_, worth};
    if (effort_.useful && steps_ > *effort_.useful) go_well_past(steps_);
  }
  if (written_.count >= kMostPages) stop(Stop::Far);
}

}  // namespace keyspan::x86::ahead
