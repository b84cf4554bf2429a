#pragma once

#include <list>
#include <map>

#include "pages/cache/lost_waits.h"
#include "pages/cache/saver.h"
#include "pages/policy/habits.h"
#include "pages/policy/scan.h"

namespace keyspan::pages {

// The half of a cache that gets pages: it answers faults, and asks ahead of the threads that scan.
class Fetcher {
 public:
  Fetcher(const CacheOptions& options, const Clock& clock, Memory& memory, Holdings& holdings, Holds& holds,
          Outbox& outbox, Saver& saver, CacheStats& stats);

  void fault(const Fault& fault);

  // The holding's rights or requests have changed. Faults on `lost` fail, and the others are tried again.
  void retry_faults(Holding& holding, const PageSet& lost);

  // A request for these pages is about to end unmet. If it was to write, readers go on waiting.
  void fail_for_memory(Holding& holding, const PageSet& pages);
  void forget_faults(Holding& holding);

  // Keeps the faults on `lost` from failing, for as long as their holder is worth waiting for.
  void put_off_faults(Holding& holding, const PageSet& lost, const Origin& holder);
  void forget_put_off_faults() { lost_waits_.clear(); }
  Time next_deadline() const { return lost_waits_.next_deadline(); }
  void tick();

  // Goes on with the scans that had to wait for room in flight.
  void feed_scans();

  // The thread has finished a piece of work, so it may not ask to write ahead before it has written again.
  void release(uint32_t thread);

  // Gives back every write right, but for those that lie unused ahead of a thread that waits to write.
  void save_writes();

  void forget_thread(uint32_t thread);
  void forget_segment(SegmentId segment);

 private:
  struct Thread {
    Scans scans;
    Time last_fault;
    Time released;
    std::optional<std::pair<SegmentId, PageIndex>> stop;  // a usable page that was left unmapped for Habits
  };

  // Requests being put together.
  using Batch = std::map<std::pair<ExtentId, Access>, Request>;

  Thread& thread_of(const Fault& fault);
  Scan& follow(Thread& thread, const Fault& fault, bool covered);
  void forget_old_writes(Thread& thread) const;
  void forewarn(Scan& scan, const SegmentInfo& segment);
  void forget_fault(const Fault& fault);
  void resume(Holding& holding, const Fault& fault);
  bool resume_sweep(Holding& holding, const Fault& fault, Scan& scan);
  void add_rows(const Scan& scan, Access access, std::vector<PageRange>& ranges);
  void demand(Batch& batch, Holding& holding, PageIndex page, Access access);
  bool guess(Batch& batch, Scan& scan);
  void guess(Batch& batch, const SegmentInfo& segment, PageRange range, Access access);
  bool has_room(Access access) const;
  Request& ask(Batch& batch, Holding& holding, const PageSet& pages, Access access);
  void send(Batch& batch);

  const CacheOptions& options_;
  const Clock& clock_;
  Memory& memory_;
  Holdings& holdings_;
  Holds& holds_;
  Outbox& outbox_;
  Saver& saver_;
  CacheStats& stats_;
  Habits habits_{options_.quiet};
  LostWaits lost_waits_{options_.lost_wait};
  std::map<uint32_t, Thread> threads_;
  Time next_sweep_;
  std::map<uint32_t, SegmentRange> waiting_to_write_;  // by thread, with the pages that it is expected to
  std::list<uint32_t> hungry_;                         // threads with a scan that waits for room, in turn
};

}  // namespace keyspan::pages
