#pragma once

// What signals' handlers can do to the code that they interrupt.

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// Unless they jump out or are obscure, each handler returns to that code or ends the process.
struct HandlerEffects {
  bool jump_out = false;         // by longjmp, an exception or a change to the saved registers
  bool are_obscure = false;      // some of their code could not be followed
  bool change_anything = false;  // and not only the globals that are listed
};

// Adds the globals that they store to.
HandlerEffects survey_handlers(View& view, const std::vector<uint64_t>& handlers, uint64_t fs_base,
                               std::vector<Span>& stored);

}  // namespace keyspan::x86::ahead
