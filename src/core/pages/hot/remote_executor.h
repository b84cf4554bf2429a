#pragma once

#include <absl/container/btree_map.h>

#include "pages/hot/dwell_times.h"
#include "pages/hot/pace.h"
#include "pages/hot/pins.h"
#include "pages/hot/short_sections.h"
#include "pages/hot/walks.h"
#include "pages/writeback/outbox.h"

namespace keyspan::pages {

// The part of a cache that sends threads to pinned pages.
class RemoteExecutor {
 public:
  RemoteExecutor(const Settings& settings, const CacheOptions& options, const Clock& clock, Memory& memory,
                 Holdings& holdings, DwellTimes& holds, Outbox& outbox, Pins& pins, CacheStats& stats);

  // Whether a remote execution begins. If not, `fault` says whether one may once the shard has been asked.
  bool divert(Fault& fault);
  bool may_divert(const Fault& fault) const { return pins_.has(fault) || may_visit_unpinned(fault); }

  ShortSections& sections() { return sections_; }

  // The thread has made a call, or has ended.
  void end_interval(uint32_t thread);

  // The shard will not send these pages. The faults that may execute remotely do so.
  void on_pinned(Holding& holding, const PageSet& pages, const Moment& moment);
  void on_grant(const Holding& holding, const Moment& moment);

  void send(const Fault& fault, RemoteExecution execution);

  // Has the thread's remote execution declined, unless it has run.
  void cancel(uint32_t thread);
  void on_result(const RemoteExecResult& result);
  void on_shard_lost(ShardId shard);
  void clear();

  void tick();
  Time next_deadline() const { return parkable_.empty() ? kNever : parkable_.begin()->second; }

 private:
  struct Heard {
    Moment moment;
    Time at;
  };

  bool may_visit_unpinned(const Fault& fault) const;
  bool choose(Fault& fault);
  ShardId home_of(const Fault& fault) const;
  Pace& pace_of(const Fault& fault);
  void end_parking(Token token);
  void sweep(Time now);

  const Settings& settings_;
  const CacheOptions& options_;
  const Clock& clock_;
  Memory& memory_;
  Holdings& holdings_;
  DwellTimes& holds_;
  Outbox& outbox_;
  Pins& pins_;
  CacheStats& stats_;
  ShortSections sections_;
  Walks walks_;
  absl::btree_map<uint32_t, Pace> paces_;  // by thread
  absl::btree_map<ShardId, Heard> heard_;
  absl::btree_map<Token, Fault> open_;
  absl::btree_map<Token, Time> parkable_;  // of those, and until when
  Token last_token_ = 0;
  Time next_sweep_;
};

}  // namespace keyspan::pages
