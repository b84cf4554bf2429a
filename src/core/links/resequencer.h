#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/probe.h"
#include "model/ids.h"

namespace keyspan::links {

// Keeps each shard's messages between two nodes in order when they take different lanes. So a small message
// overtakes the bulk of every shard but its own. See journal/decisions/misses-and-bulk.md.
template <class Message>
class Resequencer {
 public:
  using Number = uint64_t;  // from 1

  Number number_next(NodeId to, ShardId shard) { return ++counts_[{to, shard}].sent; }

  // Delivers the message if it is the next, and then those that have waited for it.
  void accept(NodeId from, ShardId shard, Number number, Message message,
              absl::FunctionRef<void(Message)> deliver) {
    if (number != counts_[{from, shard}].received + 1) {
      KS_PROBE("links: a message overtook another of its shard");
      early_.try_emplace({from, shard, number}, std::move(message));
      return;
    }
    while (true) {
      counts_[{from, shard}].received = number++;
      deliver(std::move(message));
      auto next = early_.extract({from, shard, number});
      if (!next) return;
      message = std::move(next.mapped());
    }
  }

  // The node has left the map.
  void forget(NodeId node) {
    absl::erase_if(counts_, [&](const auto& entry) { return entry.first.first == node; });
    absl::erase_if(early_, [&](const auto& entry) { return std::get<0>(entry.first) == node; });
  }

 private:
  struct Counts {
    Number sent = 0;
    Number received = 0;
  };

  absl::flat_hash_map<std::pair<NodeId, ShardId>, Counts> counts_;
  absl::btree_map<std::tuple<NodeId, ShardId, Number>, Message> early_;
};

}  // namespace keyspan::links
