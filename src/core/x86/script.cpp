#include "x86/script.h"

#include <algorithm>
#include <cstring>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace keyspan::x86 {
namespace {

constexpr size_t kShownAround = 128;  // the rest of a record

bool fits(const Piece& piece) {
  return !piece.bytes.empty() && piece.place + piece.bytes.size() <= kPageSize;
}

bool is_in(std::span<const char, kPageSize> page, const Piece& piece) {
  return std::memcmp(&page[piece.place], piece.bytes.data(), piece.bytes.size()) == 0;
}

Constant surroundings(const Piece& piece, std::span<const char, kPageSize> page) {
  const size_t start = piece.place - std::min<size_t>(piece.place, kShownAround);
  const size_t end = std::min(piece.place + piece.bytes.size() + kShownAround, kPageSize);
  return {start, {page.data() + start, page.data() + end}};
}

}  // namespace

bool well_formed(const Script& script) {
  return !script.empty() && script.size() <= kMaxParts && std::ranges::all_of(script, [](const Part& part) {
    return std::ranges::all_of(part.loads, fits) && std::ranges::all_of(part.stores, fits);
  });
}

bool stores(const Script& script) {
  return std::ranges::any_of(script, [](const Part& part) { return !part.stores.empty(); });
}

Effect play(const Script& script, Registers& registers, std::span<char, kPageSize> page,
            const Grains& changed) {
  Effect effect;
  registers = {};
  for (const Part& part : script) {
    for (const Piece& load : part.loads) {
      if (is_in(page, load) && !touches(changed, load.place, load.bytes.size())) continue;
      KS_PROBE("pages: a script finds other bytes than it expects");
      if (KS_PLANTED_BUG("unchecked-script")) continue;
      registers.constants = {surroundings(load, page)};
      return effect;
    }
    for (const Piece& store : part.stores) {
      effect.stored = true;
      effect.changed |= !is_in(page, store);
      std::ranges::copy(store.bytes, &page[store.place]);
    }
    ++registers.rip;
  }
  return effect;
}

}  // namespace keyspan::x86
