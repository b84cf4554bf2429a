// For the shim's work in a thread whose stack may have no room for it.
#pragma once

namespace keyspan::shim {

// Runs `work` on a stack that is mapped for it, or on the caller's if none can be.
void run_on_spare_stack(void (*work)(const void*), const void* argument);

template <class Work>
void run_on_spare_stack(const Work& work) {
  run_on_spare_stack([](const void* given) { (*static_cast<const Work*>(given))(); }, &work);
}

}  // namespace keyspan::shim
