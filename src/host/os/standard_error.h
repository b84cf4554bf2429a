#pragma once

// Descriptor 2 is not always standard error: a daemon that has closed its descriptors gets that number for
// its third file. So an open file is marked when it is made somebody's standard error, and only a marked one
// gets Keyspan's messages. The mark is F_SETSIG with the signal that is the default anyway, which any holder
// of the file can read. Needs no C++ runtime.

#include <fcntl.h>
#include <sys/syscall.h>

#include <csignal>

namespace keyspan::os {

// `call` makes a system call, as syscall(2) does.
template <class Call>
bool is_standard_error(int descriptor, Call call) {
  return call(SYS_fcntl, descriptor, F_GETSIG, 0) == SIGIO;
}

template <class Call>
void mark_standard_error(int descriptor, Call call) {
  if (call(SYS_fcntl, descriptor, F_GETSIG, 0) == 0) call(SYS_fcntl, descriptor, F_SETSIG, SIGIO);
}

}  // namespace keyspan::os
