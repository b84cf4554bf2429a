// Finds out whether a program has started with any of a spread worker's forwarded files.

#include <string_view>

#include "abi/forwarded_files.h"
#include "shim/files/forwarded.h"
#include "shim/runtime/descriptor_list.h"
#include "shim/runtime/kernel.h"

namespace keyspan::shim {
namespace {

bool leads_to_forwarded(long folder, const char* name) {
  char target[sizeof(spread::kForwardedPath)] = {};
  marked(SYS_readlinkat, folder, name, target, sizeof(target) - 1);
  return std::string_view(target) == spread::kForwardedPath;
}

// Before libc's symbols lead to the shim.
__attribute__((constructor(102))) void look_for_forwarded() {
  if (const std::optional<bool> has_forwarded = any_descriptor(leads_to_forwarded))
    *has_forwarded ? divert_libc() : expect_no_forwarded();
}

}  // namespace
}  // namespace keyspan::shim
