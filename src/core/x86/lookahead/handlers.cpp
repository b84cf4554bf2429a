#include "x86/lookahead/handlers.h"

#include <algorithm>
#include <csignal>
#include <deque>
#include <map>
#include <set>
#include <utility>

#include "x86/lookahead/guard_mark.h"
#include "x86/lookahead/objects.h"

namespace keyspan::x86::ahead {

namespace {

constexpr int kMostInstructions = 600;
constexpr uint64_t kOut = 0;  // stands for the instruction after a return, or after the end of the process

bool is_static(const Op& op) { return op.base == kNoRegister && op.index == kNoRegister; }

// As longjmp does, where it has no name.
bool changes_stacks(const Op& op) {
  return op.what == Do::Move && names(op.to, kRsp) && !names(op.right, kRbp);
}

bool stores_off_stack(const Op& op, bool framed) {
  return op.what == Do::Atomic || op.what == Do::RepStore || op.what == Do::RepMove ||
         (op.stores && op.base != kRsp && (op.base != kRbp || !framed));
}

bool may_crash(const Op& op, bool framed) {
  const bool uses_pointer = !is_static(op) && op.base != kRsp && (op.base != kRbp || !framed);
  return op.what == Do::Div || op.what == Do::DivSigned || op.what == Do::RepStore ||
         op.what == Do::RepMove || (uses_pointer && (op.loads || op.stores || op.what == Do::Atomic));
}

bool reads_rdx(const Op& op) {
  return op.base == kRdx || (op.what != Do::Zero && names(op.right, kRdx)) ||
         ((op.what == Do::Add || op.what == Do::Sub) && names(op.left, kRdx));
}

class Survey {
 public:
  Survey(View& view, uint64_t fs_base, std::vector<Span>& stored)
      : view_(view), fs_base_(fs_base), stored_(stored) {}

  HandlerEffects run(const std::vector<uint64_t>& handlers) {
    for (const uint64_t handler : handlers) pending_.push_back({without_guard(handler)});
    for (int left = kMostInstructions; !pending_.empty() && left > 0; pending_.pop_front()) {
      const Way way = pending_.front();
      if (seen_.insert(way).second) visit(*view_.op_at(way.rip), way), --left;
    }
    effects_.are_obscure |= !pending_.empty();
    effects_.leave |= (uses_context_ && effects_.change_anything) || may_linger();
    return effects_;
  }

 private:
  struct Way {
    uint64_t rip = 0;
    bool framed = false;                                  // rbp is known to point into the stack
    bool has_context = true;                              // rdx still points to the saved registers
    bool has_told = false;                                // may have shown anybody that it runs
    std::optional<uint64_t> rsi;                          // if it is a constant
    std::pair<uint8_t, uint64_t> latest{kNoRegister, 0};  // another register that has just got one

    auto operator<=>(const Way&) const = default;
  };

  uint64_t without_guard(uint64_t handler) {
    const Op& first = *view_.op_at(handler);
    if (first.what != Do::Nothing || first.length != 7 || view_.original(handler + 3, 4).now != kGuardMark)
      return handler;
    const Op& load = *view_.op_at(handler + 7);
    return load.what == Do::Move && is_static(load) ? view_.original(load.displacement, 8).now : handler;
  }

  void visit(Op& op, Way way) {
    if (!view_.is_current(op) || op.what == Do::Refuse) return void(effects_.are_obscure = true);
    effects_.leave |=
        changes_stacks(op) || op.what == Do::SystemCall || (way.has_told && may_crash(op, way.framed));
    way.has_told |= stores_off_stack(op, way.framed);
    uses_context_ |= way.has_context && reads_rdx(op);
    note_stores(op, way.framed);
    note_constant(op, way);
    if ((op.generals_written >> kRbp & 1) != 0) way.framed = op.what == Do::Move && names(op.right, kRsp);
    way.has_context &= (op.generals_written >> kRdx & 1) == 0;
    bool goes_on = op.what != Do::Return && op.what != Do::Jump;
    if (op.what == Do::Jump || op.what == Do::JumpIf || op.what == Do::Call)
      goes_on &= follow(op, way) || op.what == Do::JumpIf;
    way.rip = op.rip + op.length;
    if (op.what == Do::Call && goes_on) way.has_context = false, way.has_told = true, way.rsi.reset();
    if (goes_on) go_on(op, way);
    if (op.what == Do::Return) sources_.emplace(kOut, op.rip);
    effects_.tell |= way.has_told;
  }

  void go_on(const Op& from, const Way& way) {
    sources_.emplace(way.rip, from.rip);
    pending_.push_back(way);
  }

  // Whether some way has a loop or a dead end. Any loop may be a wait, during which another handler tells.
  bool may_linger() const {
    std::map<uint64_t, int> open_ways;  // from each instruction
    for (const auto& [target, source] : sources_) ++open_ways[source];
    std::set<uint64_t> lead_out;
    for (std::deque<uint64_t> next{kOut}; !next.empty(); next.pop_front()) {
      for (auto [source, end] = sources_.equal_range(next.front()); source != end; ++source) {
        if (--open_ways[source->second] != 0) continue;
        lead_out.insert(source->second);
        next.push_back(source->second);
      }
    }
    return std::ranges::any_of(seen_, [&](const Way& way) { return !lead_out.contains(way.rip); });
  }

  // To know which handler a handler sets.
  static void note_constant(const Op& op, Way& way) {
    std::optional<uint64_t> value;
    if (op.what == Do::Zero) value = 0;
    if (op.what == Do::Lea && is_static(op)) value = op.displacement;
    if (op.what == Do::Move && op.right.type == Arg::Immediate) value = op.immediate;
    if (op.what == Do::Move && names(op.right, way.latest.first)) value = way.latest.second;
    if ((op.generals_written >> kRsi & 1) != 0) way.rsi.reset();
    if (op.generals_written != 0 || op.what == Do::Call) way.latest = {kNoRegister, 0};
    if (!value || op.to.type != Arg::General || op.to.size < 4) return;
    if (op.to.number == kRsi) {
      way.rsi = value;
    } else {
      way.latest = {op.to.number, *value};
    }
  }

  void note_stores(const Op& op, bool framed) {
    const uint64_t address = op.displacement + (op.fs ? fs_base_ : 0);
    const bool is_to_global = op.stores && is_static(op);
    if (is_to_global) stored_.push_back({address, address + op.bytes});
    effects_.leave |= is_to_global && !view_.region(address).writable;
    effects_.change_anything |= op.what == Do::Atomic || (stores_off_stack(op, framed) && !is_to_global) ||
                                (op.what == Do::Lea && is_static(op) && view_.region(address).writable);
  }

  // Returns whether its target may come back.
  bool follow(Op& op, Way& way) {
    Op* stub = op.to.type == Arg::Immediate ? view_.op_at(op.immediate) : &op;
    if (stub->what == Do::Nothing) stub = view_.op_at(stub->rip + stub->length);
    if (stub != &op && (stub->what != Do::Jump || stub->to.type == Arg::Immediate)) {
      way.rip = op.immediate;
      go_on(op, way);
      return true;
    }
    if (stub->to.type == Arg::Memory && is_static(*stub))
      name_import(view_, *stub, view_.original(stub->displacement, 8).now);
    if (stub->import == Import::SetsHandler && way.rsi > reinterpret_cast<uint64_t>(SIG_HOLD))
      pending_.push_back({way.rsi.value_or(0)});
    effects_.are_obscure |= stub->import == Import::None || stub->import == Import::SetsAction ||
                            (stub->import == Import::SetsHandler && !way.rsi);
    effects_.change_anything |= stub->import < Import::Harmless;
    const bool may_end =
        stub->import == Import::Ends || stub->import < Import::Harmless;  // as by a bad pointer
    effects_.leave |= stub->import == Import::Leaves || (may_end && way.has_told);
    effects_.tell |= stub->import != Import::Ends;
    if (op.what != Do::Call || stub->import >= Import::Ends) sources_.emplace(kOut, op.rip);
    return stub->import < Import::Ends;
  }

  View& view_;
  const uint64_t fs_base_;
  std::vector<Span>& stored_;
  std::set<Way> seen_;
  std::deque<Way> pending_;
  std::multimap<uint64_t, uint64_t> sources_;  // the instructions that lead to each one
  HandlerEffects effects_;
  bool uses_context_ = false;
};

}  // namespace

void ThreadStart::add_handler(int signal, uint64_t handler) {
  constexpr std::array kCrashes{SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGSEGV};
  (std::ranges::count(kCrashes, signal) == 0 ? handlers : crash_handlers).push_back(handler);
}

HandlerEffects survey_handlers(View& view, const std::vector<uint64_t>& handlers, uint64_t fs_base,
                               std::vector<Span>& stored) {
  return Survey(view, fs_base, stored).run(handlers);
}

}  // namespace keyspan::x86::ahead
