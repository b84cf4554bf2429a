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
bool is_owned_by_no(int kind, int descriptor, Call call) {
  f_owner_ex owner{};
  return call(SYS_fcntl, descriptor, F_GETOWN_EX, reinterpret_cast<long>(&owner)) == 0 &&
         owner.type == kind && owner.pid == 0;
}

template <class Call>
void mark_standard_error(int descriptor, Call call) {
  if (call(SYS_fcntl, descriptor, F_GETSIG, 0) == 0 && !is_owned_by_no(F_OWNER_PGRP, descriptor, call))
    call(SYS_fcntl, descriptor, F_SETSIG, SIGIO);
}

// For a file that is seen at descriptor 2 though nobody chose it. It never gets the mark above, however
// shells move it about later. Its owner changes from no thread to no group, which has no effect.
template <class Call>
void rule_out_standard_error(int descriptor, Call call) {
  const f_owner_ex no_group{.type = F_OWNER_PGRP};
  if (!is_standard_error(descriptor, call) && is_owned_by_no(F_OWNER_TID, descriptor, call))
    call(SYS_fcntl, descriptor, F_SETOWN_EX, reinterpret_cast<long>(&no_group));
}

}  // namespace keyspan::os
