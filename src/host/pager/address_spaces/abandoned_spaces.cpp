#include "pager/address_spaces/abandoned_spaces.h"

#include <array>

#include "pages/memory.h"

namespace keyspan::pager {

using pages::kPageSize;

AbandonedSpaces::~AbandonedSpaces() {
  for (Userfault& userfault : userfaults_) userfault.abandon();
}

void AbandonedSpaces::add(const Userfault& userfault) { userfaults_.push_back(userfault); }

// Poison needs an empty place, so a fault comes again until the cache has dropped its page.
void AbandonedSpaces::sweep() {
  userfaults_.remove_if([](const Userfault& userfault) { return userfault.state().users == 0; });
  for (Userfault& userfault : userfaults_) {
    std::array<uffd_msg, 32> events;
    for (const uffd_msg& event : std::span(events.data(), std::max(userfault.read(events), 0L))) {
      if (event.event == UFFD_EVENT_FORK) add(Userfault(os::Fd(event.arg.fork.ufd)));
      if (event.event != UFFD_EVENT_PAGEFAULT) continue;
      const uint64_t page = event.arg.pagefault.address / kPageSize * kPageSize;
      if ((event.arg.pagefault.flags & UFFD_PAGEFAULT_FLAG_WP) == 0) {
        userfault.unprotect(page, kPageSize);  // see Space::poison
        userfault.poison(page);
      }
      userfault.wake(page, kPageSize);
    }
  }
}

}  // namespace keyspan::pager
