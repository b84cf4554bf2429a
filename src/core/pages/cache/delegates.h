#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "pages/cache/delegate.h"
#include "pages/cache/outbox.h"

namespace keyspan::pages {

// A node's delegations. They take from the outbox every command that concerns their pages.
class Delegates final : public Outbox::Diversion {
 public:
  Delegates(const Settings& settings, const CacheOptions& options, const Clock& clock, Outbox& outbox,
            CacheStats& stats)
      : settings_(settings), options_(options), clock_(clock), outbox_(outbox), stats_(stats) {}

  void begin(const Origin& self, Domain domain);

  // Ends the incarnation, and returns what it has to hand back.
  std::vector<Departure> end();

  // A delegation that is not `wanted` ends at once.
  void on_delegation(ShardId shard, const Delegation& delegation, bool wanted);
  void on_revocation(const Revocation& revocation);
  void on_transfer(const Origin& from, ShardId shard, Transfer transfer);
  void on_shard_lost(ShardId shard);
  void detach(SegmentId segment);

  bool divert(Command& command, Outbox::Ticket ticket) override;

  Time next_deadline() const;

  // Returns the notices that are due to the cache. It must act on them before any other.
  std::vector<Notice> tick();

 private:
  using Key = std::pair<ExtentId, DelegationId>;

  struct Entry {
    Delegate delegate;
    bool used = true;  // since the last sweep
  };

  struct Early {
    Origin from;
    Transfer transfer;
  };

  struct Session {
    DelegationId last;
    std::vector<Early> early;  // these overtook their Delegation
  };

  template <class Take>
  void offer(const ExtentId& extent, const PageSet& pages, Take take);
  uint64_t most_pages() const;
  void end(const Key& key, Entry& entry);
  void sweep();
  void erase(const Key& key);

  const Settings& settings_;
  const CacheOptions& options_;
  const Clock& clock_;
  Outbox& outbox_;
  CacheStats& stats_;
  Origin self_;
  Domain domain_ = kNoDomain;
  std::map<Key, Entry> entries_;
  std::map<ShardId, Session> sessions_;
  absl::btree_set<Key> stirred_;
  Time next_sweep_;
};

}  // namespace keyspan::pages
