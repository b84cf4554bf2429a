#pragma once

#include "pager/address_spaces/spaces.h"

namespace keyspan::pager {

// A futex wait that has no read-only view takes the right to write its page, though nothing may store there.
// Tells the process once, if that is why this thread has faulted to write.
void warn_of_wait_without_view(Spaces& spaces, Space& space, const SleepingThread& thread);

}  // namespace keyspan::pager
