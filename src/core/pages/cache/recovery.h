#pragma once

#include "pages/cache/fanouts.h"
#include "pages/writeback/outbox.h"

namespace keyspan::pages {

// Replaces a segment's lost pages, on an operator's word.
//
// A saved copy undoes the stores that its dead writer made under its last right. That is *exact*, or what a
// kill could have left, if the writer asked for each such right only after its last effect that has survived.
// Every store up to that effect is then kept, or is in a page that stays lost, and no later one is. An effect
// is a store that a shard has, or a call that did not wait for earlier stores to be saved (Outbox::overtake).
// Any other release only follows stores that are saved, or that nobody could know of. Key spaces are judged
// apart, as they are released apart.
class Recovery {
 public:
  using Done = std::function<void(Report)>;

  Recovery(const Settings& settings, const Clock& clock, Fanouts& fanouts, Outbox& outbox)
      : settings_(settings), clock_(clock), fanouts_(fanouts), outbox_(outbox) {}

  // See Cache::recover.
  void run(const SegmentInfo& segment, Remedy remedy, Done done);

 private:
  template <class Fanout>
  void ask(const std::vector<ShardId>& shards, Fanout command, Time deadline, Done done);
  std::vector<ShardId> shards_with(const SegmentInfo& segment) const;

  void replace(const Recover& recover, Done done);
  void replace_destroyed(Recover recover, Time began, Report first, Done done);
  void replace_if_exact(const Recover& recover, const Report& losses, const Done& done);
  void judge(const SegmentInfo& segment, Report losses, std::function<void(Doubt)> done);
  Doubt weigh(const Report& evidence) const;

  const Settings& settings_;
  const Clock& clock_;
  Fanouts& fanouts_;
  Outbox& outbox_;
};

}  // namespace keyspan::pages
