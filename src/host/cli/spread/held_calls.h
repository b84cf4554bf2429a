#pragma once

#include <linux/seccomp.h>
#include <sys/uio.h>

#include "cli/spread/demand.h"
#include "cli/spread/origin_calls.h"
#include "tracer/guest.h"

namespace keyspan::spread {

// Serves the calls on forwarded files that the guest's filter holds, and that its tracer passes on. A filter
// sees only a descriptor's number. So for a pipe it holds the reads or writes of every descriptor. Calls that
// name an offset fail by themselves, and are held only at the inherited numbers and the three standard ones.
class HeldCalls {
 public:
  HeldCalls(const Launch& launch, OriginCalls& origin, Streams& streams, Demand& demand)
      : launch_(launch), origin_(origin), streams_(streams), demand_(demand) {}

  // Call it for each forwarded file, before the tracer starts.
  void watch(tracer::Guest& guest, uint32_t stream, tracer::Guest::File identity);

  // False once the tracer has gone.
  bool serve(int tracer);

 private:
  // A read or write at an offset, which is made a piece at a time.
  struct Transfer {
    seccomp_notif notice;
    int descriptor = -1;
    int64_t offset = 0;
    std::vector<iovec> buffers;
    int64_t done = 0;
  };

  void serve_regular(const seccomp_notif& notice, int descriptor);
  void carry_on(const Transfer& transfer);
  void write(const seccomp_notif& notice, uint32_t stream, const std::vector<iovec>& buffers);
  void read(const seccomp_notif& notice, uint32_t stream, uint64_t size);

  // Without a result, the call goes on to this machine's kernel.
  void answer(const seccomp_notif& notice, std::optional<long> result = std::nullopt) const;

  const Launch& launch_;
  OriginCalls& origin_;
  Streams& streams_;
  Demand& demand_;
  os::Fd listener_;
};

}  // namespace keyspan::spread
