#pragma once

#include <system_error>

#include "base/reserve.h"

namespace keyspan::os {

// Returns start(), which makes a thread. The kernel may refuse its stack, and that does not reach the
// new-handler, so this draws on the memory reserve and calls start() again.
template <typename Start>
auto start_thread(const Start& start) {
  while (true) {
    try {
      return start();
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::resource_unavailable_try_again || !draw_on_reserve()) throw;
    }
  }
}

}  // namespace keyspan::os
