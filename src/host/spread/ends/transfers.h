#pragma once

#include <list>
#include <set>

#include "spread/ends/caller.h"
#include "spread/ends/catches.h"
#include "spread/ends/origin_calls.h"
#include "spread/ends/requests.h"

namespace keyspan::spread {

// Has the stand-in make a worker's reads and writes.
//
// No attempt waits there. A call that must wait for a pipe does so here, and is tried again when that is
// Ready. A signal ends it only between attempts. So whatever an attempt has moved is in the call's result,
// and a call that has ended takes nothing more.
class Transfers {
 public:
  // One request. The kernel splits a call that has over 512 KB, or 256 pages or buffers.
  struct Piece {
    uint64_t request = 0;
    pid_t thread = 0;
    int descriptor = -1;  // the stand-in's
    OpenFile::Way way{};
    int flags = 0;  // the worker's own, beside the real file's
    bool writes = false;
    uint64_t position = 0;  // in its call, unless those flags have O_APPEND
    int64_t size = 0;
    std::string bytes;

    bool is_regular() const { return way == OpenFile::Way::Regular; }
  };

  using Say = std::function<void(std::string_view)>;

  Transfers(const Requests& requests, OriginCalls& origin, Catches& catches, Say say)
      : requests_(requests), origin_(origin), catches_(catches), say_(std::move(say)) {}

  void serve(Piece piece);
  void interrupt(uint64_t request);
  void on_ready(int descriptor);

  // Ends a request that has had no effect. The kernel starts its call again as `how` says; see os/ptrace.h.
  void restart(uint64_t request, pid_t thread, int64_t how);

  // Returns when to call again, as for poll.
  int look();

 private:
  struct Transfer : Piece {
    int64_t offset = -1;  // in the real file, or -1 for its own
    int64_t done = 0;
    bool is_whole = false;  // the last piece of a Whole, or its first if it reads
    bool follows = false;   // a piece of its call has had effect
    bool is_splice = false;
    bool may_follow = false;  // for all that a splice's request shows
    bool has_waited = false;
    bool is_asked = false;
    bool is_interrupted = false;
    Time times_out = kNever;
    Time unpins = kNever;  // when to see whether it keeps a segment's pages
  };

  // A call of several pieces that is one call on the real file. Its thread is caught, so that we hear when it
  // ends and can correct its result, should the kernel give it up halfway.
  struct Whole {
    Transfer first;
    int64_t size = 0;
    int64_t seen = 0;
    bool is_split = false;  // after all, since the stand-in has no room for it
    std::string collected;  // for a pipe
    std::optional<int64_t> result;
  };

  using Place = std::list<Transfer>::iterator;

  void begin(Piece piece, const Caller& caller);
  int64_t whole_size(const Transfer& first, const Caller& caller) const;
  void begin_whole(const Transfer& first, int64_t size);
  void continue_whole(Whole& whole, Piece piece);
  void read_whole(Whole& whole, const Transfer& piece);
  void end_whole(pid_t thread, std::optional<long> result);
  void start(Transfer transfer);
  void attempt(Place transfer);
  void on_result(Place transfer, const FileAnswer& got);
  bool end_if_interrupted(Place transfer);
  void resume(int descriptor, bool writes);
  void end(Place place, int64_t result, std::string_view bytes = {});
  void answer(const Piece& piece, int64_t result, std::string_view bytes = {}) const;

  const Requests& requests_;
  OriginCalls& origin_;
  Catches& catches_;
  const Say say_;
  const os::SystemClock clock_;
  std::list<Transfer> transfers_;
  std::map<pid_t, Whole> wholes_;
  std::set<pid_t> restarted_;  // threads whose next request is a call's first
  Time next_look_;
};

}  // namespace keyspan::spread
