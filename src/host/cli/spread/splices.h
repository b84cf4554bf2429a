#pragma once

#include <memory>

#include "cli/spread/held_call.h"
#include "cli/spread/origin_calls.h"
#include "os/fd.h"
#include "tracer/guest.h"

namespace keyspan::spread {

// Serves splice, sendfile and tee from a forwarded file, as reads and writes.
//
// A regular file is read at an offset, which then moves by what was written. A pipe cannot take bytes back.
// So it is read only for as much as the sink has room for, and all of that is written.
class Splices {
 public:
  // Serves a call on one of the forwarded files.
  using Serve = std::function<void(const HeldCall&, uint32_t stream)>;

  Splices(const Launch& launch, const tracer::Guest& guest, OriginCalls& origin, Serve serve)
      : launch_(launch), guest_(guest), origin_(origin), serve_(std::move(serve)) {}

  void serve(const HeldCall& call, uint32_t source);

  // Goes on with those that wait for room. Returns when to call again, as for poll.
  int look();

 private:
  struct End {
    int descriptor = -1;             // the worker's
    std::optional<uint32_t> stream;  // if it is forwarded
    uint64_t offset_at = 0;          // in the worker's memory
    std::optional<int64_t> offset;   // as the call began
    bool is_pipe = false;
  };

  struct Splice {
    HeldCall call;
    End source;
    End sink;
    int64_t size = 0;
    bool may_wait = true;
    os::Fd copy;  // of the sink, unless that is a forwarded regular file
    bool sink_has_limit = false;
    std::string bytes;  // read, and not yet written
    int64_t done = 0;

    bool must_finish() const { return source.is_pipe && call.number != SYS_tee && !bytes.empty(); }
  };
  using Shared = std::shared_ptr<Splice>;

  bool examine(Splice& splice) const;
  void step(const Shared& splice, const End& end, long number, int flags, HeldCall::Done done);
  void read(const Shared& splice);
  void write(const Shared& splice);
  long write_here(Splice& splice) const;
  void on_written(const Shared& splice, long result);
  void wait_for_room(const Shared& splice);
  void end(const Shared& splice, long otherwise);
  void seek(const Splice& splice, int64_t offset, int origin, OriginCalls::Done done);

  const Launch& launch_;
  const tracer::Guest& guest_;
  OriginCalls& origin_;
  const Serve serve_;
  std::vector<Shared> waiting_;
};

}  // namespace keyspan::spread
