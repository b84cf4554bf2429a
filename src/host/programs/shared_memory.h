#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include "os/fd.h"

namespace keyspan::programs {

// Zeroed memory to share with a program, which cannot shrink it to make the agent fault. Starts with a T.
template <class T>
class SharedMemory {
 public:
  // Throws std::system_error.
  SharedMemory(const char* name, size_t size)
      : file_(os::must(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "create shared memory")),
        size_(size) {
    os::must(ftruncate(file_.get(), size), "size shared memory");
    os::must(fcntl(file_.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
             "seal shared memory");
    start_ = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    os::must(start_ == MAP_FAILED ? -1 : 0, "map shared memory");
  }
  SharedMemory(const SharedMemory&) = delete;
  ~SharedMemory() { munmap(start_, size_); }

  T* operator->() const { return static_cast<T*>(start_); }
  T& operator*() const { return *static_cast<T*>(start_); }
  int descriptor() const { return file_.get(); }
  os::Fd take_descriptor() { return std::move(file_); }

 private:
  os::Fd file_;
  size_t size_;
  void* start_ = nullptr;
};

}  // namespace keyspan::programs
