#pragma once

#include <new>

namespace keyspan {

// For an allocation that the kernel refused, outside operator new: has the program's new-handler give up some
// of its reserve. True if it is worth trying again. Any thread may call it.
inline bool draw_on_reserve() try {
  const std::new_handler handler = std::get_new_handler();
  if (handler != nullptr) handler();
  return handler != nullptr;
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace keyspan
