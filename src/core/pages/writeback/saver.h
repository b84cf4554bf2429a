#pragma once

#include <map>

#include "pages/cache/holdings.h"
#include "pages/cache/keeps.h"
#include "pages/hot/dwell_times.h"
#include "pages/hot/pins.h"
#include "pages/prefetch/shared_ends.h"
#include "pages/prefetch/sharing.h"
#include "pages/writeback/outbox.h"
#include "pages/writeback/quiet.h"
#include "pages/writeback/regains.h"
#include "pages/writeback/writers.h"

namespace keyspan::pages {

// The half of a cache that gives pages back: when they are recalled, have gone quiet, must be saved for
// a release, belong to a detached segment, or do not fit. A method that is given a holding may destroy it.
class Saver {
 public:
  Saver(const CacheOptions& options, const Clock& clock, Memory& memory, Holdings& holdings,
        DwellTimes& holds, Outbox& outbox, Sharing& sharing, const Pins& pins, CacheStats& stats);

  // A request for the holding has been answered.
  void on_answer(const Holding& holding, const PageSet& pages);
  void on_recall(Holding& holding, const Recall& recall);
  void on_previewed_recall(Holding& holding, const Recall& recall);

  // Queues the holding's write rights to be given back, and its copies too if its segment is detached.
  void flush(const Holding& holding) { flush(holding, holding.writable); }

  void flush(const Holding& holding, const PageSet& pages);

  // For pages that a call waits for. A few go ahead of other work.
  void flush_promptly(const Holding& holding, const PageSet& pages);

  // Flushes those of the pages that are writable, and takes back the guesses to write the others.
  void withdraw(const Holding& holding, const PageSet& pages);

  void on_unbusy(const ExtentId& extent);

  // Gives up all of a holding whose segment is being detached.
  void on_detach(const Holding& holding);

  // These two withdraw every write right.
  void flush_space(KeySpaceId space);
  void flush_all();

  PageSet being_saved(const ExtentId& extent) const;

  // Drops read copies at once, in use or not. The holding must have a request open.
  void drop_at_once(Holding& holding, const PageSet& pages);

  // Gives up every right to the pages, unless they are busy.
  void give_up(Holding& holding, const PageSet& pages) { give_back(holding, {}, pages); }

  // Keeps no copy of those pages that are only copies, or are being flushed. Returns them.
  PageSet let_go(const Holding& holding, const PageSet& pages);

  // A long scan has finished writing the extent. It is saved now, unless it is being rewritten.
  void write_behind(Holding& holding);

  SharedEnds& shared_ends() { return shared_ends_; }
  Writers& writers() { return writers_; }
  Keeps& keeps() { return keeps_; }
  Regains& regains() { return regains_; }

  // Gives up everything of a holding whose shard is lost.
  void abandon(Holding& holding);

  // See Holdings::salvage. The shard is not told.
  Departure salvage(Holding& holding);

  Time next_deadline() const;
  void tick();

  void check_invariants() const;

 private:
  // What a shard is waiting for.
  struct PendingRecall {
    PageSet save;
    PageSet drop;
    Time since;
  };

  // What this node has decided to give back.
  struct WriteBack {
    PageSet save;
    PageSet drop;       // of which no copy is to be kept
    PageSet withdrawn;  // to be saved as well, if they are granted
    Outbox::Ticket ticket = 0;
    Time since;
    bool met_busy = false;
    Time retry;

    // Pages that are added behind busy ones get a ticket of their own. It takes over once the `earlier` pages
    // have left, so transfers that follow each other through an extent keep nobody waiting for ever.
    std::optional<Outbox::Ticket> next_ticket;
    PageSet earlier;
  };

  bool has_time() const;
  Busy give_back_in_time(Holding& holding, PageSet save, PageSet drop, Leaving::Reason reason);
  void pay(Holding& holding, Time now);
  void pay_all(Time now);
  uint64_t do_write_back(Holding& holding, Time now);
  void advance_ticket(const ExtentId& extent, WriteBack& write_back);
  void end_write_back(const ExtentId& extent);
  PageSet exempt_from_quiet(const ExtentId& extent, Time now);
  void check_quiet(Time now);
  void do_write_backs(Time now);
  void drop_leftovers();
  void evict(Time now);
  bool overfull() const { return stats_.resident_pages > options_.capacity / kPageSize; }
  Busy give_back(Holding& holding, const PageSet& save, const PageSet& drop,
                 Leaving::Reason reason = Leaving::Reason::Chosen);
  void settle_accounts(const Holding& holding);

  const CacheOptions& options_;
  const Clock& clock_;
  Memory& memory_;
  Holdings& holdings_;
  DwellTimes& holds_;
  Outbox& outbox_;
  Sharing& sharing_;
  const Pins& pins_;
  CacheStats& stats_;
  QuietWatch quiet_;
  Writers writers_;
  Keeps keeps_{holdings_};
  Regains regains_;
  SharedEnds shared_ends_;
  std::map<ExtentId, PendingRecall> pending_recalls_;
  std::map<ExtentId, WriteBack> write_backs_;
  ExtentId last_write_back_;         // write-backs are done round robin
  std::vector<ExtentId> prompt_;     // but these first
  std::vector<ExtentId> leftovers_;  // copies of detached segments, for which nobody waits
  ExtentId last_paid_;               // recalls are paid round robin too
  Duration spent_{};                 // on giving pages back, in this part of a tick or since the last tick
  Time pending_recalls_due_ = kNever;
  Time write_backs_due_ = kNever;
  Time eviction_due_;
  size_t fruitless_evictions_ = 0;
};

}  // namespace keyspan::pages
