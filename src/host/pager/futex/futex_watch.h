#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <random>
#include <vector>

#include "pager/address_spaces/residents.h"
#include "pager/address_spaces/threads.h"
#include "pager/futex/lock_turns.h"
#include "pager/futex/sleepers.h"

namespace keyspan::pager {

// Carries futex wake-ups between nodes.
//
// A FUTEX_WAKE reaches only its own kernel, and few of the shared libc's are passed on. But a
// waker changes the word first, and for that its node must take the page from this one. So after losing pages
// this node looks for threads that sleep on a word in a segment, keeps a read copy of each such page, and
// wakes them when the word is no longer what they expect. Idle sleepers on many nodes share the page, and
// move nothing.
//
// That wakes more threads than Linux would, and those that lose must take no right to write. So their stores
// run at the shard: see take_woken(). A traced thread's cannot. But all wakes of a traced program are passed
// on, so such a sleeper is left to be chosen by one, until a change in its segment has gone without a wake.
//
// A search can miss a sleeper, since it may skip a thread when an older one ends. So it is repeated, ever
// more rarely, for as long as any address space is guarded.
class FutexWatch {
 public:
  FutexWatch(Wiring& wiring, Segments& segments, Spaces& spaces)
      : wiring_(wiring), segments_(segments), spaces_(spaces), residents_(wiring, spaces) {}

  // None of these three calls the cache. The last two answer this object's own faults.
  void on_dropped(pages::SegmentId segment, pages::PageRange range);
  void on_readable(pages::SegmentId segment, pages::PageIndex page);
  void on_lost(pages::SegmentId segment, pages::PageIndex page);

  // Some of the space's mappings have gone or moved, and its layout does not show that yet.
  void on_shift(Space& space);

  // The lock at that offset, if the last search found a thread of this node asleep on it.
  std::optional<HeldLock> lock_at(pages::SegmentId segment, uint64_t offset) const;

  // Whether a store here may be that of a sleeper which the watch has woken, to its lock. The second counts
  // such a store once it is made, and each sleeper has a few.
  bool is_near_woken(pages::SegmentId segment, uint64_t offset) {
    return find_woken({segment, offset}) != nullptr;
  }
  void count_store(const pages::Fault& fault);

  // For a profile. It passes over spaces for which the probe has no answer.
  void visit_sleepers(programs::SleeperVisitor visit);

  void search_soon() { next_search_ = std::min(next_search_, earliest_search_); }

  // Another node's FUTEX_WAKE. `done` gets how many threads woke or, for a count of 0, whether any might.
  // The next search answers all questions of that kind together.
  void wake(const Wake& wake, std::function<void(int64_t)> done);

  void sweep();
  bool idle() const { return pages_.empty() && strays_.empty() && woken_.empty(); }
  bool poll();
  Time next_deadline() const;
  void end();

 private:
  using PageKey = std::pair<pages::SegmentId, pages::PageIndex>;
  using Word = std::pair<uint64_t, uint32_t>;  // offset in the segment, and the value that sleepers expect

  struct Sleepers {
    uint64_t search = 0;  // that last found one
    bool are_traced = false;
    Time due = kNever;          // when to stop waiting for a wake, since their word has changed
    bool is_announced = false;  // a wake has asked for them since then
    unsigned missed = 0;        // changes that were undone, since a wake last asked
  };

  struct Page {
    absl::flat_hash_map<Word, Sleepers> words;
    Duration patience{0};   // grows while the page changes and its words do not
    uint64_t fetching = 0;  // Segments::attachment when it was asked for, if it has not come
    std::vector<std::pair<Wake, std::function<void(int64_t)>>> wakes;  // a wake needs the page
  };

  struct Place {
    pages::SegmentId segment = 0;
    uint64_t offset = 0;
    auto operator<=>(const Place&) const = default;
  };
  using Questions = std::multimap<Place, std::function<void(int64_t)>>;

  struct Woken {
    int64_t stores = 0;
    Time at;
  };

  // A thread that sleeps on a word which is no longer at the address that it gave. It holds the segment.
  struct Stray {
    AddressSpaceId space{};
    uint64_t address = 0;
    Place place;
  };

  absl::InlinedVector<Place, 2> places_of(Space& space, pid_t thread, const Activity& activity) const;
  static std::optional<Place> place_at(Space& space, uint64_t address);
  bool is_asleep(pid_t thread, const Stray& stray);
  void search_some();
  void examine(AddressSpaceId id);
  void examine(AddressSpaceId id, pid_t thread);
  void note_sleeper(const Place& place, uint32_t expected, bool is_traced);
  void note_woken(const Place& place, int64_t threads);
  bool awaits_wake(const PageKey& key, Sleepers& sleepers);
  Woken* find_woken(const Place& place);
  uint32_t word_at(const Place& place) const;
  void refresh_residents();
  void finish_search();
  bool start_fetching(pages::SegmentId segment, Page& page);
  void fetch(const PageKey& key);
  void report_sleeper(const Place& place);
  static void report_none(Questions& questions);
  static void give_up_wakes(Page& page);

  Wiring& wiring_;
  Segments& segments_;
  Spaces& spaces_;
  SleeperProbe probe_;
  Residents residents_;
  Time residents_due_;
  uint64_t residents_search_ = 0;  // the last that refreshed them
  absl::btree_map<PageKey, Page> pages_;
  absl::btree_multimap<Time, PageKey> fetches_;
  absl::flat_hash_map<pid_t, Stray> strays_;
  absl::btree_map<Place, Woken> woken_;
  absl::btree_set<pages::SegmentId> unannounced_;  // where a word has changed with no wake

  // The search visits every thread of every space, a few on each turn of the loop.
  uint64_t search_ = 0;
  bool searching_ = false;
  std::vector<AddressSpaceId> spaces_left_;
  std::vector<std::pair<AddressSpaceId, pid_t>> threads_left_;
  Questions questions_;  // from before this search began
  Questions next_questions_;
  Duration cost_{0};
  bool dropped_ = false;  // since this search began
  Time earliest_search_;
  Time next_search_ = kNever;
  Duration retry_{0};
  Time last_found_;
  std::minstd_rand random_;
};

}  // namespace keyspan::pager
