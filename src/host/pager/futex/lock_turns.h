#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <bit>
#include <random>

#include "base/time.h"
#include "pages/layout.h"
#include "pages/memory.h"

namespace keyspan::pager {

// A lock's word, and its value while threads sleep on it.
struct HeldLock {
  uint64_t offset = 0;  // in the segment
  uint32_t value = 0;
};

// Gives other nodes' sleepers a turn at a lock that this node's sleepers keep passing among themselves.
//
// An unlock wakes a local sleeper long before another node can see that the word has changed. So now and
// then, when a thread has had to ask for the page to write such a word, write faults on it wait a moment once
// the word has changed.
class LockTurns {
 public:
  // The fault's thread has just got the page, and may be about to free the lock.
  void expect_unlock(const pages::Fault& fault, HeldLock lock, Time now) {
    Turn& turn = turns_[{fault.segment, fault.page}];
    if (now >= turn.next) turn.lock = lock;
  }

  // Another node is to write the pages, so what it does to their locks is no unlock of this node's.
  void on_leaving(const pages::Leaving& leaving) {
    const Page end(leaving.segment, leaving.first + pages::kExtentPages);
    for (auto it = turns_.lower_bound({leaving.segment, leaving.first});
         it != turns_.end() && it->first < end; ++it) {
      if (leaving.dropped.has(pages::place_of(it->first.second))) it->second.lock.reset();
    }
  }

  // Until when a write fault must wait, if it must.
  std::optional<Time> delay(const pages::Fault& fault, absl::FunctionRef<uint32_t(uint64_t)> word_at,
                            Time now) {
    const auto found = turns_.find({fault.segment, fault.page});
    if (found == turns_.end()) return std::nullopt;
    const Turn& turn = found->second;
    if (turn.lock && word_at(turn.lock->offset) != turn.lock->value) pause(fault, draw_pause(), now);
    return now < turn.end ? std::optional(turn.end) : std::nullopt;
  }

  // A lock on the fault's page is free. See also UnlockWatch.
  void pause(const pages::Fault& fault, Duration length, Time now) {
    turns_[{fault.segment, fault.page}] = {.end = now + length, .next = now + length * kPeriod};
  }

  void sweep(Time now) {
    absl::erase_if(turns_, [&](const auto& entry) { return now >= entry.second.next; });
  }

 private:
  static constexpr Duration kShortestPause = 2ms;
  static constexpr int kPeriod = 10;  // as a multiple of its pause

  using Page = std::pair<pages::SegmentId, pages::PageIndex>;

  struct Turn {
    Time end;
    Time next;
    std::optional<HeldLock> lock;  // its unlock starts the next pause
  };

  // Nobody knows how long another node needs to see a free lock and take it, so some pauses are longer.
  Duration draw_pause() { return kShortestPause * (1 << 2 * std::min(std::countr_zero(random_()) / 2, 2)); }

  absl::btree_map<Page, Turn> turns_;
  std::minstd_rand random_;
};

}  // namespace keyspan::pager
