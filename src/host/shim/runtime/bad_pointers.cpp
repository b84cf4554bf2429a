#include "shim/runtime/bad_pointers.h"

#include <linux/prctl.h>

#include <atomic>

#include "shim/runtime/next.h"
#include "shim/runtime/own_memory.h"

namespace keyspan::shim {
namespace {

KS_NEXT(prctl, int(int, long, long, long, long))

constinit std::atomic<bool> may_have_filter = false;

// Asks the kernel once for each run of bytes in one page.
class Prober {
 public:
  bool can_read(const void* byte) {
    const auto address = reinterpret_cast<uintptr_t>(byte);
    if (address / kPageSize == good_page_) return true;
    if (address < kPageSize || (!may_have_filter && !OwnMemory().is_readable(address, 1))) return false;
    good_page_ = address / kPageSize;
    return true;
  }

  bool can_read_string(const char* text) {
    for (; can_read(text); ++text) {
      if (*text == '\0') return true;
    }
    return false;
  }

 private:
  uintptr_t good_page_ = ~uintptr_t{0};
};

}  // namespace

bool is_bad_string(const char* text) { return !Prober().can_read_string(text); }

bool is_bad_list(char* const* words) {
  if (words == nullptr) return false;
  Prober list;
  for (Prober strings; list.can_read(words) && list.can_read(reinterpret_cast<const char*>(words + 1) - 1);
       ++words) {
    if (*words == nullptr) return false;
    if (!strings.can_read_string(*words)) break;
  }
  return true;
}

bool may_have_own_filter() { return may_have_filter; }
void note_own_filter() { may_have_filter = true; }

// The last of these comes before most filters, even those that an inline instruction installs.
void note_possible_filter(long number, long operation) {
  const auto option = static_cast<int>(operation);
  if (number == SYS_seccomp ||
      (number == SYS_prctl && (option == PR_SET_SECCOMP || option == PR_SET_NO_NEW_PRIVS)))
    may_have_filter = true;
}

// The last four are in registers, so they are harmless to read when they were not passed.
KS_REPLACE(int, prctl, int option, long a, long b, long c, long d) {
  note_possible_filter(SYS_prctl, option);
  // A spread worker's filter holds these.
  if (option == PR_SET_PDEATHSIG || option == PR_GET_PDEATHSIG) return to_libc(persist(SYS_prctl, option, a));
  return next_prctl.get()(option, a, b, c, d);
}

}  // namespace keyspan::shim
