#include "shim/ftok.h"

#include <sys/ipc.h>
#include <sys/stat.h>

#include <atomic>

#include "shim/agent.h"
#include "shim/kernel.h"

namespace keyspan::shim {
namespace {

// Recent keys, each with the byte of the device number that libc would have put into it.
constinit std::atomic<uint64_t> recent[61] = {};

void warn_of_collision(uint32_t key, uint8_t device, const char* path) {
  const uint64_t entry = uint64_t{key} << 32 | 0x100 | device;
  const uint64_t earlier = recent[key % std::size(recent)].exchange(entry);
  if (earlier != 0 && earlier >> 32 == key && earlier != entry)
    warn("ftok has given one key to two files with the same inode number on different file systems: ", path);
}

}  // namespace

KS_EXPORT key_t ftok(const char* path, int project) noexcept {
  struct stat file{};
  if (to_libc(raw(SYS_stat, path, &file)) < 0) return -1;
  const int error = errno;
  const uint8_t device = ftok_device(file, "/proc/thread-self/mountinfo");
  errno = error;
  const uint32_t key = (file.st_ino & 0xffff) | device << 16 | (project & 0xffU) << 24;
  warn_of_collision(key, file.st_dev, path);
  return static_cast<key_t>(key);
}

}  // namespace keyspan::shim
