#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "pages/prefetch/footprint.h"

namespace keyspan::pages {

// What it costs the agents to save one page of a run.
inline constexpr Duration kSaveOfAPage = 8us;

// What each process pays for its rights to write strict pages, and how often it must get one again before its
// own release. Only speed depends on it.
class Regains {
 public:
  struct Account {
    // Since its own last release.
    uint64_t waits = 0;
    uint64_t extents = 0;   // in which it has written
    uint64_t regained = 0;  // pages, each as often as it was
    uint64_t missing = 0;   // pages that it has regained before, and lacks now
    Duration awaited{};     // by the releases of others

    Duration page_cost{};     // the usual wait for one
    Duration loss_cost{};     // and for each that is taken before its own release
    Duration credit{};        // for how long others' releases may wait to keep its pages for it
    unsigned vain_waits = 0;  // of those releases, since one spared a page or it regained one

    // Since it last had no page to write.
    Time began;
    Duration waited{};
    Time last_wait;

    // A proof may give a work area at once, and none give it back.
    Duration dearest() const { return std::max(page_cost, loss_cost); }
  };

  // `misses` if the thread must wait for a right to write.
  void on_fault(uint32_t thread, bool misses, Time now);

  // The process can now write these pages, and could not before. Returns how many it had lost.
  unsigned on_opened(const Fault& fault, const ExtentId& extent, const PageSet& pages, bool first, Time now);

  // A page that another node wanted is no loss that sparing could prevent.
  void on_lost(uint32_t process, const ExtentId& extent, const PageSet& pages, bool recalled);
  void on_own_release(uint32_t process);

  const Account& of(uint32_t process) { return processes_[process].account; }

  // What it has been given to write since its own last release.
  Footprint opened(uint32_t process);

  // Releases have waited for its pages to be written again, and thereby earned it some credit.
  void on_awaited(uint32_t process, Duration wait, Duration gained);

  // Whether a silent process's pages are too dear to look for quiet ones just now. After its last wait they
  // are left alone for many times as long as they took to get, and then looked at for a few periods, and so
  // on.
  bool is_too_dear(uint32_t process, Duration period, Time now);

  void forget_thread(uint32_t thread) { missed_at_.erase(thread); }
  void forget_process(uint32_t process) { processes_.erase(process); }

 private:
  struct Pages {
    PageSet opened;
    PageSet regained;
  };

  struct Process {
    Account account;
    absl::btree_map<ExtentId, Pages> pages;
    Duration recent_wait{};
    uint64_t recent_pages = 0;
    Duration recent_wait_for_losses{};
    uint64_t recent_losses = 0;
  };

  void add_credit(uint32_t process, Duration change);

  absl::flat_hash_map<uint32_t, Time> missed_at_;
  std::map<uint32_t, Process> processes_;
};

}  // namespace keyspan::pages
