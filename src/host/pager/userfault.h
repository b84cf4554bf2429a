#pragma once

#include <linux/userfaultfd.h>

#include <cstdint>
#include <span>

#include "os/fd.h"

namespace keyspan::pager {

bool is_userfault(const os::Fd& descriptor);

// The pager's end of one address space's userfaultfd. The program may hold a copy and do anything with it, so
// nothing here blocks on the descriptor or throws. Methods return 0 or an errno, of which three are usual:
//   EAGAIN  a fork, munmap or mremap is under way, and its event must be read first
//   ENOENT  the range is not what the pager believes
//   ESRCH   the address space is gone
class Userfault {
 public:
  explicit Userfault(os::Fd fd) : fd_(std::move(fd)) { stop_blocking(); }

  int fd() const { return fd_.get(); }

  // Turns on the events of a program's userfaultfd, which must be new.
  int activate();

  int guard_segment(uint64_t address, uint64_t length);
  int guard_door(uint64_t address, uint64_t length);

  // Maps pages of the memfd, up to the first that is mapped already (EEXIST) or absent (EFAULT).
  struct Mapped {
    uint64_t length = 0;
    int error = 0;  // only if nothing was mapped
  };
  Mapped map(uint64_t address, uint64_t length, bool writable);

  int protect(uint64_t address, uint64_t length);
  int unprotect(uint64_t address, uint64_t length);

  // Makes the page give SIGBUS until map() replaces it.
  int poison(uint64_t address);

  // Fills a page of the door.
  int fill(uint64_t address, const void* page);

  // Returns 0 if one guarded mapping holds the whole range. Changes nothing.
  int probe(uint64_t address, uint64_t length);

  void wake(uint64_t address, uint64_t length);

  // Polling gives EPOLLERR if the program has undone this.
  void stop_blocking();

  // Returns how many messages were read, or -errno.
  long read(std::span<uffd_msg> messages);

  // Leaves the descriptor open for good.
  void abandon() { fd_.release(); }

 private:
  int control(unsigned long request, void* argument);

  os::Fd fd_;
  bool from_program_ = false;
};

}  // namespace keyspan::pager
