#pragma once

// What is known of a thread at one point ahead.

#include <vector>

#include "x86/lookahead/op.h"
#include "x86/lookahead/process.h"
#include "x86/lookahead/value.h"

namespace keyspan::x86::ahead {

struct Flags {
  enum From : uint8_t { Nothing, Bits, Difference, Sum, Result };
  From from = Nothing;
  bool carry_known = true;
  uint8_t size = 8;
  Value a, b;

  bool operator==(const Flags&) const = default;
};

// Private memory that has been written ahead. One that is known has 8 bytes at most.
struct Cell {
  uint64_t start, end;
  Value value;
};

struct Place {
  Op* op = nullptr;
  uint64_t context = 0;  // a hash of the return addresses

  bool operator==(const Place&) const = default;
  template <class H>
  friend H AbslHashValue(H h, const Place& place) {
    return H::combine(std::move(h), place.op, place.context);
  }
};

using Lanes = std::array<Value, 2>;

struct State {
  Place at;
  int calls = 0;
  uint32_t known_vectors = 0;
  Flags flags;
  std::array<Value, 16> general;
  std::vector<Cell> cells;  // in order, and apart
  std::array<Lanes, kVectors> vectors;
};

auto first_after(auto& cells, uint64_t address) {
  return std::ranges::upper_bound(cells, address, {}, &Cell::end);
}

void put(State& state, uint64_t start, uint64_t end, const Value& value);
bool is_forgotten(const State& state, uint64_t start, uint64_t end);

}  // namespace keyspan::x86::ahead
