#include <seccomp.h>

#include <memory>

#include "cli/enter/enter.h"
#include "warden/entry_protocol.h"

namespace keyspan::enter {
namespace {

constexpr int kSystemVCalls[] = {
    SCMP_SYS(shmget), SCMP_SYS(shmat),  SCMP_SYS(shmdt),      SCMP_SYS(shmctl),
    SCMP_SYS(semget), SCMP_SYS(semop),  SCMP_SYS(semtimedop), SCMP_SYS(semctl),
    SCMP_SYS(msgget), SCMP_SYS(msgsnd), SCMP_SYS(msgrcv),     SCMP_SYS(msgctl),
};

void check(int result) {
  if (result < 0) {
    throw std::system_error(-result, std::generic_category(),
                            "cannot install the seccomp filter (the kernel needs CONFIG_SECCOMP_FILTER)");
  }
}

}  // namespace

void install_filter() {
  const std::unique_ptr<void, decltype(&seccomp_release)> owner(seccomp_init(SCMP_ACT_ALLOW),
                                                                seccomp_release);
  scmp_filter_ctx filter = owner.get();
  check(seccomp_attr_set(filter, SCMP_FLTATR_CTL_NNP, 0));
  check(seccomp_attr_set(filter, SCMP_FLTATR_CTL_SSB,
                         1));  // this is no sandbox, so do not slow the program as one
  check(seccomp_attr_set(filter, SCMP_FLTATR_ACT_BADARCH, SCMP_ACT_KILL_PROCESS));  // 32-bit programs

  const scmp_arg_cmp not_from_shim{.arg = 5, .op = SCMP_CMP_NE, .datum_a = warden::kShimCallMark};
  for (const int call : kSystemVCalls)
    check(seccomp_rule_add_array(filter, SCMP_ACT_ERRNO(ENOSYS), call, 1, &not_from_shim));

  // A ring can pin a segment's pages, and then writes to them unseen.
  check(seccomp_rule_add(filter, SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(io_uring_setup), 0));
  check(seccomp_load(filter));
}

}  // namespace keyspan::enter
