#pragma once

#include <absl/container/btree_map.h>

#include "pages/holdings.h"
#include "pages/holds.h"
#include "pages/outbox.h"

namespace keyspan::pages {

// The part of a cache that sends threads to pinned pages. What it knows of pins is only a hint: a shard
// declines a visit to a page that is no longer pinned, and answers a request for one that has become so.
class Visitor {
 public:
  Visitor(const CacheOptions& options, const Clock& clock, Memory& memory, const Holdings& holdings,
          Holds& holds, Outbox& outbox, CacheStats& stats);

  // Whether a visit begins. If not, `fault` says whether one may once the shard has been asked.
  bool divert(Fault& fault);

  // The shard will not send these pages. The faults that may visit them do so.
  void on_pinned(Holding& holding, const PageSet& pages);

  void send(ShardId shard, const Fault& fault, Journey journey, Duration worked);
  void on_visited(const Visited& visited);
  void on_shard_lost(ShardId shard);
  void clear();

 private:
  using PageKey = std::pair<SegmentId, PageIndex>;

  struct Open {
    Fault fault;
    ShardId shard = 0;
  };

  // A thread's last visit.
  struct Trail {
    PageKey page;
    size_t place = 0;
    Time ended;
    bool changed = false;
    unsigned looks = 0;               // earlier visits in a row that began at that place and changed nothing
    unsigned streak = 0;              // eager visits to the page, nearly in a row
    Duration away = Duration::max();  // until its present fault, if that is on the same page
  };

  void sweep(Time now);

  const CacheOptions& options_;
  const Clock& clock_;
  Memory& memory_;
  const Holdings& holdings_;
  Holds& holds_;
  Outbox& outbox_;
  CacheStats& stats_;
  absl::btree_map<PageKey, Time> pinned_;  // when the shard last said so
  absl::btree_map<uint32_t, Trail> trails_;
  absl::btree_map<Token, Open> open_;
  Token last_token_ = 0;
  Time next_sweep_;
};

}  // namespace keyspan::pages
