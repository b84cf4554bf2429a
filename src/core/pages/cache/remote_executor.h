#pragma once

#include <absl/container/btree_map.h>

#include "pages/cache/fetcher.h"
#include "pages/cache/outbox.h"
#include "pages/policy/holds.h"
#include "pages/policy/pace.h"

namespace keyspan::pages {

// The part of a cache that sends threads to pinned pages. What it knows of pins is only a hint: a shard
// declines a remote execution to a page that is no longer pinned, and answers a request for one that has
// become so.
class RemoteExecutor {
 public:
  RemoteExecutor(const Settings& settings, const CacheOptions& options, const Clock& clock, Memory& memory,
                 Holdings& holdings, Holds& holds, Outbox& outbox, Fetcher& fetcher, CacheStats& stats);

  // Whether a remote execution or a turn begins. If not, `fault` says whether a remote execution may once the
  // shard has been asked.
  bool divert(Fault& fault);

  // The shard will not send these pages. The faults that may execute remotely do so.
  void on_pinned(Holding& holding, const PageSet& pages);

  // Starts the turns that were waiting for these pages.
  void on_grant(Holding& holding, const Grant& grant);

  void send(const Fault& fault, Journey journey, Duration worked);
  void on_result(const RemoteExecResult& result);
  void on_redirect(const Redirect& redirect);
  void on_shard_lost(ShardId shard);
  void on_release(uint32_t thread);
  void clear();

  // Notes what the turns that are over have changed. Comes before their pages are given back.
  void tick();
  Time next_deadline() const { return running_.empty() ? kNever : running_.begin()->first; }

 private:
  using PageKey = std::pair<SegmentId, PageIndex>;

  struct Open {
    Fault fault;
    ShardId shard = 0;
    RemoteExec exec;
  };

  struct Running {
    Fault fault;
    std::vector<std::pair<PageIndex, uint64_t>> hashes;  // of the pages that it may write, as it began
  };

  struct Hint {
    Time at;                         // when a shard last confirmed it
    std::optional<Lodging> lodging;  // unless the page is at its home
    bool wanted_home = false;  // its host will take no remote executions, so the next fault must ask for it
  };

  ShardId home_of(const Fault& fault) const;
  std::optional<ShardId> host_for(const Fault& fault, ShardId home) const;
  void dispatch(const Open& open);
  Pace& pace_of(const Fault& fault);
  void ask_for_turn(Fault fault, const Pace::Turn& turn);
  void begin_turn(Holding& holding, const Fault& fault, const Pace::Turn& turn);
  void sweep(Time now);

  const Settings& settings_;
  const CacheOptions& options_;
  const Clock& clock_;
  Memory& memory_;
  Holdings& holdings_;
  Holds& holds_;
  Outbox& outbox_;
  Fetcher& fetcher_;
  CacheStats& stats_;
  absl::btree_map<PageKey, Hint> pinned_;
  absl::btree_map<uint32_t, Pace> paces_;         // by thread
  absl::btree_map<uint32_t, Pace::Turn> wanted_;  // by the thread that waits for it
  absl::btree_map<Token, Open> open_;
  absl::btree_multimap<Time, Running> running_;  // turns, by their ends
  Token last_token_ = 0;
  Time next_sweep_;
};

}  // namespace keyspan::pages
