#pragma once

// The programs and libraries that are loaded in a process, as their ELF headers in its memory show them.

#include <elf.h>

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

struct Object {
  uint64_t bias = 0;
  uint64_t unwind_table = 0;
  std::array<uint64_t, DT_NUM> tags{};  // DT_GNU_HASH is in the place of DT_NULL

  uint64_t address(int tag) const { return tags[tag] < bias ? tags[tag] + bias : tags[tag]; }
};

std::optional<Object> object_at(View& view, uint64_t code);

// Sets `op.import`, for a jump or call through a slot of the linker's that holds `target`.
void name_import(View& view, Op& op, uint64_t target);

}  // namespace keyspan::x86::ahead
