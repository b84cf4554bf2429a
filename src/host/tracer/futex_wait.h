#pragma once

#include <sys/types.h>

#include <optional>

#include "abi/marshal.h"

namespace keyspan::tracer {

// A traced thread's futex wait in a segment. It does what shim::segment_futex_wait does, but only by changing
// the call's arguments, so a program's own seccomp filter sees nothing new.
class FutexWait {
 public:
  // Empty unless the call's word is in a segment.
  static std::optional<FutexWait> of(pid_t thread, const programs::SystemCall& call);

  const programs::SystemCall& programs_call() const { return call_; }

  // Whether the kernel would take the right to write the word.
  bool lacks_view() const { return lacks_view_; }

  // What the kernel is to do in its place.
  programs::SystemCall next_call() const;

  // Takes that call's result. Returns the program's, or nothing if there is another call to make.
  std::optional<long> finish(pid_t thread, long result);

 private:
  FutexWait(const programs::SystemCall& call, uint64_t word, bool lacks_view)
      : call_(call), word_(word), lacks_view_(lacks_view) {}

  programs::SystemCall call_;
  uint64_t word_;  // in the view, if there is one
  bool lacks_view_;
  int tries_ = 0;
  bool timed_out_ = false;
};

}  // namespace keyspan::tracer
