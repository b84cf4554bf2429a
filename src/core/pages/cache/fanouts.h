#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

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

  Token next_token() const { return last_token_ + 1; }

  void on_answer(ShardId shard, Token token, uint64_t more, const Report& report);
  void on_shard_lost(ShardId shard);
  void clear();

  Time next_deadline() const { return by_due_.empty() ? kNever : by_due_.begin()->first; }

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

  void strike(Token token, Fanout& fanout, ShardId shard);

  Token last_token_ = 0;
  std::map<Token, Fanout> fanouts_;
  absl::btree_set<std::pair<Time, Token>> by_due_;
};

}  // namespace keyspan::pages
