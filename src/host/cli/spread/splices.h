#pragma once

#include <poll.h>

#include <memory>

#include "cli/spread/copier.h"
#include "cli/spread/held_call.h"
#include "cli/spread/local_pipes.h"
#include "cli/spread/origin_calls.h"
#include "cli/spread/remote_files.h"
#include "os/fd.h"
#include "tracer/guest.h"

namespace keyspan::spread {

// Serves splice, sendfile, tee and copy_file_range as reads and writes, if either end is forwarded. No step
// waits for its file: the whole call does, between steps.
//
// A file is read at an offset, which then moves by what was written. A pipe cannot take bytes back. So it is
// read only for as much as the sink has room for, and all of that is written. If such a pipe and its sink
// are both forwarded, the stand-in makes the call itself.
class Splices {
 public:
  // Serves a call on one of the forwarded files.
  using Serve = std::function<void(const HeldCall&, uint32_t stream)>;

  Splices(const Launch& launch, const tracer::Guest& guest, OriginCalls& origin, LocalPipes& pipes,
          Copier& copier, std::optional<RemoteFiles>& files, Serve serve)
      : launch_(launch),
        guest_(guest),
        origin_(origin),
        pipes_(pipes),
        copier_(copier),
        files_(files),
        serve_(std::move(serve)) {}

  void serve(const HeldCall& call);

  // Adds what the calls wait for.
  void watch(std::vector<pollfd>& watched) const;

  // Goes on with those that need wait no longer. Returns when to call again, as for poll.
  int look();

 private:
  struct End {
    short direction = 0;             // POLLIN for the source, and POLLOUT for the sink
    int descriptor = -1;             // the worker's
    uint64_t offset_at = 0;          // in the worker's memory
    std::optional<int64_t> offset;   // as the call began
    std::optional<uint32_t> stream;  // if it is forwarded
    tracer::Guest::File identity;
    os::Fd copy;  // none of a forwarded regular file, whose close would wait for ourselves
    int flags = 0;
    bool is_regular = false;
    bool is_pipe = false;
    bool is_sequential = false;  // a pipe, socket or terminal
  };

  struct Splice {
    HeldCall call;
    End source;
    End sink;
    int64_t size = 0;
    bool may_wait = true;
    bool is_for_stand_in = false;
    std::string bytes;  // read, and not yet written
    int64_t done = 0;
    pollfd awaited{};
    std::optional<std::chrono::steady_clock::time_point> deadline;  // of a socket's time-out

    bool must_finish() const { return source.is_sequential && call.number != SYS_tee && !bytes.empty(); }
    int64_t position(const End& end) const { return end.offset ? *end.offset + done : -1; }
  };
  using Shared = std::shared_ptr<Splice>;
  using Then = std::function<void(int64_t result)>;

  static Splice parse(const HeldCall& call);
  bool identify(pid_t thread, End& end) const;
  void discard(os::Fd copy) const;
  void examine(pid_t thread, End& end) const;
  static bool is_opened_again(const End& end);
  long check(Splice& splice) const;
  bool is_forwarded_pipe(const End& end) const;
  void advance(const Shared& splice);
  void ask_stand_in(const Shared& splice);
  void measure(const Shared& splice, const End& end, int64_t most, const Then& then);
  void move(const Shared& splice, const End& end, const Then& then);
  void read(const Shared& splice, int64_t size);
  void write(const Shared& splice);
  void on_failure(const Shared& splice, const End& end, long error);
  void finish(const Shared& splice, long otherwise);
  void seek(const Splice& splice, int64_t offset, int origin, const Then& then);
  int64_t as_user(const Splice& splice, const std::function<int64_t()>& work) const;

  const Launch& launch_;
  const tracer::Guest& guest_;
  OriginCalls& origin_;
  LocalPipes& pipes_;
  Copier& copier_;
  std::optional<RemoteFiles>& files_;
  const Serve serve_;
  std::vector<Shared> waiting_;
  std::map<tracer::Guest::File, bool> is_kernels_;  // for each pipe that has been spliced
};

}  // namespace keyspan::spread
