// ftok, without the device number, which differs between machines for one file on a shared file system.

#include <sys/ipc.h>
#include <sys/stat.h>

#include "shim/kernel.h"

namespace keyspan::shim {

// The eight bits that libc takes from the device come from the inode's upper part instead.
KS_EXPORT key_t ftok(const char* path, int project) noexcept {
  struct stat file{};
  if (to_libc(raw(SYS_stat, path, &file)) < 0) return -1;
  uint32_t upper = 0;
  for (uint64_t rest = file.st_ino >> 16; rest != 0; rest >>= 8) upper ^= rest & 0xff;
  return static_cast<key_t>((file.st_ino & 0xffff) | upper << 16 | (project & 0xffU) << 24);
}

}  // namespace keyspan::shim
