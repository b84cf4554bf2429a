#pragma once

// Where shards live. Each function edits the shards of a map whose members are already up to date.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "model/cluster_map.h"

namespace keyspan::council {

// A node's wish to head a shard that it calls much.
struct HeadWish {
  ShardId shard = 0;
  Epoch epoch = 0;
  NodeId node = kNoNode;
  ShardId spare = 0;  // which it heads and can do without; `shard` if there is none
};

// A node that has no memory for the copy that a move would bring it.
struct Refusal {
  ShardId shard = 0;
  Epoch epoch = 0;
  NodeId node = kNoNode;
};
using FullNodes = absl::btree_set<NodeId>;

// A node of a `returning` domain is given no more shards than the nodes of the other domains hold without it.
// So its return never leaves the cluster less room, but some shards keep all their copies in one domain.
using Domains = absl::btree_set<std::string>;

// Makes the move of this epoch the active chain, if it is still the shard's move.
void activate(ClusterMap& map, ShardId shard, Epoch epoch);

// Whether the shard's members have all left the map, and it is not yet marked as lost.
bool is_abandoned(const ClusterMap& map, const Placement& placement);

// Marks the abandoned shards. Returns how many.
size_t mark_lost(ClusterMap& map);

// Starts every shard empty, with no record of a loss. False if nodes are too few.
bool start_afresh(ClusterMap& map);

// Starts a shard empty: one that never had a chain, or a lost one. Does nothing if nodes are too few.
void give_birth(ClusterMap& map, const std::vector<ShardId>& shards);

// Publishes a move for each shard that depends on a suspected or departed node, and can do without it.
// Also for one that has fewer copies than it now could.
void repair(ClusterMap& map, const Domains& returning = {});

// The chain from which a repair has moved a shard.
struct FormerChain {
  Chain chain;
  int tries_left = 3;  // a node may refuse its own shards until it is rid of others'
};
using FormerChains = absl::btree_map<ShardId, FormerChain>;

// Adds the shards that repair() would move now.
void note_former_chains(const ClusterMap& map, FormerChains& former);

// Moves shards back once their former chain is sound again, and forgets those for which it never will be.
// Evening out the seats alone would leave the bytes uneven, since a repair moves only what fits.
// Returns whether it published a move. Tries are renewed only after a call that publishes none, so one comes.
bool undo_repairs(ClusterMap& map, FormerChains& former);

// Replaces each refused move, if a node that is not full, or that has a copy already, can take the seat.
void redirect(ClusterMap& map, const std::vector<Refusal>& refusals, const FullNodes& full,
              const Domains& returning = {});

// Publishes the moves that empty draining or relieved nodes, and part copies that share a domain. Shards that
// are moving or waiting are left alone.
void evict_misfits(ClusterMap& map, const FullNodes& full, const Domains& returning = {});

// Likewise, and those that even out the load.
void rebalance(ClusterMap& map, const FullNodes& full = {}, const Domains& returning = {});

// Exchanges the chains of the shard and the spare, which leaves the layout as even as it was. A node that
// heads very few shards need give none. No set of nodes shares a chain afterwards that did not before.
void move_head(ClusterMap& map, const HeadWish& wish, const FullNodes& full = {});

}  // namespace keyspan::council
