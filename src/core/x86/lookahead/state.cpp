#include "x86/lookahead/state.h"

namespace keyspan::x86::ahead {

void put(State& state, uint64_t start, uint64_t end, const Value& value) {
  auto& cells = state.cells;
  auto first = first_after(cells, start);
  if (first != cells.end() && first->start <= start && first->end >= end) {
    if (first->value.unknown() && value.unknown()) return;
    if (first->start == start && first->end == end && !value.unknown()) return void(first->value = value);
  }
  auto last = first;
  while (last != cells.end() && last->start < end) ++last;
  const auto part = [](const Cell& cell, uint64_t from, uint64_t to) {
    return Cell{from, to,
                cell.value.constant() ? Value{cell.value.now >> 8 * (from - cell.start) & mask_of(to - from)}
                                      : kUnknown};
  };
  std::array<Cell, 5> pieces;
  size_t count = 0;
  const auto add = [&](const Cell& cell) {
    if (count > 0 && pieces[count - 1].value.unknown() && cell.value.unknown() &&
        pieces[count - 1].end == cell.start)
      pieces[count - 1].end = cell.end;
    else
      pieces[count++] = cell;
  };
  const bool before = first != cells.begin(), after = last != cells.end();
  if (before) add(first[-1]);
  if (first != last && first->start < start) add(part(*first, first->start, start));
  add({start, end, value});
  if (first != last && last[-1].end > end) add(part(last[-1], end, last[-1].end));
  if (after) add(*last);
  const size_t at = first - cells.begin() - before, old = last - first + before + after;
  if (count > old)
    cells.insert(cells.begin() + at, count - old, Cell{});
  else
    cells.erase(cells.begin() + at, cells.begin() + at + (old - count));
  std::copy_n(pieces.begin(), count, cells.begin() + at);
}

bool is_forgotten(const State& state, uint64_t start, uint64_t end) {
  for (auto cell = first_after(state.cells, start); start < end; start = cell++->end) {
    if (cell == state.cells.end() || cell->start > start || !cell->value.unknown()) return false;
  }
  return true;
}

}  // namespace keyspan::x86::ahead
