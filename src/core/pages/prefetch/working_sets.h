#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "model/sync_call.h"
#include "pages/prefetch/trail.h"

namespace keyspan::pages {

// Pages that a thread is likely to need soon.
struct Forecast {
  Footprint expected;  // it has used these on this cue each of the last few times
  Footprint guessed;   // on weaker evidence
  Footprint late;      // expected, but another node probably needs them first
  Duration late_after{};
};

// Learns which pages follow which cue, so that a thread waits once for all of them, or not at all. The cues:
// - a lock, for what is used between taking it and giving it back;
// - any other call, together with the thread's last interval of work, which tells one step from the next;
// - a fault that begins a run, for the rest of the interval;
// - failing those, the lengths of the thread's last runs at this point of its loop.
//
// It follows only writes, and reads of pages that move between nodes. Of strict segments it knows only the
// lengths of runs. See journal/decisions/working-sets.md.
class WorkingSets {
 public:
  static constexpr unsigned kAges = 3;  // intervals of work that a thread remembers

  // What a call has ended.
  struct Ending {
    bool unlocks = false;
    Footprint critical;   // the pages used under that lock
    bool worked = false;  // otherwise: past() has a new first entry
  };

  struct Outlook {
    Forecast forecast;
    bool locks = false;        // the call takes a known lock
    bool uncontended = false;  // which has been free the last few times
  };

  Ending begin_call(const SyncCall& call, Time now);

  // For the interval after the thread's open call.
  Outlook outlook(uint32_t thread);
  Forecast end_call(uint32_t thread, bool succeeded, bool slept, Time now);

  // `followed` is false for a read of a page that does not move.
  Forecast on_fault(const Fault& fault, bool followed, Time now);

  Trail& trail(uint32_t thread) { return threads_[thread].trail; }

  // False for a thread that makes no calls, and so may be waiting for others by watching memory.
  bool is_between_calls(uint32_t thread) { return threads_[thread].context != 0; }

  bool may_hold_lock(uint32_t thread) { return threads_[thread].call.may_lock(); }

  // The latest first.
  const std::array<Footprint, kAges>& past(uint32_t thread) { return threads_[thread].past; }

  // What any thread has used in its present interval, or in its last `intervals` of work.
  PageSet used_lately(const ExtentId& extent, unsigned intervals) const;

  void forget_thread(uint32_t thread) { threads_.erase(thread); }

 private:
  struct Entry {
    unsigned samples = 0;
    Footprint once;  // the last sample
    Footprint twice;
    Footprint expected;
    Footprint late;
    Duration late_after{};

    // A trusted forecast is mapped whole, so its samples say nothing. It is checked ever more rarely.
    unsigned trust = 0;
    unsigned longest_trust = 0;

    // Of a lock.
    unsigned free_in_a_row = 0;
    bool excludes = false;  // it is taken by waiting for zero, so lowering it gives it back
  };

  struct Thread {
    Trail trail;
    SyncCall call;  // the last
    uint64_t context = 0;
    uint64_t signature = 0;                 // of its last interval of work
    absl::InlinedVector<uint64_t, 8> keys;  // of its calls since
    std::array<Footprint, kAges> past;
    absl::flat_hash_map<uint64_t, std::array<uint64_t, 2>> habits;  // the last two lengths of a kind of run
    std::optional<SegmentRange> hunch;  // to be guessed if the run goes on into it
  };

  Entry* find(uint64_t cue);
  Entry& get(uint64_t cue);
  Entry* entry_of_call(const Thread& thread);
  void train(uint64_t cue, Trail::Sample sample);
  void train_lock(uint64_t cue, const Trail& trail);
  void train_starts(Thread& thread);
  static void guess_run(Thread& thread, const Fault& fault, uint64_t length, bool sure, Forecast& forecast);
  bool close_work(Thread& thread);
  static Forecast forecast_of(const Entry& entry);
  static void adopt(Trail& trail, const Entry& entry, const Forecast& forecast);

  std::map<uint32_t, Thread> threads_;

  // Two generations: when the newer is full, what was not used in its time is forgotten.
  absl::node_hash_map<uint64_t, Entry> entries_;
  absl::node_hash_map<uint64_t, Entry> older_;
  uint64_t weight_ = 0;
  std::deque<uint64_t> new_locks_;  // their cues, the oldest first
};

}  // namespace keyspan::pages
