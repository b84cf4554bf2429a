#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "council/placement/placement.h"

namespace keyspan::council {

// An order of which every stretch is spread evenly over the shards: by multiples of the golden ratio. A
// segment lies on neighbouring shards, so a node that took a run of them would hold most of it.
inline uint32_t scattered(ShardId shard) { return shard * 0x9e3779b9U; }

// A scratch model of the chains that shards have or are moving to, with the arithmetic for choosing nodes.
// A seat is one position in one shard's chain. Load is counted for each role: a kind of shard and a position.
class ShardLayout {
 public:
  // Seats of unreachable nodes start out empty. Chains have length_for(map) seats.
  explicit ShardLayout(const ClusterMap& map, const FullNodes& full = {}, const Domains& returning = {});

  // As many copies as the settings ask for, or two while there are only two nodes for them.
  static size_t length_for(const ClusterMap& map);

  bool can_fill_a_chain() const { return nodes_.size() >= copies_; }

  // Fills the shard's empty seats. Requires can_fill_a_chain().
  void fill(ShardId shard);

  // Gives the seat that `node` has in the shard to a node that may have room. False if there is none.
  bool replace(ShardId shard, NodeId node);

  // Replaces the holders of these shards that are draining or share a domain, where another would not.
  void evict_misfits(const std::vector<ShardId>& shards);

  // Reseats as little of these shards as it takes to reach an even, well-separated layout.
  void improve(const std::vector<ShardId>& shards);

  Chain chain(ShardId shard) const;

 private:
  static constexpr int kEmpty = -1;
  static constexpr size_t kStretch = 32;  // neighbouring shards

  // Of the seats in one role.
  struct Share {
    int floor = 0;
    int ceiling = 0;
  };

  struct Node {
    NodeId id = kNoNode;
    int domain = 0;
    bool draining = false;  // or relieved
    bool full = false;
    int seats = 0;
    int partners = 0;
    int outsiders = 0;                 // if its domain is returning: the nodes that stay in the others
    absl::InlinedVector<int, 6> load;  // by role
    std::array<Share, 2> share;        // of object shards, and of page shards
    std::vector<uint8_t> nearby;       // seats, by stretch
  };

  struct Seat {
    ShardId shard = 0;
    size_t position = 0;
  };

  // What seating a node does to the set of distinct chains, best first.
  enum class Pairing : uint8_t { Wanted, Existing, Surplus };

  // What is wrong with a node for a seat, worst first.
  struct Cost {
    bool draining = false;
    bool capped = false;
    bool shares_domain = false;
    bool lacks_copy = false;
    int fullness = 0;  // how many of its fair share, rounded down and rounded up, it has reached
    Pairing pairing = Pairing::Wanted;
    int nearby = 0;  // its seats in the same stretch of shards
    int shared = 0;  // chains that it already has with the others
    int load = 0;
    int seats = 0;

    auto operator<=>(const Cost&) const = default;
  };

  int holder(Seat seat) const { return holders_[seat.shard * copies_ + seat.position]; }
  size_t role(Seat seat) const;
  std::vector<int> domain_sizes() const;  // in nodes that stay
  void share_out();
  Share fair_share(Seat seat) const {
    return nodes_[holder(seat)].share[map_.settings.holds_pages(seat.shard)];
  }
  void count_outsiders(const Domains& returning);
  bool is_at_its_cap(Seat seat, const Node& node) const;
  int position_of(ShardId shard, int node) const;
  int popularity(ShardId shard) const;
  void assign(Seat seat, int node);
  void count(Seat seat, int step);
  auto least_cost(Seat seat) const;
  Cost cost(Seat seat, int node) const;
  template <class Filter>
  int cheapest(Seat seat, Filter filter) const;

  std::vector<Seat> seats_of(const std::vector<ShardId>& shards) const;
  void evict_misfit(Seat seat);
  void turn(Seat seat);
  void spread(std::vector<Seat> seats);
  void shed(Seat seat, bool allow_new_copyset, int least_gap = -int{kStretch});

  const ClusterMap& map_;
  size_t copies_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<NodeId, int> index_;
  int staying_ = 0;
  std::vector<int> holders_;
  std::vector<uint16_t> shared_;  // for each pair of nodes, the chains that hold both
};

}  // namespace keyspan::council
