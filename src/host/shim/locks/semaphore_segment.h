#pragma once

// A named POSIX semaphore of the cluster is libc's own sem_t, in a small segment whose key and size come from
// the name. So libc waits and posts as ever, and like the file that it stands for, the segment lasts until it
// is removed and nobody has it. Results are values or -errno.

#include <semaphore.h>
#include <sys/types.h>

#include <cstdint>
#include <string_view>

namespace keyspan::shim {

class SemaphoreSegment {
 public:
  struct Opened {
    long id = 0;  // the segment's, or -errno
    sem_t* semaphore = nullptr;
  };

  enum class File { New, Kept };

  explicit SemaphoreSegment(std::string_view name);

  bool exists() const { return find(size()) >= 0; }

  // True also if the cluster cannot be asked.
  bool may_exist() const;

  // Takes sem_open's flags. With O_CREAT, a new semaphore gets `mode` and starts as a copy of `initial`.
  Opened open(int flags, mode_t mode, const sem_t& initial) const;

  static void close(sem_t* semaphore);

  // Whether it is held, and looks left behind by a machine that has gone.
  static bool is_abandoned(const Opened& opened);

  long remove() const;

  // For a semaphore that libc makes on this machine, though it is meant for the cluster: takes its key with a
  // segment of another size, so that no other node makes a second one. Only a kept file takes over from a
  // dead node.
  long claim(File file) const;
  void drop_claim() const;

  // For libc, which is about to find no file of this name: 0, unless the cluster has the semaphore.
  long check_absence() const;

 private:
  key_t key() const;
  size_t size() const;
  size_t claim_size() const { return size() + 4096; }
  long get(size_t size, int flags, std::string_view name = {}) const;
  long find(size_t size) const;

  std::string_view name_;
  uint64_t hash_;  // never 0
};

}  // namespace keyspan::shim
