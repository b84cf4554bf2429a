#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "pages/writeback/saver.h"

namespace keyspan::pages {

// Saves strict pages behind a thread that writes them in order, so that its release finds little left to do.
// A thread that comes back to such pages before its release is left alone, for longer each time.
class Sweeps {
 public:
  // Pages that stay writable behind the thread, for the row or plane that it is in.
  static constexpr unsigned kMargin = 48;

  Sweeps(Holdings& holdings, Saver& saver, Outbox& outbox)
      : holdings_(holdings), saver_(saver), outbox_(outbox) {}

  // The thread can now write these pages. It `goes_back` if it has written some since its release.
  void on_opened(const Fault& fault, const ExtentId& extent, const PageSet& pages, bool goes_back, Time now);
  void on_release(uint32_t thread, Time now);

  // Since its release, if it is thought to write them only once.
  uint64_t pages_swept(uint32_t thread) const;

  // When the thread should be past all the pages that it can write, if it is in a fast sweep. Else long ago.
  Time passes_by(uint32_t thread) const;

  void forget_thread(uint32_t thread) { threads_.erase(thread); }
  void clear() { threads_.clear(); }

 private:
  struct Sweep {
    SegmentId segment = 0;
    PageIndex first = 0;
    PageIndex unsaved = 0;  // the first
    PageIndex end = 0;
    uint64_t faults = 0;
  };

  struct Thread {
    absl::InlinedVector<Sweep, 4> sweeps;  // since its release; the latest last
    bool has_released = false;             // a sweep
    unsigned pause = 0;                    // releases of sweeps, until it is tried again
    unsigned next_pause = 4;
    unsigned lone_returns = 0;          // to single saved pages, since its release
    Duration page_time = 1s;            // what it usually takes to write one
    std::array<uint64_t, 2> lengths{};  // of the sweeps that it released last
    Time opened_at;
    unsigned opened = 0;  // pages, at its last fault
  };

  void forewarn(const Sweep& sweep, const Thread& thread);
  static void note_pace(Thread& thread, Time now);

  Holdings& holdings_;
  Saver& saver_;
  Outbox& outbox_;
  absl::flat_hash_map<uint32_t, Thread> threads_;
};

}  // namespace keyspan::pages
