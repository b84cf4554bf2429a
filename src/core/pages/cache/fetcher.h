#pragma once

#include <list>
#include <map>

#include "pages/cache/lost_waits.h"
#include "pages/cache/mapper.h"
#include "pages/cache/prefetcher.h"
#include "pages/cache/saver.h"
#include "pages/policy/random_reads.h"
#include "pages/policy/scan.h"

namespace keyspan::pages {

// The half of a cache that gets pages: it answers faults, and asks ahead of the threads that scan.
class Fetcher {
 public:
  Fetcher(const CacheOptions& options, const Clock& clock, Memory& memory, Holdings& holdings, Holds& holds,
          Outbox& outbox, Saver& saver, Requests& requests, Sharing& sharing, WorkingSets& working_sets,
          Prefetcher& prefetcher, Releaser& releaser, CacheStats& stats);

  void fault(const Fault& fault);

  // The holding's rights or requests have changed. Faults on `lost` fail, and the others are tried again.
  void retry_faults(Holding& holding, const PageSet& lost);

  // A request for these pages is about to end unmet. If it was to write, readers go on waiting.
  void fail_for_memory(Holding& holding, const PageSet& pages);
  void forget_faults(Holding& holding);

  // Keeps the faults on `lost` from failing, for as long as their holder is worth waiting for.
  void put_off_faults(Holding& holding, const PageSet& lost, const Origin& holder);
  Time next_deadline() const { return lost_waits_.next_deadline(); }
  void tick();

  // Goes on with the scans, and the bulk, that had to wait for room in flight.
  void feed_scans();

  void on_recall(const ExtentId& extent) { random_reads_.on_write(extent); }

  // The thread has finished a piece of work, so it may not ask to write ahead before it has written again.
  void release(uint32_t thread);

  // The call ends its thread's interval. WorkingSets is told after this.
  void end_route(const SyncCall& call);

  // Stops every scan that asks to write ahead, until its next fault.
  void pause_writing();

  // The same for one process, whose threads also give back the write rights that they have not used.
  void stop_writing_ahead(uint32_t process);

  // Whether a forecast that has long been right holds the access, so that the thread's code has nothing to
  // add.
  bool is_well_known(const Fault& fault) {
    return knows(fault.thread) &&
           working_sets_.trail(fault.thread).trusted().has(fault.segment, fault.page, fault.access) &&
           releaser_.is_exposed(fault.process);
  }

  // Whether the thread has faulted lately.
  bool knows(uint32_t thread) const { return threads_.contains(thread); }

  MapAhead& map_ahead() { return mapper_.ahead(); }

  void forget_thread(uint32_t thread);
  void forget_segment(SegmentId segment);
  void clear();

 private:
  FaultingThread& thread_of(const Fault& fault);
  Scan& follow(FaultingThread& thread, const Fault& fault, bool covered);
  void forget_old_writes(FaultingThread& thread) const;
  std::optional<PageRange> halo_at(const FaultingThread& thread, const Fault& fault) const;
  uint64_t run_gone_back_to(const Holding& holding, const Fault& fault);
  void wait(FaultingThread& thread, Holding& holding, const Fault& fault);
  void retrace(FaultingThread& thread, Holding& holding, const Fault& fault, bool moved);
  void prove(const Fault& fault);
  void come_back_for_ends(Holding& holding);
  void write_ahead(FaultingThread& thread, const Fault& fault);
  void write_behind(const FaultingThread& thread, const Fault& fault, bool foreseen);
  bool is_random_read(const Holding& holding, const Fault& fault, const Scan* scan);
  void fetch_in_bulk();
  void forewarn(Scan& scan, const SegmentInfo& segment);
  void forget_fault(const Fault& fault);
  void demand(Holding& holding, const Fault& fault, Access access);
  bool guess(uint32_t thread, Scan& scan);

  const CacheOptions& options_;
  const Clock& clock_;
  Memory& memory_;
  Holdings& holdings_;
  Holds& holds_;
  Outbox& outbox_;
  Saver& saver_;
  Requests& requests_;
  Sharing& sharing_;
  WorkingSets& working_sets_;
  Prefetcher& prefetcher_;
  Releaser& releaser_;
  CacheStats& stats_;
  LostWaits lost_waits_{options_.lost_wait};
  RandomReads random_reads_;
  std::map<uint32_t, FaultingThread> threads_;
  Mapper mapper_{options_, clock_,        memory_,     holdings_, holds_,        saver_.private_runs(),
                 sharing_, working_sets_, prefetcher_, releaser_, random_reads_, threads_};
  Time next_sweep_;
  std::list<uint32_t> hungry_;  // threads with a scan that waits for room, in turn
};

}  // namespace keyspan::pages
