#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <vector>

#include "base/time.h"
#include "pages/protocol.h"

namespace keyspan::pages {

// Commands that went to many shards and are finished when all have answered.
class Fanouts {
 public:
  // At the deadline a fanout finishes without the shards that are still silent.
  Token start(const std::vector<ShardId>& shards, Time deadline, std::function<void(Report)> done);

  // A fanout that only its deadline finishes.
  void after(Time deadline, std::function<void()> done);

  void on_answer(ShardId shard, Token token, uint64_t more, const Report& report);
  void on_shard_lost(ShardId shard);
  void clear() { fanouts_.clear(); }

  Time next_deadline() const;

  // The continuation of a finished fanout, or null.
  std::function<void()> take_finished(Time now);

 private:
  struct Fanout {
    absl::btree_map<ShardId, uint64_t> awaited;  // answers still to come from each shard
    Time deadline;
    Report report;
    std::function<void(Report)> done;

    Time due() const { return awaited.empty() ? Time() : deadline; }
  };

  Token last_token_ = 0;
  std::map<Token, Fanout> fanouts_;
};

}  // namespace keyspan::pages
