#pragma once

// What a thread does to one page if that has the expected contents, however much code it takes. The thread's
// node works it out (see rehearsal/), so a shard has only to compare and copy bytes.

#include "x86/program.h"

namespace keyspan::x86 {

inline constexpr size_t kMaxParts = 64;

struct Piece {
  uint16_t place = 0;
  std::vector<uint8_t> bytes;

  bool operator==(const Piece&) const = default;
  KS_FIELDS(place, bytes)
};

// Its loads are of bytes that the script has not met before.
struct Part {
  std::vector<Piece> loads;
  std::vector<Piece> stores;

  KS_FIELDS(loads, stores)
};

using Script = std::vector<Part>;

bool well_formed(const Script& script);
bool stores(const Script& script);

// Plays the parts up to the first that would load other bytes than it expects, or any that have `changed`
// since the thread's own memory was read. So all the loads of those parts, from either memory, could have
// been made at that moment.
//
// `registers.rip` counts the parts that were played. If one was not, the only constant shows the page around
// the load that failed, and has a place in the page for its address.
Effect play(const Script& script, Registers& registers, std::span<char, kPageSize> page,
            const Grains& changed);

}  // namespace keyspan::x86
