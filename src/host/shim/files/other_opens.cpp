// libc's ways to get a descriptor that do not pass the shim's open or fopen.

#include <sys/socket.h>

#include "shim/files/network_files.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"

namespace keyspan::shim {
namespace {

KS_NEXT(creat, int(const char*, mode_t))
KS_NEXT(mkstemp, int(char*))
KS_NEXT(mkostemp, int(char*, int))
KS_NEXT(mkstemps, int(char*, int))
KS_NEXT(mkostemps, int(char*, int, int))
KS_NEXT(recvmsg, ssize_t(int, msghdr*, int))

int noted(int descriptor) {
  note_opened_file(descriptor);
  return descriptor;
}

}  // namespace

KS_TWINS(int, creat, creat64, const char* path, mode_t mode) { return noted(next_creat.get()(path, mode)); }

KS_TWINS(int, mkstemp, mkstemp64, char* pattern) { return noted(next_mkstemp.get()(pattern)); }

KS_TWINS(int, mkostemp, mkostemp64, char* pattern, int flags) {
  return noted(next_mkostemp.get()(pattern, flags));
}

KS_TWINS(int, mkstemps, mkstemps64, char* pattern, int suffix) {
  return noted(next_mkstemps.get()(pattern, suffix));
}

KS_TWINS(int, mkostemps, mkostemps64, char* pattern, int suffix, int flags) {
  return noted(next_mkostemps.get()(pattern, suffix, flags));
}

KS_REPLACE(ssize_t, recvmsg, int socket, msghdr* message, int flags) {
  const ssize_t size = next_recvmsg.get()(socket, message, flags);
  for (cmsghdr* part = size >= 0 ? CMSG_FIRSTHDR(message) : nullptr; part != nullptr;
       part = CMSG_NXTHDR(message, part)) {
    if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SCM_RIGHTS) note_new_descriptors();
  }
  return size;
}

}  // namespace keyspan::shim
