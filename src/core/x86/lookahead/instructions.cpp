// What each instruction, and each known function of the C library, does to a state.

#include <cmath>

#include "x86/lookahead/objects.h"
#include "x86/lookahead/runner.h"

namespace keyspan::x86::ahead {

void Runner::push(State& state, const Value& value) {
  state.general[kRsp] = state.general[kRsp] - Value{8};
  store(state, state.general[kRsp], 8, value);
}

Value Runner::pop(State& state, Op& op) {
  const Value value = load(state, op, state.general[kRsp], 8, true);
  state.general[kRsp] = state.general[kRsp] + Value{8};
  return value;
}

Runner::Flow Runner::go_back(State& state, Op& op) {
  const Value target = pop(state, op);
  const Value& top = state.general[kRsp];
  if (!target.constant() || !top.constant()) return stop(Stop::UnknownTarget);
  if (top.now > stack_.start && top.now <= stack_.end) put(state, stack_.start, top.now, kUnknown);
  state.at = {view_.op_at(target.now), std::rotr(state.at.context ^ target.now, 7)};
  --state.calls;
  return Flow::Next;
}

void Runner::fill(State& state, Op& op, const Value& length, bool copies, bool certain) {
  if (length.unknown() || length.now > kWidest) return void(stop(Stop::WildStore));
  limit(length.step, 0, 0);
  if (copies && length.now != 0) note_read(op, state.general[kRsi], length.now);
  store(state, state.general[kRdi], length.now, kUnknown, certain);
  if (length.width != 0) store(state, state.general[kRdi] + Value{length.now, length.width}, 1, kUnknown);
}

// It lies below the thread pointer, beyond the program's own thread-local data, which may have any size.
void Runner::forget_errno(State& state) { put(state, view_.region(fs_base_).start, fs_base_, kUnknown); }

Runner::Flow Runner::run_import(State& state, Op& op) {
  const Value first = state.general[kRdi];
  const bool fills = op.import == Import::Copy || op.import == Import::Fill;
  if (fills) {
    // libc may skip a copy onto itself.
    const bool copies = op.import == Import::Copy;
    fill(state, op, state.general[kRdx], copies,
         !copies || is_zero(integer(first - state.general[kRsi], 8, true)) == false);
  } else {
    forget_errno(state);
  }
  if (op.import == Import::SinCos || op.import == Import::SinCosFloat) {
    for (const int number : {kRdi, kRsi})
      store(state, state.general[number], op.import == Import::SinCos ? 8 : 4, kUnknown);
  }
  for (const int number : {0, 1, 2, 6, 7, 8, 9, 10, 11}) state.general[number] = kUnknown;
  if (fills) state.general[kRax] = first;
  state.known_vectors = 0;
  state.flags.from = Flags::Nothing;
  return go_back(state, op);
}

Runner::Flow Runner::jump(State& state, Op& op, const Value& indirect) {
  if (op.to.type == Arg::Immediate) {
    state.at.op = op.taken != nullptr ? op.taken : op.taken = view_.op_at(op.immediate);
    return op.what != Do::Call && state.at.op->rip <= op.rip ? Flow::Back : Flow::Next;
  }
  if (op.to.type == Arg::Memory && op.base == kNoRegister && op.index == kNoRegister) {
    if (const Value target = load(state, op, address_of(state, op), 8, true); target.constant()) {
      name_import(view_, op, target.now);
      if (op.import >= Import::Harmless) return stop(Stop::SystemCall);
      if (op.import != Import::None) return run_import(state, op);
    }
  }
  if (!indirect.constant()) return stop(Stop::UnknownTarget);
  state.at.op = view_.op_at(indirect.now);
  return Flow::Next;
}

void Runner::run_division(State& state, Op& op) {
  const unsigned size = op.to.size;
  const bool is_signed = op.what == Do::DivSigned;
  const Value divisor = fit(get(state, op, op.to), size, is_signed),
              high = fit(state.general[kRdx], size, true);
  std::pair<Value, Value> result{kUnknown, kUnknown};
  if (divisor == Value{0}) stop(Stop::Instruction);
  if (divisor.constant() && static_cast<int64_t>(divisor.now) > 0) {
    const Value low = state.general[kRax];
    if (high == Value{0}) {
      result = divide(integer(low, size, false), divisor.now, divisor.now >= 16);
    } else if (is_signed && high == Value{UINT64_MAX} && low.constant() && extend(low.now, size) < 0) {
      const int64_t a = extend(low.now, size), b = static_cast<int64_t>(divisor.now);
      result = {{static_cast<uint64_t>(a / b)}, {static_cast<uint64_t>(a % b)}};
    }
  }
  state.general[kRax] = fit(result.first, size);
  state.general[kRdx] = fit(result.second, size);
  state.flags.from = Flags::Nothing;
}

// libc takes a lock in such functions as random(). A word that only this thread changes, and whose value is
// known, makes that plain arithmetic. The analysis of a summary's loops knows no such instruction.
Runner::Flow Runner::run_atomic(State& state, Op& op) {
  const Value address = address_of(state, op);
  if (summary_ != nullptr || op.to.type != Arg::Memory || !address.constant() ||
      view_.region(address.now).kind != Kind::Steady)
    return stop(Stop::Atomic);
  const Value old = get(state, op, op.to);
  if (!old.constant()) return stop(Stop::Atomic);
  if (op.plain >= Do::Add && op.plain <= Do::Exchange) {
    Op plain = op;
    plain.what = op.plain;
    return execute(state, plain);
  }
  const Value expected = fit(state.general[kRax], op.to.size);
  if (!op.compares || op.to.size < 4 || !expected.constant()) return stop(Stop::Atomic);
  state.flags = {Flags::Difference, true, op.to.size, expected, old};
  set(state, op, op.to, expected == old ? get(state, op, op.right) : old);
  if (expected != old) state.general[kRax] = old;
  return Flow::Next;
}

Runner::Flow Runner::step(State& state) {
  Op& op = *state.at.op;
  rip_ = op.rip;
  if (++steps_ > deadline_ || is_spent()) return stop(Stop::Budget);
  if (!view_.is_current(op)) return stop(Stop::Instruction);
  if (op.what == Do::Refuse) return stop(Stop::Instruction);
  state.at.op = op.next != nullptr ? op.next : op.next = view_.op_at(op.rip + op.length);
  in_vector_op_ = op.what >= Do::LaneMove;
  const uint64_t began = steps_;
  const Flow flow = execute(state, op);
  if (low_part_.arg.type != Arg::None && low_part_.since < began &&
      (op.generals_written >> low_part_.arg.number & 1) != 0)
    low_part_.arg = {};
  return failed_ ? Flow::Stop : flow;
}

Runner::Flow Runner::execute(State& state, Op& op) {
  const unsigned size = op.to.size;
  const auto left = [&] { return get_small(state, op, op.left); };
  const auto right = [&] { return get_small(state, op, op.right); };
  const auto result = [&](const Value& value) { set(state, op, op.to, value); };
  const auto flags = [&](Flags::From from, const Value& a, const Value& b, bool carry_known = true) {
    state.flags = {from, carry_known, static_cast<uint8_t>(size), a, b};
  };
  const auto logical = [&](const Value& value) {
    flags(Flags::Difference, value, {});
    if (op.what != Do::Test) result(value);
  };
  if (op.what >= Do::Jump && op.what <= Do::Return) low_part_.arg = {};
  switch (op.what) {
    case Do::Other:
      if (op.stores)
        store(state, address_of(state, op), op.bytes, kUnknown, op.surely_stores);
      else if (op.loads && op.base != kRsp && (op.base & op.index) != kNoRegister)
        note_read(op, address_of(state, op), op.bytes);
      for (unsigned bits = op.generals_written; bits != 0; bits &= bits - 1)
        state.general[std::countr_zero(bits)] = kUnknown;
      state.known_vectors &= ~op.vectors_written;
      if (op.sets_flags) state.flags.from = Flags::Nothing;
      break;
    case Do::Nothing:
      break;
    case Do::Refuse:
      return stop(Stop::Instruction);
    case Do::SystemCall:
      return stop(Stop::SystemCall);
    case Do::Atomic:
      return run_atomic(state, op);
    case Do::Move:
      result(op.right.size < size ? fit(right(), op.right.size) : right());
      break;
    case Do::MoveSigned:
      result(fit(right(), op.right.size, true));
      break;
    case Do::Lea:
      result(address_of(state, op));
      break;
    case Do::Add:
    case Do::Inc:
      flags(Flags::Sum, left(), op.what == Do::Inc ? Value{1} : right(), op.what == Do::Add);
      result(state.flags.a + state.flags.b);
      break;
    case Do::Sub:
    case Do::Dec:
    case Do::Cmp:
      flags(Flags::Difference, left(), op.what == Do::Dec ? Value{1} : right(), op.what != Do::Dec);
      if (op.what != Do::Cmp) result(state.flags.a - state.flags.b);
      break;
    case Do::Adc:
    case Do::Sbb: {
      const std::optional<bool> set = holds(state.flags, 2);
      const Value carry = set ? Value{*set} : Value{0, 1};
      const bool same =
          op.left.type == Arg::General && op.right.type == Arg::General && op.left.number == op.right.number;
      result(op.what == Do::Adc ? left() + right() + carry : (same ? Value{} : left() - right()) - carry);
      state.flags.from = Flags::Nothing;
      break;
    }
    case Do::Neg:
      flags(Flags::Difference, {}, left());
      result(Value{} - state.flags.b);
      break;
    case Do::Not:
      result(Value{UINT64_MAX} - left());
      break;
    case Do::Zero:
      logical({});
      break;
    case Do::And:
    case Do::Test:
      logical(bit_and(left(), right(), size));
      break;
    case Do::AndNot:
      logical(bit_and(Value{UINT64_MAX} - left(), right(), size));
      break;
    case Do::Or:
    case Do::Xor: {
      const Value a = left(), b = right(), both = bit_and(a, b, size);
      logical(a + b - times(both, op.what == Do::Or ? 1 : 2));
      break;
    }
    case Do::Exchange: {
      const Value a = left(), b = right();
      set(state, op, op.left, b);
      set(state, op, op.right, a);
      low_part_.arg = {};
      break;
    }
    case Do::Mul: {
      const Value a = left(), b = right();
      result(b.constant()   ? times(a, extend(b.now, size))
             : a.constant() ? times(b, extend(a.now, size))
                            : kUnknown);
      state.flags.from = Flags::Nothing;
      break;
    }
    case Do::MulWide:
    case Do::MulWideSigned: {
      const Value a = state.general[kRax], b = get(state, op, op.to);
      state.general[kRax] = state.general[kRdx] = kUnknown;
      if (a.constant() && b.constant()) {
        const bool is_signed = op.what == Do::MulWideSigned;
        const auto product = static_cast<unsigned __int128>(integer(a, size, is_signed).low) *
                             static_cast<unsigned __int128>(integer(b, size, is_signed).low);
        state.general[kRax] = {static_cast<uint64_t>(product) & mask_of(size)};
        state.general[kRdx] = {static_cast<uint64_t>(product >> 8 * size) & mask_of(size)};
      }
      state.flags.from = Flags::Nothing;
      break;
    }
    case Do::Div:
    case Do::DivSigned:
      run_division(state, op);
      break;
    case Do::SpreadSign: {
      const std::optional<bool> negative = is_negative(integer(state.general[kRax], size, true));
      result(negative ? Value{*negative ? UINT64_MAX : 0} : kUnknown);
      break;
    }
    case Do::Shl:
    case Do::Shr:
    case Do::Sar: {
      const Value a = left(), by = right();
      const unsigned count = by.now % (size == 8 ? 64 : 32);
      const Value value = !by.constant()       ? kUnknown
                          : op.what == Do::Shl ? times(a, static_cast<int64_t>(uint64_t{1} << count))
                          : !a.constant() ? divide(integer(a, size, op.what == Do::Sar), uint64_t{1} << count,
                                                   count + 1 == 8 * size)
                                                .first
                          : op.what == Do::Shr ? Value{(a.now & mask_of(size)) >> count}
                                               : Value{static_cast<uint64_t>(extend(a.now, size) >> count)};
      if (op.sets_flags && (!by.constant() || count != 0)) flags(Flags::Result, value, {});
      result(value);
      break;
    }
    case Do::MoveIf: {
      const std::optional<bool> taken = holds(state.flags, op.condition);
      result(!taken ? either(left(), right()) : *taken ? right() : left());
      break;
    }
    case Do::SetIf: {
      const std::optional<bool> set = holds(state.flags, op.condition);
      result(set ? Value{*set} : Value{0, 1});
      break;
    }
    case Do::JumpIf: {
      const std::optional<bool> taken = holds(state.flags, op.condition);
      return failed_ ? Flow::Stop : !taken ? fork(state, op) : *taken ? jump(state, op, {}) : Flow::Next;
    }
    case Do::Jump:
      return jump(state, op, get(state, op, op.to));
    case Do::Call: {
      const Value target = get(state, op, op.to);
      push(state, {op.rip + op.length});
      state.at.context = std::rotl(state.at.context, 7) ^ (op.rip + op.length);
      ++state.calls;
      return jump(state, op, target);
    }
    case Do::Return:
      return go_back(state, op);
    case Do::Push:
      push(state, get(state, op, op.to));
      break;
    case Do::Pop:
      result(pop(state, op));
      break;
    case Do::Leave:
      state.general[kRsp] = state.general[kRbp];
      state.general[kRbp] = pop(state, op);
      break;
    case Do::RepStore:
    case Do::RepMove: {
      const Value length = times(state.general[kRcx], op.bytes);
      fill(state, op, length, op.what == Do::RepMove);
      state.general[kRdi] = state.general[kRdi] + length;
      if (op.what == Do::RepMove) state.general[kRsi] = state.general[kRsi] + length;
      state.general[kRcx] = {};
      break;
    }
    case Do::LaneMove: {
      const unsigned bytes = std::min<unsigned>({op.to.size, op.right.size, 8});
      const Value value = right();
      if (op.to.type != Arg::Vector)
        result(value);
      else
        set_lanes(state, op.to.number,
                  value.width != 0 ? Lanes{kUnknown, kUnknown} : Lanes{fit(value, bytes), {}});
      break;
    }
    case Do::VectorMove: {
      const Lanes moved = lanes(state, op, op.right);
      if (op.to.type == Arg::Vector) {
        set_lanes(state, op.to.number, moved);
      } else if (const Value address = address_of(state, op); moved[0].unknown() && moved[1].unknown()) {
        store(state, address, 16, kUnknown);
      } else {
        store(state, address, 8, moved[0]);
        store(state, address + Value{8}, 8, moved[1]);
      }
      break;
    }
    case Do::VectorPair:
      set_lanes(state, op.to.number, {left(), right()});
      break;
    case Do::VectorAdd: {
      const Lanes a = lanes(state, op, op.left), b = lanes(state, op, op.right);
      set_lanes(state, op.to.number, {a[0] + b[0], a[1] + b[1]});
      break;
    }
    case Do::LaneInsert: {
      Lanes all = lanes(state, op, op.left);
      all[op.immediate & 1] = right();
      set_lanes(state, op.to.number, all);
      break;
    }
    case Do::VectorZero:
      set_lanes(state, op.to.number, {});
      break;
    case Do::FloatCompare: {  // nothing here depends on the rounding mode, or on what is done with
                              // denormals
      const auto number = [&](const Value& value) -> std::optional<double> {
        const auto plain = [&](auto x) {
          return value.constant() && (x == 0 || std::isnormal(x)) ? std::optional<double>(x) : std::nullopt;
        };
        return op.right.size == 4 ? plain(std::bit_cast<float>(static_cast<uint32_t>(value.now)))
                                  : plain(std::bit_cast<double>(value.now));
      };
      const std::optional<double> a = number(left()), b = number(right());
      flags(a && b ? Flags::Bits : Flags::Nothing, {a == b ? 0x40U : a < b ? 1U : 0U}, {});
      break;
    }
    case Do::LaneExtract:
      result(lanes(state, op, op.left)[op.immediate & 1]);
      break;
  }
  return Flow::Next;
}

}  // namespace keyspan::x86::ahead
