#pragma once

#include <cstdint>

namespace keyspan::shim {

// Makes a call a cancellation point, at which a thread is cancelled only if the call has had no effect.
class CancellationPoint {
 public:
  enum class Stage : uint8_t { Outside, Inside, Cancelled, Leaving };

  CancellationPoint();
  CancellationPoint(const CancellationPoint&) = delete;

  // If so, the call must end with EINTR. Ask after taking a ticket, which a later cancellation voids.
  static bool is_cancelled();

  // Takes the call's value or -errno, and returns it unless the thread ends here.
  long leave(long result) const;

 private:
  Stage outer_;  // of the call that a handler has interrupted
  int type_ = 0;
};

// While it lives, the shim's code runs for one of libc's own calls, where a cancellation is not deferred,
// though a handler may have jumped out of the thread's last CancellationPoint.
class LibcsOwnCall {
 public:
  explicit LibcsOwnCall(bool sleeps);
  LibcsOwnCall(const LibcsOwnCall&) = delete;
  ~LibcsOwnCall();

 private:
  CancellationPoint::Stage outer_;
};

}  // namespace keyspan::shim
