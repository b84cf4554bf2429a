#pragma once

#include <vector>

#include "pages/cache/outbox.h"

namespace keyspan::pages {

// The part of a cache that carries a lodged page from its host back to its home, when the home asks.
class Courier {
 public:
  Courier(const Settings& settings, Outbox& outbox) : settings_(settings), outbox_(outbox) {}

  void on_summons(const Evict& evict);
  void on_evicted(const Homecoming& homecoming);
  void on_shard_lost(ShardId shard);
  void clear() { awaited_.clear(); }

 private:
  const Settings& settings_;
  Outbox& outbox_;
  std::vector<Lodging> awaited_;
};

}  // namespace keyspan::pages
