#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <optional>

#include "pages/policy/trail.h"

namespace keyspan::pages {

// Follows threads whose writes between two calls lie in many short runs of pages, as a tile of a grid does,
// or in many pages that other nodes write at the same time. A *route* is what such an interval used, extent
// by extent in the order of first use. A thread that sets out on a route for the third time has a window of
// it asked for ahead, and each extent mapped at one fault.
//
// Neighbouring tiles share a page in each row. So the window stays on the node until the thread has passed
// it, and the neighbour follows at a distance. A thread that is itself waiting gives way to nodes that
// outrank its own, so that none wait in a circle. See journal/routes.md.
class Routes {
 public:
  struct Leg {
    ExtentId extent;
    Footprint::Part mapped;
    Footprint::Part sure;  // of those, what the thread is known to have used
    PageSet in_turn;       // of those, what it has written over another node's data
  };

  struct Progress {
    bool on_route = false;
    bool moved = false;  // so the window has, and fewer pages may be kept
  };

  Progress on_fault(const Fault& fault, Time now);

  // The leg of the thread's route that has the fault's page, or null.
  const Leg* leg_at(const Fault& fault) const;

  // Calls `ask` for each leg ahead of the thread until it returns false, and says whether the leg is new.
  void for_each_ahead(uint32_t thread, absl::FunctionRef<bool(const Leg&, bool)> ask);

  // What to map for a fault on the thread's route. `unmoved` pages are still mapped if they have been.
  Trail::Shown show(const Fault& fault, const PageSet& readable, const PageSet& writable,
                    const PageSet& unmoved) const;

  // The thread is shown the pages, and may be taken to use the `sure` ones.
  void note(uint32_t thread, const ExtentId& extent, const Trail::Shown& shown, const PageSet& sure,
            const PageSet& in_turn);

  // The thread runs again after a fault on its route, with so many more pages. Its window is kept for a time
  // that suits `usual_wait`.
  void on_resumed(uint32_t thread, unsigned pages, Duration usual_wait, Time now);

  // Ends the thread's interval. Returns whether it was a route, which it cannot be under a lock.
  bool end(uint32_t thread, bool locked);
  void forget_thread(uint32_t thread) { threads_.erase(thread); }

  // The thread waits for a page that nodes write in turn.
  void on_unforeseen(uint32_t thread) { ++threads_[thread].present.contested; }

  // See Recall.
  void on_recall(const ExtentId& extent, const PageSet& save, const PageSet& drop, bool outranked);
  bool is_following(uint32_t thread) const;

  // Calls `keep` with pages that must stay, and until when.
  void for_each_kept(const ExtentId& extent, const PageSet& wanted,
                     absl::FunctionRef<bool(uint32_t)> is_waiting,
                     absl::FunctionRef<void(const PageSet&, Time)> keep) const;

 private:
  struct Route {
    uint64_t id = 0;
    uint64_t next = 0;  // the route that came after it
    std::vector<Leg> legs;
    absl::btree_map<ExtentId, size_t> index;
    uint64_t weight = 0;
    uint64_t contested = 0;  // pages that other nodes wanted to write while it did, or that it waited for
    size_t lag = 0;          // legs behind the thread that it may still be using
    unsigned laps = 0;       // followed to the end, in a row
    unsigned score = 0;      // how well the thread's last faults fit it

    const Leg* find(const ExtentId& extent) const;
    const Leg* at(const Fault& fault) const;
    bool is_scattered() const;
    void doubt(const Route& old);
    bool retraces(const Route& old) const;
  };

  // A thread's present way along a route.
  struct Lap {
    Route* route = nullptr;
    size_t position = 0;
    size_t frontier = 0;          // the first leg that has not been asked for
    std::optional<size_t> stray;  // the leg of the last fault, if that was outside the window
    uint64_t weight = 0;          // of the legs that it has entered
    uint64_t credit = 0;          // earned by pages of the route, and spent on writes elsewhere
    bool went_back = false;
    bool faulting = false;  // on the route
    Time until;
    absl::btree_map<ExtentId, PageSet> claimed;  // last recalled for a node that outranks this one

    bool is_near(size_t leg) const { return leg + route->lag >= position && leg < frontier; }
    bool move_to(size_t leg);
  };

  struct Thread {
    std::list<Route> routes;  // the latest first
    Route present;
    std::optional<Lap> lap;
  };

  static Route* recognise(Thread& thread, const Fault& fault);
  void store(Thread& thread, Route route);

  std::map<uint32_t, Thread> threads_;
  uint64_t last_id_ = 0;
};

}  // namespace keyspan::pages
