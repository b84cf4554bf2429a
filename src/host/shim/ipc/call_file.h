#pragma once

// The process's descriptor of the call file. The program may close it or put another file in its place, and
// the next call then gets a new one.

#include "shim/runtime/descriptors.h"
#include "shim/signals/signals_blocked.h"

namespace keyspan::shim {

// Negative unless the process, or one that it was forked from, has made a System V call.
int kept_call_file();

// Gets one unless there is one, under a high number that is closed on exec. Returns 0 or -errno. Signals must
// be blocked.
long keep_call_file();

// For a process with one thread. Its next call gets a new one.
void close_call_file();

// For a descriptor whose ioctl gave `error` and no answer. Dies if it is the call file all the same.
void forget_call_file(int descriptor, long error);

// For a process that keeps none, since it only waits for children, sends signals or looks at files.
class BorrowedCallFile {
 public:
  BorrowedCallFile();
  BorrowedCallFile(const BorrowedCallFile&) = delete;
  ~BorrowedCallFile();

  int get() const { return descriptor_; }  // or -errno

 private:
  SignalsBlocked blocked_{SignalsBlocked::OnlyHandled()};
  DescriptorsBorrowed borrowed_{DescriptorsBorrowed::Length::Long};
  int descriptor_;
};

}  // namespace keyspan::shim
