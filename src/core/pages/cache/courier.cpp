#include "pages/cache/courier.h"

#include "base/probe.h"

namespace keyspan::pages {

void Courier::on_summons(const Evict& evict) {
  if (std::ranges::find(awaited_, evict.lodging) != awaited_.end()) return;
  awaited_.push_back(evict.lodging);
  outbox_.send(evict.lodging.host, evict);
}

void Courier::on_evicted(const Homecoming& homecoming) {
  const Lodging& lodging = homecoming.lodging;
  std::erase(awaited_, lodging);
  outbox_.send(shard_of(settings_, ExtentId::of(lodging.segment, lodging.page)), homecoming);
}

void Courier::on_shard_lost(ShardId shard) {
  for (const Lodging& lodging : std::vector(awaited_)) {
    if (lodging.host != shard) continue;
    KS_PROBE("pages: a page is lost with its host");
    on_evicted({.lodging = lodging, .lost = true});
  }
}

}  // namespace keyspan::pages
