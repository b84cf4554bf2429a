// Calls of which a spread worker's runner must hear; see tracer/guest.h.

#include <sys/prctl.h>

#include "shim/files/forwarded.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(seteuid, int(uid_t))
KS_NEXT(setegid, int(gid_t))
KS_NEXT(setgid, int(gid_t))
KS_NEXT(setreuid, int(uid_t, uid_t))
KS_NEXT(setregid, int(gid_t, gid_t))
KS_NEXT(setresuid, int(uid_t, uid_t, uid_t))
KS_NEXT(setresgid, int(gid_t, gid_t, gid_t))

// A change of ids clears the signal for a parent's death, even if it is undone. So the runner looks now.
int after_change(int result) {
  if (int signal = 0; result == 0 && may_have_forwarded) persist(SYS_prctl, PR_GET_PDEATHSIG, &signal);
  return result;
}

}  // namespace

KS_REPLACE(pid_t, setsid) { return to_libc(persist(SYS_setsid)); }

KS_REPLACE(int, seteuid, uid_t user) { return after_change(next_seteuid.get()(user)); }
KS_REPLACE(int, setegid, gid_t group) { return after_change(next_setegid.get()(group)); }
KS_REPLACE(int, setgid, gid_t group) { return after_change(next_setgid.get()(group)); }
KS_REPLACE(int, setreuid, uid_t real, uid_t user) { return after_change(next_setreuid.get()(real, user)); }
KS_REPLACE(int, setregid, gid_t real, gid_t group) { return after_change(next_setregid.get()(real, group)); }

KS_REPLACE(int, setresuid, uid_t real, uid_t user, uid_t saved) {
  return after_change(next_setresuid.get()(real, user, saved));
}

KS_REPLACE(int, setresgid, gid_t real, gid_t group, gid_t saved) {
  return after_change(next_setresgid.get()(real, group, saved));
}

}  // namespace keyspan::shim
