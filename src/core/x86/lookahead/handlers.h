#pragma once

// What signals' handlers can do to the code that they interrupt.

#include "x86/lookahead/view.h"

namespace keyspan::x86::ahead {

// Unless they leave or are obscure, each handler goes back to that code without waiting for those whom it has
// told, or ends the process before anybody can know that it ran.
struct HandlerEffects {
  // By longjmp, an exception, new saved registers, a call that can wait or a loop. Or by a crash or an end
  // after telling.
  bool leave = false;
  bool tell = false;             // anybody that they run, by a call or by a store outside their stack
  bool are_obscure = false;      // some of their code could not be followed
  bool change_anything = false;  // and not only the globals that are listed
};

// Adds the globals that they store to.
HandlerEffects survey_handlers(View& view, const std::vector<uint64_t>& handlers, uint64_t fs_base,
                               std::vector<Span>& stored);

}  // namespace keyspan::x86::ahead
