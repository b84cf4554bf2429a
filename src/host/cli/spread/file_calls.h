#pragma once

#include <deque>

#include "cli/spread/copier.h"
#include "cli/spread/origin_calls.h"

namespace keyspan::spread {

// Sends SIGXFSZ if that goes with a write's result.
void signal_if_too_large(pid_t thread, int64_t result);

// Has the stand-in make a worker's reads and writes on its real regular files. They go a piece at a time, and
// the stand-in makes each write, and each read at the file's own offset, as one call.
class FileCalls {
 public:
  struct Transfer {
    HeldCall call;
    int descriptor = -1;            // the stand-in's
    std::optional<int64_t> offset;  // empty for the file's own
    int flags = 0;                  // of a write, as for `open`
    int64_t done = 0;
    bool is_split = false;        // the stand-in has no room for the whole call
    std::optional<int64_t> kept;  // what the stand-in has read, after a whole read or a store that failed
  };

  FileCalls(OriginCalls& origin, Copier& copier) : origin_(origin), copier_(copier) {}

  void serve(Transfer transfer);

 private:
  void carry_on();
  void read_whole();
  void read(FileCall made, int64_t size);
  void write(FileCall made, int64_t size);
  void end(int64_t result);

  OriginCalls& origin_;
  Copier& copier_;
  std::deque<Transfer> transfers_;  // only the first is under way, so that pieces do not pile up
};

}  // namespace keyspan::spread
