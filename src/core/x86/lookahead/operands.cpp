// Reads and writes of registers and memory. Whatever a segment holds is unknown.

#include "x86/lookahead/runner.h"
#include "x86/lookahead/sharers.h"

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kAddressLimit = uint64_t{1} << 56;

}  // namespace

bool Runner::is_own_slot(Op& op, const Value& address) {
  if (address.now < stack_.start || address.now >= stack_.end) return false;
  if (!op.own_slot) op.own_slot = uses_own_slot(view_, op);
  return *op.own_slot;
}

Value Runner::peek(const State& state, uint64_t start, unsigned size) {
  auto cell = first_after(state.cells, start);
  if (cell == state.cells.end() || cell->start >= start + size) return view_.original(start, size);
  if (cell->value.unknown() || (cell->start == start && cell->end == start + size)) return cell->value;
  if (cell->start == start && cell->end > start + size) return fit(cell->value, size);
  Value value;
  for (unsigned i = 0; i < size; ++i) {
    if (cell != state.cells.end() && cell->end <= start + i) ++cell;
    const bool inside = cell != state.cells.end() && cell->start <= start + i;
    const Value byte = inside ? cell->value : view_.original(start + i, 1);
    if (!byte.constant()) return kUnknown;
    value.now |= (byte.now >> (inside ? 8 * (start + i - cell->start) : 0) & 0xff) << 8 * i;
  }
  return value;
}

Value Runner::address_of(const State& state, const Op& op) const {
  Value address = op.base == kNoRegister ? Value{} : state.general[op.base];
  if (address.unknown()) return address;
  address.now += op.displacement + (op.fs ? fs_base_ : 0);
  return op.index == kNoRegister
             ? address
             : address + (op.scale == 1 ? state.general[op.index] : times(state.general[op.index], op.scale));
}

void Runner::note_read(Op& op, const Value& address, uint64_t size) {
  if (address.width != 0 || scouting_) return;
  const Touch touch{address.now, address.now + size, address.step};
  if (op.last_read >= reads_.floor && op.last_read < reads_.all.size() &&
      reads_.all[op.last_read].absorb(touch))
    return;
  if (view_.region(address.now).kind == Kind::Segment) op.last_read = reads_.add(touch, 4);
}

Value Runner::load(State& state, Op& op, const Value& address, unsigned size, bool trusted) {
  if (address.width != 0) return kUnknown;
  if (op.fs && address == Value{fs_base_ + 0x28})
    return view_.original(address.now, size);  // the stack's guard
  const Region where = view_.region(address.now);
  if (address.now + size > where.end) return kUnknown;
  if (where.kind == Kind::Segment) {
    note_read(op, address, size);
    return kUnknown;
  }
  if (where.kind == Kind::Foreign || where.kind == Kind::Code) return kUnknown;
  if (where.kind == Kind::Unsteady && !trusted && !is_own_slot(op, address)) return kUnknown;
  if (address.moving())
    return size == 8 && op.what < Do::LaneMove ? row_pointer(state, address, where) : kUnknown;
  if (!where.writable) return view_.original(address.now, size);
  for (const Span& flag : changing_) {
    if (address.now < flag.end && flag.start < address.now + size) return kUnknown;
  }
  const Value value = peek(state, address.now, size);
  if (depth_ > 0 && !value.unknown()) loads_.push_back({address.now, address.now + size});
  return value;
}

Value Runner::row_pointer(State& state, const Value& address, const Region& where) {
  if (std::ranges::count(address.step, 0) != kDepths - 1) return kUnknown;
  const size_t d =
      std::ranges::find_if(address.step, [](int64_t s) { return s != 0; }) - address.step.begin();
  const int64_t stride = address.step[d];
  const auto entry = [&](uint64_t lap) {
    const uint64_t at = address.now + lap * stride;
    return at >= where.start && at + 8 <= where.end ? view_.original(at, 8) : kUnknown;
  };
  Value first = entry(0);
  const Value second = entry(1);
  if (!first.constant() || !second.constant() || second.now - first.now + kLongestStep > 2 * kLongestStep ||
      !view_.is_in_known_segment(first.now))
    return kUnknown;
  const uint64_t step = second.now - first.now;
  uint64_t& laps = tables_[{address.now, stride}];
  if (laps == 0) {
    for (laps = 2; laps < 1024 && entry(laps) == Value{first.now + laps * step};) ++laps;
    view_.charge(laps / 4);
  }
  const uint64_t reach = (laps - 1) * std::abs(stride);
  for (const Span& flag : changing_) {
    if (address.now - reach < flag.end && flag.start < address.now + reach + 8) return kUnknown;
  }
  const Span table =
      stride > 0 ? Span{address.now, address.now + reach + 8} : Span{address.now - reach, address.now + 8};
  if (const auto cell = first_after(state.cells, table.start);
      cell != state.cells.end() && cell->start < table.end)
    return kUnknown;
  limit(address.step, reach, reach);
  loads_.push_back(table);
  first.step[d] = static_cast<int64_t>(step);
  return tamed(first);
}

void Runner::refuse_store(Stop why) {
  if (summary_ != nullptr) summary_->met_store = true;
  stop(why);
}

void Runner::store(State& state, const Value& address, uint64_t size, const Value& value, bool certain) {
  if (size == 0) return;
  if (address.unknown() || size > kWidest || address.now + address.width >= kAddressLimit)
    return refuse_store(Stop::WildStore);
  const Touch touch{address.now >= kAddressLimit ? 0 : address.now, address.now + address.width + size,
                    address.step};
  if (address.width != 0) {
    ++losses_;
    if (miss_.rip == 0 && rip_ == first_rip_) miss_ = {Stop::WildStore, rip_};
    if (address.moving() && touch.start == 0) return void(stop(Stop::WildStore));
  } else {
    const Region where = view_.region(address.now);
    if (where.kind == Kind::Foreign || !where.writable) return void(stop(Stop::ForeignStore));
    if (where.kind == Kind::Segment) {
      if (touch.end > where.end) return void(stop(Stop::ForeignStore));
      limit(address.step, touch.start - where.start, where.end - touch.end);
      if (summary_ != nullptr && summary_->haste != Haste::None) refuse_store(Stop::DataLoop);
      if (certain && !scouting_) writes_.add(touch, 8);
      return;
    }
  }
  const bool known = certain && address.width == 0 && size <= 8 && value.width < mask_of(size);
  if (!address.moving()) return put(state, touch.start, touch.end, known ? fit(value, size) : kUnknown);
  smears_.add(touch, 8, 1);
  forgotten_ += known && value.width == 0 && !in_vector_op_;
}

Value Runner::get(State& state, Op& op, const Arg& arg) {
  switch (arg.type) {
    case Arg::General:
      return state.general[arg.number];
    case Arg::High:
      return state.general[arg.number].constant() ? Value{state.general[arg.number].now >> 8} : kUnknown;
    case Arg::Immediate:
      return {static_cast<uint64_t>(op.immediate)};
    case Arg::Memory:
      return load(state, op, address_of(state, op), std::min<unsigned>(arg.size, 8));
    case Arg::Vector:
      return lanes(state, op, arg)[0];
    default:
      return kUnknown;
  }
}

Lanes Runner::lanes(State& state, Op& op, const Arg& arg) {
  if (arg.type == Arg::Vector)
    return (state.known_vectors >> arg.number & 1) != 0 ? state.vectors[arg.number]
                                                        : Lanes{kUnknown, kUnknown};
  const Value address = address_of(state, op);
  if (!address.constant() || view_.region(address.now).kind == Kind::Segment)
    return note_read(op, address, 16), Lanes{kUnknown, kUnknown};
  return {load(state, op, address, 8), load(state, op, address + Value{8}, 8)};
}

void Runner::set_lanes(State& state, unsigned number, const Lanes& lanes) {
  state.known_vectors &= ~(1U << number);
  if (lanes[0].width != 0 && lanes[1].width != 0) return;
  state.known_vectors |= 1U << number;
  state.vectors[number] = lanes;
}

void Runner::set(State& state, Op& op, const Arg& arg, const Value& value) {
  if (arg.type == Arg::Memory) return store(state, address_of(state, op), arg.size, value);
  Value& whole = state.general[arg.number];
  if (arg.size >= 4) return void(whole = fit(value, arg.size));
  const unsigned shift = arg.type == Arg::High ? 8 : 0;
  const uint64_t mask = mask_of(arg.size);
  const Value low = fit(value, arg.size);
  if (whole.constant()) {
    whole = Value{whole.now & ~(mask << shift)} + times(low, 1 << shift);
  } else if (shift == 0 && !whole.moving() && whole.width <= mask - (whole.now & mask)) {
    whole = Value{whole.now & ~mask} + low;
  } else {
    whole = kUnknown;
    if (shift == 0) low_part_ = {arg, low, steps_};
  }
}

Value Runner::get_small(State& state, Op& op, const Arg& arg) {
  if (arg.size < 4 && arg.type == Arg::General && low_part_.arg.type == Arg::General &&
      arg.number == low_part_.arg.number && arg.size <= low_part_.arg.size)
    return low_part_.value;
  return get(state, op, arg);
}

}  // namespace keyspan::x86::ahead
