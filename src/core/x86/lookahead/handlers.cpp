#include "x86/lookahead/handlers.h"

#include <deque>
#include <utility>

#include "x86/lookahead/objects.h"

namespace keyspan::x86::ahead {

namespace {

constexpr int kMostInstructions = 600;

bool is_static(const Op& op) { return op.base == kNoRegister && op.index == kNoRegister; }

// As longjmp does, where it has no name.
bool changes_stacks(const Op& op) {
  return op.what == Do::Move && names(op.to, kRsp) && !names(op.right, kRbp);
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
    for (const uint64_t handler : handlers) pending_.push_back({handler});
    for (int left = kMostInstructions; !pending_.empty() && left > 0; pending_.pop_front()) {
      const Way way = pending_.front();
      Op& op = *view_.op_at(way.rip);
      const uint64_t kind = 1U << (way.framed + 2 * way.has_context);
      if (std::exchange(op.mark, mark_) != mark_) op.mark_context = 0;
      if ((std::exchange(op.mark_context, op.mark_context | kind) & kind) == 0) visit(op, way), --left;
    }
    effects_.are_obscure |= !pending_.empty();
    effects_.jump_out |= uses_context_ && effects_.change_anything;
    return effects_;
  }

 private:
  struct Way {
    uint64_t rip = 0;
    bool framed = false;      // rbp is known to point into the stack
    bool has_context = true;  // rdx still points to the saved registers
  };

  void visit(Op& op, Way way) {
    if (!view_.is_current(op) || op.what == Do::Refuse) return void(effects_.are_obscure = true);
    effects_.jump_out |= changes_stacks(op);
    uses_context_ |= way.has_context && reads_rdx(op);
    note_stores(op, way.framed);
    if ((op.generals_written >> kRbp & 1) != 0) way.framed = op.what == Do::Move && names(op.right, kRsp);
    way.has_context &= (op.generals_written >> kRdx & 1) == 0;
    bool goes_on = op.what != Do::Return && op.what != Do::Jump;
    if (op.what == Do::Jump || op.what == Do::JumpIf || op.what == Do::Call)
      goes_on &= follow(op, way) || op.what == Do::JumpIf;
    if (goes_on) pending_.push_back({op.rip + op.length, way.framed, way.has_context && op.what != Do::Call});
  }

  void note_stores(const Op& op, bool framed) {
    const uint64_t address = op.displacement + (op.fs ? fs_base_ : 0);
    if (op.stores && is_static(op)) stored_.push_back({address, address + op.bytes});
    effects_.change_anything |=
        op.what == Do::SystemCall || op.what == Do::Atomic || op.what == Do::RepStore ||
        op.what == Do::RepMove ||
        (op.stores && !is_static(op) && op.base != kRsp && (op.base != kRbp || !framed)) ||
        (op.what == Do::Lea && is_static(op) && view_.region(address).writable);
  }

  // Returns whether its target may come back.
  bool follow(Op& op, Way way) {
    Op* stub = op.to.type == Arg::Immediate ? view_.op_at(op.immediate) : &op;
    if (stub->what == Do::Nothing) stub = view_.op_at(stub->rip + stub->length);
    if (stub != &op && (stub->what != Do::Jump || stub->to.type == Arg::Immediate)) {
      way.rip = op.immediate;
      pending_.push_back(way);
      return true;
    }
    if (stub->to.type == Arg::Memory && is_static(*stub))
      name_import(view_, *stub, view_.original(stub->displacement, 8).now);
    effects_.are_obscure |= stub->import == Import::None;
    effects_.change_anything |= stub->import < Import::Ipc;
    effects_.jump_out |= stub->import == Import::Jumps;
    return stub->import < Import::Ends;
  }

  View& view_;
  const uint64_t fs_base_;
  std::vector<Span>& stored_;
  const uint64_t mark_ = view_.new_mark();
  std::deque<Way> pending_;
  HandlerEffects effects_;
  bool uses_context_ = false;
};

}  // namespace

HandlerEffects survey_handlers(View& view, const std::vector<uint64_t>& handlers, uint64_t fs_base,
                               std::vector<Span>& stored) {
  return Survey(view, fs_base, stored).run(handlers);
}

}  // namespace keyspan::x86::ahead
