// A loop is skipped by trying one lap with values that each grow by a fixed step from lap to lap. If the lap
// bears the steps out, later laps go the same way until some value reaches zero or changes its sign: the
// flags of a sum or a comparison depend on nothing else.

#include "x86/foresee.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <cstring>

#include "x86/summary.h"

namespace keyspan::x86 {
namespace {

using Kind = Operand::Kind;
using Store = Summary::Store;
using enum Operation;

constexpr uint64_t kMostLaps = uint64_t{1} << 30;
constexpr int64_t kLongestStep = 1 << 24;
constexpr uint64_t kMostRows = 512;  // of a loop that leaves pages out
constexpr uint64_t kAddressLimit = uint64_t{1} << 56;
constexpr uint32_t kLowByteFlags = 0x14;  // parity and adjust
constexpr uint32_t kDirectionFlag = 0x400;

struct Linear {
  uint64_t now = 0;
  int64_t step = 0;

  bool operator==(const Linear&) const = default;
};
using Value = std::optional<Linear>;

struct Slot {
  uint64_t address = 0;
  uint8_t size = 0;
  Value value;
};

struct Stream {
  Span span;  // in the first lap
  int64_t step = 0;
  bool certain = false;
};

bool overlap(Span a, Span b) { return a.start < b.end && b.start < a.end; }

// Less than a page between two stores cannot hide a page that neither writes.
bool join(Span& span, Span other) {
  if (!overlap({span.start - std::min<uint64_t>(span.start, kPageSize), span.end + kPageSize}, other))
    return false;
  span = {std::min(span.start, other.start), std::max(span.end, other.end)};
  return true;
}

void add(std::vector<Stream>& streams, const Stream& added) {
  for (Stream& stream : std::span(streams).last(std::min<size_t>(streams.size(), 8))) {
    if (stream.step == added.step && stream.certain == added.certain && join(stream.span, added.span)) return;
  }
  streams.push_back(added);
}

// The stack beyond its top, where large frames and callers keep values that a loop may reload. It is read as
// it is needed, and stores to it are not followed.
class OuterStack {
 public:
  explicit OuterStack(ReadStack read) : read_(std::move(read)) {}

  std::string_view bytes_at(Span span) {
    const uint64_t start = span.start / kLine * kLine;
    if (!lines_.contains(start) && (!read_ || lines_.size() == kMostLines)) return {};
    const auto [line, is_new] = lines_.try_emplace(start);
    if (is_new) line->second = read_({start, start + kLine});
    if (span.end - start > line->second.size()) return {};
    return std::string_view(line->second).substr(span.start - start);
  }

  bool was_read(Span span) const {
    return std::ranges::any_of(lines_, [&](const auto& line) {
      return !line.second.empty() && overlap(span, {line.first, line.first + kLine});
    });
  }

 private:
  static constexpr uint64_t kLine = 64;
  static constexpr size_t kMostLines = 8;

  ReadStack read_;
  absl::flat_hash_map<uint64_t, std::string> lines_;
};

// What is known of a thread, at some point ahead of it.
class Thread {
 public:
  Thread(const Registers& registers, const Code& stack, OuterStack& outer)
      : rip(registers.rip), flags_(registers.flags), stack_(stack), outer_(&outer) {
    for (size_t i = 0; i < general_.size(); ++i) general_[i] = Linear{registers.general[i]};
  }

  // False if it cannot tell where the instruction leads.
  bool execute(const Summary& summary, std::vector<Stream>& stores) {
    const uint64_t here = std::exchange(rip, rip + summary.length);
    const Value place = summary.store == Store::None ? Value() : address_of(summary.place);
    if (summary.store == Store::Repeated) return repeat(summary, place, stores);

    std::optional<Outcome> outcome;
    if (summary.runnable) outcome = compute(*summary.runnable, summary);
    const Operation operation = summary.runnable ? summary.runnable->operation : Nothing;
    if (!outcome && (operation == Jump || operation == JumpIf)) return false;
    if (outcome && outcome->jumps) rip = here + summary.length + summary.runnable->immediate;

    for (unsigned left = summary.writes; left != 0; left &= left - 1) {
      const int number = std::countr_zero(left);
      general_[number] = outcome ? Value({outcome->registers.general[number], outcome->step}) : Value();
    }
    known_flags_ &= ~summary.flags_changed;
    if (outcome) {
      flags_ = outcome->registers.flags;
      known_flags_ |= summary.flags_defined & outcome->steady_flags;
    }
    if (summary.store == Store::None) return true;
    store(summary.store == Store::Anywhere ? Value() : place, summary.size, summary.store == Store::Certain,
          outcome ? Value({outcome->memory, outcome->step}) : Value(), stores);
    return true;
  }

  // Supposes that every value goes on changing as it has since `before`.
  void suppose_steps(const Thread& before) {
    pair_up(before, [](Value& value, const Value& old) {
      if (value && old) value->step = static_cast<int64_t>(value->now - old->now);
      if (value && (value->step > kLongestStep || value->step < -kLongestStep)) value.reset();
    });
    known_flags_ &= kDirectionFlag;
  }

  // Forgets what a lap that ended as `after` does not bear out. Returns whether it bore out everything.
  bool confirm(const Thread& after) {
    bool all = true;
    for (const Slot& slot : after.slots_) {
      if (find(slot.address, slot.size) != nullptr) continue;
      overwrite(slot.address, slot.size, {});
      all = false;
    }
    pair_up(after, [&](Value& value, const Value& next) {
      if (!value || next == Linear{value->now + value->step, value->step}) return;
      value.reset();
      all = false;
    });
    if ((known_flags_ & ~after.known_flags_) == 0 && knows_stack_ == after.knows_stack_) return all;
    known_flags_ &= after.known_flags_;
    knows_stack_ = after.knows_stack_;
    return false;
  }

  void skip(uint64_t count) {
    pair_up(*this, [&](Value& value, const Value&) {
      if (value) value = Linear{value->now + count * value->step};
    });
  }

  Span stack() const { return {stack_.address, stack_.address + stack_.bytes.size()}; }

  uint64_t rip;
  uint64_t laps = kMostLaps;  // that go as the present one has so far, itself included

 private:
  struct Outcome {
    Registers registers;
    uint64_t memory = 0;
    int64_t step = 0;  // of what it wrote
    uint32_t steady_flags = UINT32_MAX;
    bool jumps = false;
  };

  template <class Visit>
  void pair_up(const Thread& other, Visit visit) {
    for (size_t i = 0; i < general_.size(); ++i) visit(general_[i], other.general_[i]);
    for (Slot& slot : slots_) {
      const Slot* same = other.find(slot.address, slot.size);
      visit(slot.value, same == nullptr ? Value() : same->value);
    }
  }

  // Counts only the laps in which the value keeps its sign and is not zero.
  void limit(Linear value, size_t size) {
    if (value.step == 0) return;
    const uint64_t half = uint64_t{1} << (8 * size - 1);
    const uint64_t now = value.now & (2 * half - 1);
    const uint64_t lowest = now < half ? 1 : half;
    const uint64_t highest = now < half ? half - 1 : 2 * half - 1;
    const uint64_t room = now == 0 ? 0 : value.step > 0 ? highest - now : now - lowest;
    laps = std::min(laps, 1 + room / std::abs(value.step));
  }

  Value address_of(const Instruction& instruction) const {
    Linear address{static_cast<uint64_t>(instruction.displacement)};
    for (const auto& [number, scale] :
         {std::pair(instruction.base, uint8_t{1}), {instruction.index, instruction.scale}}) {
      if (number == kNone) continue;
      const Value& part = general_[number];
      if (!part) return std::nullopt;
      address = {address.now + part->now * scale, address.step + part->step * scale};
    }
    return address;
  }

  const Slot* find(uint64_t address, size_t size) const {
    const auto slot =
        std::ranges::find_if(slots_, [&](const Slot& s) { return s.address == address && s.size == size; });
    return slot == slots_.end() ? nullptr : &*slot;
  }

  Value load(const Value& address, size_t size) const {
    if (!address || address->step != 0 || !knows_stack_ || size > sizeof(uint64_t)) return std::nullopt;
    if (address->now < stack_.address || address->now >= kAddressLimit) return std::nullopt;
    if (const Slot* slot = find(address->now, size)) return slot->value;
    const auto is_in_the_way = [&](const Slot& slot) {
      return overlap({slot.address, slot.address + slot.size}, {address->now, address->now + size});
    };
    if (std::ranges::any_of(slots_, is_in_the_way)) return std::nullopt;
    const Span span{address->now, address->now + size};
    const std::string_view bytes =
        span.end <= stack().end ? stack_.bytes.substr(span.start - stack_.address) : outer_->bytes_at(span);
    if (bytes.empty()) return std::nullopt;
    Linear value;
    std::memcpy(&value.now, bytes.data(), size);
    return value;
  }

  void overwrite(uint64_t address, uint8_t size, const Value& value) {
    if (find(address, size) == nullptr) slots_.push_back({address, size});
    for (Slot& slot : slots_) {
      if (overlap({slot.address, slot.address + slot.size}, {address, address + size}))
        slot.value = slot.address == address && slot.size == size ? value : Value();
    }
  }

  void store(const Value& address, uint8_t size, bool certain, const Value& value,
             std::vector<Stream>& stores) {
    if (!address || address->now >= kAddressLimit || std::abs(address->step) > kLongestStep) {
      knows_stack_ = false;
    } else if (const Span span{address->now, address->now + size}; !overlap(span, stack())) {
      add(stores, {span, address->step, certain});
    } else {
      knows_stack_ &= address->step == 0;
      if (knows_stack_) overwrite(address->now, size, value);
    }
  }

  bool repeat(const Summary& summary, const Value& place, std::vector<Stream>& stores) {
    const Value count = general_[kRcx];
    const bool upwards = (known_flags_ & ~flags_ & kDirectionFlag) != 0;
    if (!place || !count || !upwards || count->step != 0 || std::abs(place->step) > kLongestStep ||
        std::max(place->now, count->now) >= kAddressLimit)
      return false;
    const Span span{place->now, place->now + count->now * summary.size};
    if (count->now != 0) add(stores, {span, place->step, true});
    knows_stack_ &= !overlap(span, stack());
    for (unsigned left = summary.writes; left != 0; left &= left - 1)
      general_[std::countr_zero(left)].reset();
    general_[kRcx] = Linear{};
    general_[summary.place.base] = Linear{span.end, place->step};
    return true;
  }

  // Empty unless all that the instruction writes is known.
  std::optional<Outcome> compute(const Instruction& instruction, const Summary& summary) {
    if ((summary.flags_read & ~known_flags_) != 0) return std::nullopt;
    Outcome outcome{.registers = {.flags = flags_}};
    for (size_t i = 0; i < general_.size(); ++i)
      outcome.registers.general[i] = general_[i].value_or(Linear{}).now;
    bool moving = false;
    for (unsigned left = summary.reads; left != 0; left &= left - 1) {
      const Value& value = general_[std::countr_zero(left)];
      if (!value) return std::nullopt;
      moving |= value->step != 0;
    }
    Value other = Linear{};  // what it loads, or the address that it takes
    if (instruction.operation == LoadAddress) {
      other = address_of(instruction);
    } else if (const Operand* memory = instruction.memory()) {
      if (memory->size > sizeof(uint64_t) ||
          (instruction.operation >= BitTest && instruction.operation <= BitFlip))
        return std::nullopt;
      const bool only_stores = instruction.operation == Move && memory == &instruction.target;
      if (!only_stores) other = load(address_of(instruction), memory->size);
    }
    if (!other) return std::nullopt;
    outcome.memory = other->now;
    if (moving || other->step != 0) {
      const std::optional<int64_t> step = step_of(instruction, *other);
      if (!step) return std::nullopt;
      outcome.step = *step;
      const bool is_sum = instruction.operation != Multiply && instruction.operation != MultiplyByImmediate;
      outcome.steady_flags = is_sum ? ~kLowByteFlags : 0;
    }
    const Flow flow = x86::execute(instruction, outcome.registers, reinterpret_cast<char*>(&outcome.memory));
    outcome.jumps = flow == Flow::Jump;
    return flow == Flow::Trap ? std::nullopt : std::optional(std::move(outcome));
  }

  Linear read(const Operand& operand, const Instruction& instruction, Linear memory) const {
    if (operand.kind == Kind::Memory) return memory;
    if (operand.kind == Kind::Immediate) return {static_cast<uint64_t>(instruction.immediate)};
    return operand.kind == Kind::None ? Linear{} : general_[operand.number].value_or(Linear{});
  }

  // Of the result, if that is linear too.
  std::optional<int64_t> step_of(const Instruction& instruction, Linear other) {
    const Operand& target = instruction.target;
    const Operand& source = instruction.source;
    if (target.size < 4 ||
        (source.size < 4 && source.kind != Kind::None && instruction.operation != ShiftLeft))
      return std::nullopt;
    const Linear left = read(target, instruction, other);
    const Linear right = read(source, instruction, other);
    const auto times = [](Linear value, uint64_t factor) {
      return Linear{value.now * factor, static_cast<int64_t>(value.step * factor)};
    };
    const auto sum = [&](Linear addend) {
      limit(left, target.size);
      limit(addend, target.size);
      return Linear{left.now + addend.now, left.step + addend.step};
    };
    Value result;
    switch (instruction.operation) {
      case Move:
      case MoveSigned:
        limit(right, source.size);
        return right.step;
      case LoadAddress:
        result = other;
        break;
      case Add:
        result = sum(right);
        break;
      case Subtract:
      case Compare:
        limit(right, target.size);
        result = sum(times(right, -1));
        break;
      case Increment:
      case Decrement:
        result = sum({instruction.operation == Increment ? 1 : UINT64_MAX});
        break;
      case Test:
        if (source.kind == target.kind && source.number == target.number) result = left;
        break;
      case ShiftLeft:
        if (right.step == 0) result = times(left, uint64_t{1} << right.now % (size_t{8} * target.size));
        break;
      case Multiply:
        if (right.step == 0 || left.step == 0)
          result = right.step == 0 ? times(left, right.now) : times(right, left.now);
        break;
      case MultiplyByImmediate:
        result = times(right, instruction.immediate);
        break;
      default:
        break;
    }
    if (!result || result->step > kLongestStep || result->step < -kLongestStep) return std::nullopt;
    limit(*result, target.size);
    return result->step;
  }

  std::array<Value, 16> general_;
  uint64_t flags_;
  uint32_t known_flags_ = UINT32_MAX;
  Code stack_;
  OuterStack* outer_;
  bool knows_stack_ = true;
  absl::InlinedVector<Slot, 8> slots_;  // of the stack, that have been written
};

class Seer {
 public:
  Seer(const Code& code, size_t most_steps) : code_(code), most_steps_(most_steps) {}

  // Empty if the thread may write what has been read of its outer stack.
  std::optional<std::vector<Span>> follow(const Registers& registers, const Code& stack, OuterStack outer) {
    Thread thread(registers, stack, outer);
    absl::flat_hash_map<uint64_t, Thread> loops;  // as each began its last lap
    for (uint64_t from = thread.rip; step(thread, stores_); from = thread.rip) {
      if (thread.rip > from) continue;
      const auto last = loops.extract(thread.rip);
      if (last.empty() || !skip_laps(thread, last.mapped())) loops.emplace(thread.rip, thread);
    }
    if (std::ranges::any_of(stores_, [&](const Stream& stream) { return outer.was_read(stream.span); }))
      return std::nullopt;
    std::erase_if(stores_, [](const Stream& stream) { return !stream.certain; });
    std::ranges::sort(stores_, {}, [](const Stream& stream) { return stream.span.start; });
    std::vector<Span> spans;
    for (const Stream& stream : stores_) {
      if (spans.empty() || !join(spans.back(), stream.span)) spans.push_back(stream.span);
    }
    return spans;
  }

 private:
  bool step(Thread& thread, std::vector<Stream>& stores) {
    if (++steps_ > most_steps_) return false;
    const auto [known, is_new] = summaries_.try_emplace(thread.rip);
    std::optional<Summary>& summary = known->second;
    if (is_new) summary = summarize(code_, thread.rip);
    return summary && thread.execute(*summary, stores);
  }

  // False if the lap leaves the loop, or holds another.
  bool run_lap(Thread& thread, std::vector<Stream>& stores) {
    const uint64_t head = thread.rip;
    for (uint64_t from = head; step(thread, stores); from = thread.rip) {
      if (thread.rip <= from) return thread.rip == head;
    }
    return false;
  }

  bool skip_laps(Thread& thread, const Thread& before) {
    Thread start = thread;
    start.suppose_steps(before);
    for (;;) {
      Thread end = start;
      std::vector<Stream> streams;
      if (!run_lap(end, streams)) return false;
      if (!start.confirm(end)) continue;
      if (end.laps < 2 || !extend(streams, end.laps, thread.stack())) return false;
      start.skip(end.laps);
      thread = std::move(start);
      return true;
    }
  }

  // Repeats one lap's stores, unless they would run into the stack.
  bool extend(const std::vector<Stream>& streams, uint64_t laps, Span stack) {
    std::vector<Stream> all;
    for (const auto& [span, step, certain] : streams) {
      const auto in_lap = [&](uint64_t lap) { return Span{span.start + lap * step, span.end + lap * step}; };
      const Span last = in_lap(laps - 1);
      const Span whole{std::min(span.start, last.start), std::max(span.end, last.end)};
      if (last.start >= kAddressLimit || overlap(whole, stack)) return false;
      if (Span two = span; join(two, in_lap(1))) {
        all.push_back({whole, 0, certain});
      } else {
        for (uint64_t lap = 0; lap < std::min(laps, kMostRows); ++lap)
          all.push_back({in_lap(lap), 0, certain});
        if (laps > kMostRows) all.push_back({whole, 0, false});
      }
    }
    for (const Stream& stream : all) add(stores_, stream);
    steps_ += all.size();
    return true;
  }

  const Code& code_;
  size_t most_steps_;
  absl::node_hash_map<uint64_t, std::optional<Summary>> summaries_;
  std::vector<Stream> stores_;
  size_t steps_ = 0;
};

}  // namespace

std::vector<Span> foresee_stores(const Code& code, const Registers& registers, const Code& stack,
                                 size_t most_steps, const ReadStack& read_stack) {
  if (auto spans = Seer(code, most_steps).follow(registers, stack, OuterStack(read_stack))) return *spans;
  return *Seer(code, most_steps).follow(registers, stack, OuterStack({}));
}

}  // namespace keyspan::x86
