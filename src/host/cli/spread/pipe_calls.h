#pragma once

#include <list>

#include "cli/spread/copier.h"
#include "cli/spread/local_pipes.h"
#include "cli/spread/origin_calls.h"
#include "tracer/guest.h"

namespace keyspan::spread {

// Has the stand-in make a worker's calls on its real pipes, terminals and sockets.
//
// No attempt waits there. A call that must wait does so here, and is tried again when the real file is ready.
// A signal ends it only between attempts. So whatever an attempt has moved is in the call's result, and a
// call that has ended takes nothing more.
class PipeCalls {
 public:
  PipeCalls(const Launch& launch, OriginCalls& origin, LocalPipes& pipes, Copier& copier)
      : launch_(launch), origin_(origin), pipes_(pipes), copier_(copier) {}

  void serve(const HeldCall& call, uint32_t stream);

  // Lets a poll go on once the local pipes show what the real files do now.
  void serve_poll(const HeldCall& call, tracer::Guest::Streams streams);

  // Ends the waits that signals have interrupted. Unless `at_once`, it does so only now and then. Returns
  // when to call again, as for poll.
  int look(bool at_once = false);

 private:
  using Clock = std::chrono::steady_clock;

  struct Transfer {
    HeldCall call;
    int64_t done = 0;
    bool waits = false;
  };

  struct Queue {
    std::list<Transfer> transfers;
    bool is_busy = false;  // an attempt is under way, for a transfer that is not in the list meanwhile
  };

  void control(const HeldCall& call, uint32_t stream);
  void control_terminal(const HeldCall& call, uint32_t stream);
  void advance(uint32_t stream);
  void attempt(uint32_t stream, const Transfer& transfer);
  void ask(const Transfer& transfer, PipeCall made, const OriginCalls::Done& done);
  void on_result(uint32_t stream, Transfer transfer, int64_t asked, const FileAnswer& got);
  bool end_if_interrupted(uint32_t stream, const Transfer& transfer);
  void end(uint32_t stream, const Transfer& transfer, std::optional<long> otherwise);

  const Launch& launch_;
  OriginCalls& origin_;
  LocalPipes& pipes_;
  Copier& copier_;
  std::map<uint32_t, Queue> queues_;  // by stream
  Clock::time_point next_look_;
};

}  // namespace keyspan::spread
