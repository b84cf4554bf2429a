#include "x86/lookahead/runner.h"

namespace keyspan::x86::ahead {

namespace {

constexpr uint64_t kMostBytes = 64;  // more are an array, which may be another one next time

}  // namespace

Hint Runner::hint_between(const State& entry, const State& steady, int d) {
  Hint hint{.vectors = entry.known_vectors & ~steady.known_vectors};
  const auto compare = [&](int general, Span bytes, const Value& old, const Value& value) {
    if (value.unknown() ? value != old : d < kDepths && value.step[d] != 0)
      hint.changes.push_back({general, bytes, value.unknown() ? 0 : value.step[d]});
  };
  for (int i = 0; i < 16; ++i) compare(i, {}, entry.general[i], steady.general[i]);
  for (int i = 0; i < kVectors; ++i) {
    if (((entry.known_vectors & steady.known_vectors) >> i & 1) != 0 && entry.vectors[i] != steady.vectors[i])
      hint.vectors |= 1U << i;
  }
  for (const Cell& cell : steady.cells) {
    if (!cell.value.unknown()) {
      compare(-1, {cell.start, cell.end}, peek(entry, cell.start, cell.end - cell.start), cell.value);
      continue;
    }
    uint64_t from = cell.start;
    const auto forget_until = [&](uint64_t end) {
      if (from < end && end - from <= kMostBytes) hint.changes.push_back({.bytes = {from, end}});
    };
    for (auto old = first_after(entry.cells, from); old != entry.cells.end() && old->start < cell.end;
         ++old) {
      if (old->value.unknown()) forget_until(old->start), from = old->end;
    }
    forget_until(cell.end);
  }
  return hint;
}

void Runner::follow(const Hint& hint, State& state, int d) {
  state.known_vectors &= ~hint.vectors;
  state.flags = {};
  for (const auto& [general, bytes, step] : hint.changes) {
    Value value = kUnknown;
    if (step != 0)
      value = general >= 0 ? state.general[general] : peek(state, bytes.start, bytes.end - bytes.start);
    if (!value.unknown()) value.step[d] = step;
    general >= 0 ? void(state.general[general] = value) : put(state, bytes.start, bytes.end, value);
  }
}

}  // namespace keyspan::x86::ahead
