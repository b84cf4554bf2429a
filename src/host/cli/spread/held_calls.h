#pragma once

#include <deque>

#include "cli/spread/pipe_calls.h"

namespace keyspan::spread {

// Serves the calls on forwarded files that the guest's filter holds, and that its tracer passes on.
class HeldCalls {
 public:
  HeldCalls(const Launch& launch, OriginCalls& origin, PipeCalls& pipes);

  // Call it for each forwarded file, before the tracer starts.
  void watch(tracer::Guest& guest, uint32_t stream, tracer::Guest::File identity) const;

  // False once the tracer has gone.
  bool serve(int tracer);

 private:
  // A read or write of a regular file, which goes a piece at a time. The stand-in collects a write's pieces.
  struct Transfer {
    HeldCall call;
    int descriptor = -1;
    bool appends = false;
    int64_t done = 0;
  };

  void serve_regular(const HeldCall& call, int descriptor);
  void carry_on();
  void end(int64_t result);

  const Launch& launch_;
  OriginCalls& origin_;
  PipeCalls& pipes_;
  const bool has_fast_pipes_;
  os::Fd listener_;
  std::deque<Transfer> transfers_;  // only the first is under way, so that pieces do not pile up
};

}  // namespace keyspan::spread
