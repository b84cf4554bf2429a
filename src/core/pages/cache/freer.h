#pragma once

#include <deque>
#include <map>
#include <memory>

#include "pages/cache/fanouts.h"
#include "pages/writeback/outbox.h"

namespace keyspan::pages {

// Frees destroyed segments' pages at their shards. Thousands may go together, each with thousands of shards.
// So they are taken in rounds, in which a shard gets one command, and few commands are under way at a time.
class Freer {
 public:
  Freer(const Settings& settings, const Clock& clock, Fanouts& fanouts, Outbox& outbox)
      : settings_(settings), clock_(clock), fanouts_(fanouts), outbox_(outbox) {}

  void add(const SegmentInfo& segment, std::function<void()> done);
  void clear();

  Time next_deadline() const;
  void tick();

 private:
  struct Job {
    SegmentInfo segment;
    std::function<void()> done;
    size_t unanswered = 0;  // shards
  };

  using Jobs = std::vector<std::shared_ptr<Job>>;

  void begin_round();
  void ask(ShardId shard, Jobs jobs);

  const Settings& settings_;
  const Clock& clock_;
  Fanouts& fanouts_;
  Outbox& outbox_;
  std::deque<Job> waiting_;
  std::map<ShardId, Jobs> unasked_;  // of this round
  std::map<Token, Time> awaited_;    // and until when each holds up others
};

}  // namespace keyspan::pages
