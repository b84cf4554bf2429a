#include "x86/lookahead/handlers.h"

#include <algorithm>
#include <csignal>

#include "x86/lookahead/guard_mark.h"
#include "x86/lookahead/objects.h"

namespace keyspan::x86::ahead {

namespace {

// On all its paths together, so no loop or recursion fits.
constexpr int kMostInstructions = 600;

struct Path {
  uint64_t rip = 0;
  bool framed = false;      // rbp is known to point into the stack
  bool has_context = true;  // rdx still points to the saved registers
  bool has_told = false;    // may have shown anybody that it runs
};

bool is_static(const Op& op) { return op.base == kNoRegister && op.index == kNoRegister; }

uint64_t without_guard(View& view, uint64_t handler) {
  const Op& first = *view.op_at(handler);
  if (first.what != Do::Nothing || first.length != 7 || view.original(handler + 3, 4).now != kGuardMark)
    return handler;
  const Op& load = *view.op_at(handler + 7);
  return load.what == Do::Move && is_static(load) ? view.original(load.displacement, 8).now : handler;
}

bool uses_pointer(const Op& op, bool framed) {
  const bool is_on_stack = op.index == kNoRegister && (op.base == kRsp || (op.base == kRbp && framed));
  return (op.loads || op.stores) && !is_static(op) && !is_on_stack;
}

bool reads_rdx(const Op& op) {
  return op.base == kRdx || op.index == kRdx || (op.what != Do::Zero && names(op.right, kRdx)) ||
         ((op.what == Do::Add || op.what == Do::Sub) && names(op.left, kRdx));
}

// It can neither wait, nor change stacks as longjmp does, nor crash but by a bad pointer.
bool is_tame(const Op& op) {
  constexpr std::array kWild{Do::Refuse,    Do::SystemCall, Do::Atomic, Do::Div,
                             Do::DivSigned, Do::RepStore,   Do::RepMove};
  return std::ranges::count(kWild, op.what) == 0 &&
         !(op.what == Do::Move && names(op.to, kRsp) && !names(op.right, kRbp));
}

// Empty if it leads straight to other code.
std::optional<Import> import_at(View& view, Op& branch) {
  Op* stub = branch.to.type == Arg::Immediate ? view.op_at(branch.immediate) : &branch;
  if (stub->what == Do::Nothing) stub = view.op_at(stub->rip + stub->length);
  if (stub != &branch && (stub->what != Do::Jump || stub->to.type == Arg::Immediate)) return std::nullopt;
  if (stub->to.type != Arg::Memory || !is_static(*stub)) return Import::None;
  name_import(view, *stub, view.original(stub->displacement, 8).now);
  return stub->import;
}

}  // namespace

void ThreadStart::add_handler(int signal, uint64_t handler) {
  constexpr std::array kCrashes{SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGSEGV};
  has_crash_handler |= std::ranges::count(kCrashes, signal) != 0;
  handlers.push_back(handler);
}

bool is_harmless_handler(View& view, uint64_t handler, uint64_t fs_base, std::vector<Span>& stored,
                         bool& changes_anything) {
  std::vector<Path> paths{{without_guard(view, handler)}};
  // Any handler that it sets then gets a guard too, and no proof is made while an unused latch is open.
  const bool may_set_handlers = paths[0].rip != handler;
  bool uses_context = false, stores_by_pointer = false;
  for (int left = kMostInstructions; !paths.empty(); --left) {
    auto [rip, framed, has_context, has_told] = paths.back();
    paths.pop_back();
    Op& op = *view.op_at(rip);
    if (left == 0 || !view.is_current(op) || !is_tame(op)) return false;
    // A crash is safe until it has told. The fault's handler waits at its own latch, and the process's end
    // shows only once the rights are back.
    if (uses_pointer(op, framed)) {
      if (has_told) return false;
      has_told = op.stores;
      stores_by_pointer |= op.stores;
    }
    uses_context |= has_context && reads_rdx(op);
    has_context &= (op.generals_written >> kRdx & 1) == 0;
    if (op.stores && is_static(op)) {
      const uint64_t address = op.displacement + (op.fs ? fs_base : 0);
      if (!view.region(address).writable) return false;
      stored.push_back({address, address + op.bytes});
      has_told = true;
    }
    if ((op.generals_written >> kRbp & 1) != 0) framed = op.what == Do::Move && names(op.right, kRsp);
    if (op.what == Do::Jump || op.what == Do::JumpIf || op.what == Do::Call) {
      const std::optional<Import> import = import_at(view, op);
      if (!import) paths.push_back({static_cast<uint64_t>(op.immediate), framed, has_context, has_told});
      if (import == Import::Unreached && op.what == Do::Call) continue;
      if (import && import != Import::Harmless && !(import == Import::SetsHandler && may_set_handlers))
        return false;
    }
    if (op.what == Do::Call) has_context = false, has_told = true;
    if (op.what != Do::Return && op.what != Do::Jump)
      paths.push_back({rip + op.length, framed, has_context, has_told});
  }
  changes_anything |= stores_by_pointer;
  return !(uses_context && stores_by_pointer);  // which might change where it returns to
}

}  // namespace keyspan::x86::ahead
