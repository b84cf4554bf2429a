#include "x86/lookahead/termination.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <bit>
#include <map>
#include <set>

#include "x86/lookahead/sharers.h"

namespace keyspan::x86::ahead {

namespace {

// Variables are the registers, the sides and size of the last comparison, and slots of the stack.
enum : int { kLeft = 16, kRight, kSize, kFirstSlot, kVariables = 64, kNoVariable = -1 };
constexpr size_t kMostLoopNodes = 4000;

// A value, in terms of the variables as they were at the start of the lap.
struct Term {
  uint64_t inputs = 0;
  int64_t offset = 0;  // if it is not `plain` and has inputs, this names the instruction that made it
  bool plain = false;  // its one input, plus the offset
  bool data = false;   // it may depend on memory, or on the way through the lap

  auto operator<=>(const Term&) const = default;
};
constexpr Term kData{.data = true};
using Terms = std::array<Term, kVariables>;

Term unchanged(int variable) { return {uint64_t{1} << variable, 0, true}; }

class LapSurvey {
 public:
  LapSurvey(View& view, const FlowGraph& graph, int loop, bool framed)
      : view_(view), graph_(graph), loop_(loop), head_(graph.loops[loop].head), framed_(framed) {
    // There may be too many slots to follow, and those that are tested are usually loaded last.
    for (size_t i = graph.loops[loop].nodes.size(); i-- > 0;) {
      const Op& op = *graph.nodes[graph.loops[loop].nodes[i]].op;
      if (op.loads && op.base == kRsp && op.what != Do::Other && op.what < Do::LaneMove)
        slots_.try_emplace({op.base, op.displacement}, kFirstSlot + slots_.size());
    }
    for (uint64_t known = UINT64_MAX; known != spoilt_; known = std::exchange(spoilt_, spoilt_slots()))
      run_lap();
  }

  std::vector<Count> counts() const {
    std::vector<Count> all;
    bool may_wait = false;
    for (const auto& [node, test] : exits_) {
      const auto& [a, b] = test;
      std::optional<Count> count = count_of(a, b, node);
      if (!count) count = count_of(b, a, node);
      may_wait |= !count && !(is_fixed(a) && is_fixed(b) && (a.inputs | b.inputs) >> kFirstSlot == 0);
      if (count && is_in_each_lap(test)) all.push_back(*count);
    }
    for (Count& count : all) count.may_wait = may_wait;
    return all;
  }

 private:
  using Test = std::pair<Term, Term>;

  // Bytes of the frame, counted from a register's value at the start of the lap.
  struct Bytes {
    uint8_t base;
    int64_t start, end;

    auto operator<=>(const Bytes&) const = default;
  };

  void run_lap() {
    before_.clear();
    Terms terms;
    for (int i = 0; i < kVariables; ++i) terms[i] = unchanged(i);
    terms[kLeft] = terms[kRight] = kData;
    pass(head_, terms);
    while (!pending_.empty()) {
      const int node = pending_.extract(pending_.begin()).value();
      terms = before_.at(node);
      pass(node, terms);
    }
  }

  // A slot's term is true only if nothing changes its bytes but stores to the whole slot, under its own name.
  // Any other slot is *spoilt*, and gives data.
  uint64_t spoilt_slots() const {
    uint64_t spoilt = spoilt_;
    for (const auto& [place, slot] : slots_) {
      if (slot >= kVariables || widest_reads_[slot] == 0) continue;
      const Bytes read{place.first, place.second, place.second + widest_reads_[slot]};
      const auto may_change_part = [&](const Bytes& stored) {
        const bool replaces = stored.start == read.start && stored.end >= read.end;
        return stored.base != read.base || (!replaces && stored.start < read.end && read.start < stored.end);
      };
      if (stores_anywhere_in_frame_ || std::ranges::any_of(stored_, may_change_part) ||
          (read.base == kRsp && read.start < pushes_end_) || (uses_pointers_ && !is_own(slot)))
        spoilt |= uint64_t{1} << slot;
    }
    return spoilt;
  }

  // Runs on to the next place where ways part or meet.
  void pass(int node, Terms& terms) {
    for (;; node = graph_.nodes[node].next[0]) {
      const auto& [op, next, loop, ways_in] = graph_.nodes[node];
      if (op->what == Do::JumpIf && !(graph_.holds(loop_, next[0]) && graph_.holds(loop_, next[1])))
        exits_[node] = std::minmax(terms[kLeft], terms[kRight]),
        sizes_[node] = terms[kSize].offset == 4 ? 4 : 8;
      execute(*op, terms);
      if (next[1] != FlowGraph::kNone || graph_.nodes[next[0]].ways_in > 1) break;
    }
    for (const int next : graph_.nodes[node].next) {
      if (!graph_.holds(loop_, next)) continue;
      auto [known, changed] = before_.try_emplace(next, terms);
      for (int i = 0; i < kVariables; ++i) {
        if (Term& term = known->second[i]; term != terms[i] && !term.data) term = kData, changed = true;
      }
      if (changed && next != head_) pending_.insert(next);
    }
  }

  bool is_frame_base(uint8_t number) const { return number == kRsp || (number == kRbp && framed_); }

  static bool is_followed(uint8_t number, const Terms& terms) {
    return terms[number].plain && terms[number].inputs == unchanged(number).inputs;
  }

  bool names_slot(const Op& op, const Terms& terms) const {
    return op.index == kNoRegister && !op.fs && is_frame_base(op.base) && is_followed(op.base, terms);
  }

  void note_store(const Op& op, const Terms& terms) {
    if (names_slot(op, terms)) {
      const int64_t start = terms[op.base].offset + op.displacement;
      stored_.insert({op.base, start, start + op.bytes});
    } else {
      stores_anywhere_in_frame_ |= is_frame_base(op.base) || is_frame_base(op.index);
    }
  }

  int variable(const Op& op, const Arg& arg, const Terms& terms) {
    if (arg.type == Arg::General) return arg.number;
    if (arg.type != Arg::Memory || !names_slot(op, terms)) return kNoVariable;
    const int slot =
        slots_.try_emplace({op.base, terms[op.base].offset + op.displacement}, kFirstSlot + slots_.size())
            .first->second;
    if (slot >= kVariables) return kNoVariable;
    users_[slot] = &op;
    return slot;
  }

  Term read(const Op& op, const Arg& arg, const Terms& terms) {
    if (arg.type == Arg::None || arg.type == Arg::Immediate) return {.offset = op.immediate};
    const int number = variable(op, arg, terms);
    if (number == kNoVariable || (spoilt_ >> number & 1) != 0) return kData;
    widest_reads_[number] = std::max(widest_reads_[number], arg.size);
    return arg.size < 4 ? mix(op, terms[number], {}) : terms[number];
  }

  static Term mix(const Op& op, const Term& a, const Term& b) {
    const uint64_t inputs = a.inputs | b.inputs | unchanged(kRsp).inputs;
    return a.data || b.data ? kData : Term{inputs, static_cast<int64_t>(op.rip)};
  }

  static Term plus(const Op& op, const Term& a, int64_t constant) {
    return a.plain ? Term{a.inputs, a.offset + constant, true} : mix(op, a, {});
  }

  Term result(const Op& op, const Terms& terms) {
    const auto left = [&] { return read(op, op.left, terms); };
    const auto right = [&] { return read(op, op.right, terms); };
    const auto general = [&](uint8_t number) { return number == kNoRegister ? Term() : terms[number]; };
    const bool by_constant = op.right.type == Arg::Immediate;
    // clang-format off
    switch (op.what) {
      case Do::Move: case Do::MoveSigned: return right();
      case Do::Zero: return {};
      case Do::Inc: return plus(op, left(), 1);
      case Do::Dec: return plus(op, left(), -1);
      case Do::Add: return by_constant ? plus(op, left(), op.immediate) : mix(op, left(), right());
      case Do::Sub: return by_constant ? plus(op, left(), -op.immediate) : mix(op, left(), right());
      case Do::Lea:
        return op.index == kNoRegister ? plus(op, general(op.base), op.displacement)
                                       : mix(op, general(op.base), general(op.index));
      case Do::And: case Do::Test: case Do::Or: case Do::Xor: case Do::Not:
      case Do::Neg: case Do::Mul: case Do::Shl: case Do::Shr: case Do::Sar: return mix(op, left(), right());
      default: return kData;
    }
    // clang-format on
  }

  void execute(const Op& op, Terms& terms) {
    if (op.what == Do::Call) {
      for (const int number : {0, 1, 2, 6, 7, 8, 9, 10, 11, +kLeft, +kRight}) terms[number] = kData;
      uses_pointers_ = true;
      return;
    }
    const Term value = op.to.size < 4 ? kData : result(op, terms), top = terms[kRsp];
    if (op.sets_flags) {
      terms[kSize] = {.offset = op.to.size};
      terms[kLeft] = op.what == Do::Cmp ? read(op, op.left, terms) : value;
      terms[kRight] = op.what == Do::Cmp ? read(op, op.right, terms) : Term();
    }
    if (op.stores) note_store(op, terms);
    if (op.what == Do::Push)
      pushes_end_ = is_followed(kRsp, terms) ? std::max(pushes_end_, top.offset) : INT64_MAX;
    if (const int slot = op.stores ? variable(op, {Arg::Memory}, terms) : kNoVariable; slot != kNoVariable)
      terms[slot] = value;
    else if (op.base != kRsp || op.index != kNoRegister || terms[kRsp] != unchanged(kRsp))
      uses_pointers_ |= (op.stores && (op.base & op.index) != kNoRegister) || op.what == Do::RepStore ||
                        op.what == Do::RepMove;
    for (unsigned bits = op.generals_written; bits != 0; bits &= bits - 1)
      terms[std::countr_zero(bits)] = value;
    if (op.what == Do::Push || op.what == Do::Pop) terms[kRsp] = plus(op, top, op.what == Do::Push ? -8 : 8);
  }

  const Term& after_lap(int variable) const { return before_.at(head_)[variable]; }

  static bool all_of(uint64_t variables, auto holds) {
    for (; variables != 0; variables &= variables - 1) {
      if (!holds(std::countr_zero(variables))) return false;
    }
    return true;
  }

  bool is_own(int variable) const { return variable < kFirstSlot || uses_own_slot(view_, *users_[variable]); }
  bool is_fixed(const Term& term) const {
    return !term.data && all_of(term.inputs, [&](int input) { return after_lap(input) == unchanged(input); });
  }

  Count::Side side_of(const Term& term) const {
    const int variable = std::countr_zero(term.inputs);
    for (const auto& [place, slot] : slots_) {
      if (slot == variable && slot < kVariables) return {place.first, place.second, term.offset};
    }
    return {term.inputs == 0 ? kNoRegister : static_cast<uint8_t>(variable), std::nullopt, term.offset};
  }

  std::optional<Count> count_of(const Term& counter, const Term& bound, int exit) const {
    constexpr unsigned kOverflow = 0, kEqual = 2, kParity = 5;
    const unsigned test = graph_.nodes[exit].op->condition / 2;
    if (!counter.plain || test == kOverflow || test == kParity || !is_fixed(bound)) return std::nullopt;
    const Term& next = after_lap(std::countr_zero(counter.inputs));
    const bool in_reach = !all_of(counter.inputs | bound.inputs, [&](int input) { return is_own(input); });
    if (!next.plain || next.inputs != counter.inputs || next.offset == 0) return std::nullopt;
    return Count{
        side_of(counter), bound.plain || bound.inputs == 0 ? std::optional(side_of(bound)) : std::nullopt,
        next.offset,      sizes_.at(exit),
        test == kEqual,   false,
        in_reach};
  }

  // A compiler may copy one test into several arms.
  bool is_in_each_lap(const Test& test) const {
    std::vector<int> pending{head_};
    for (absl::flat_hash_set<int> seen; !pending.empty();) {
      const int node = pending.back();
      pending.pop_back();
      if (const auto exit = exits_.find(node); exit != exits_.end() && exit->second == test) continue;
      for (const int next : graph_.nodes[node].next) {
        if (next == head_) return false;
        if (graph_.holds(loop_, next) && seen.insert(next).second) pending.push_back(next);
      }
    }
    return true;
  }

  View& view_;
  const FlowGraph& graph_;
  const int loop_, head_;
  const bool framed_;
  bool uses_pointers_ = false;   // to store, or it makes a call
  std::map<int, Terms> before_;  // by node
  absl::btree_set<int> pending_;
  std::map<int, Test> exits_;
  std::map<int, uint8_t> sizes_;                      // of their tests
  std::map<std::pair<uint8_t, int64_t>, int> slots_;  // by their base and offset
  std::array<const Op*, kVariables> users_{};
  std::array<uint8_t, kVariables> widest_reads_{};
  std::set<Bytes> stored_;
  bool stores_anywhere_in_frame_ = false;
  int64_t pushes_end_ = INT64_MIN;  // from rsp: they store only below this
  uint64_t spoilt_ = 0;
};

}  // namespace

const std::vector<Count>& counts_of(View& view, FlowGraph& graph, int loop, bool framed) {
  std::optional<std::vector<Count>>& counts = graph.loops[loop].counts[framed ? 1 : 0];
  if (counts) return *counts;
  if (graph.loops[loop].nodes.size() > kMostLoopNodes) return counts.emplace();
  return counts.emplace(LapSurvey(view, graph, loop, framed).counts());
}

}  // namespace keyspan::x86::ahead
