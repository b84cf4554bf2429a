#pragma once

// What the parts of replication say to each other. A shard's messages between two nodes on one lane arrive
// once and in order while both live, so nothing here has a retry timer: a resend follows only a change of
// epoch.

#include <absl/container/inlined_vector.h>

#include <optional>
#include <variant>

#include "model/machine.h"
#include "model/network.h"

namespace keyspan::replication {

// Numbers the commands of a session, or its notices, from 1.
using Sequence = uint64_t;

// Shards hear of an expulsion one by one. So that nobody sees a dead node's undo on one shard and then its
// last call arrive on another, commands and deliveries carry a horizon: the newest map version whose
// suspicions or expulsions their sender may have seen. A head takes no command until its own map has that.
struct Command {
  Sequence sequence = 0;      // 0 if this only carries the acknowledgement
  Sequence acknowledged = 0;  // the origin has every notice up to here
  Bytes body;
  MapVersion horizon = 0;
  bool deposited = false;  // with the rest of the chain

  KS_FIELDS(sequence, acknowledged, body, horizon, deposited)
};

// A command that its origin has left with the members behind the head. Each keeps it until the head's step
// for it comes by, and a new head applies those that remain. So once the head has applied it and all the
// others have it, it is as safe as if it had passed down the chain. See
// journal/decisions/claims-to-the-whole-chain.md.
struct Deposit {
  Sequence sequence = 0;
  Sequence after = 0;  // a member gives its receipt once it has made this many notices for the origin
  Bytes body;

  KS_FIELDS(sequence, after, body)
};

using Action = std::variant<Command, Standing, Deposit>;

// One step of a shard, with everything that the head chose for it.
struct Entry {
  WallTime wall;
  Moment moment;
  MapVersion map_version = 0;
  Origin keeper;
  Origin origin;
  Action action;
  Rationing rationing;

  KS_FIELDS(wall, moment, map_version, keeper, origin, action, rationing)
};

// When a command that is sent again was made: see Lineup.
struct Made {
  WallTime at;
  Duration ago{};  // by its node's steady clock, as it is sent

  KS_FIELDS(at, ago)
};

// Caller to head.
struct Submit {
  ShardId shard = 0;
  Epoch epoch = 0;
  Origin origin;
  Command command;
  std::optional<Made> made;

  KS_FIELDS(shard, epoch, origin, command, made)
};

// Caller to an object shard's head, after all that it has sent again for a new epoch: see Lineup.
struct Resent {
  ShardId shard = 0;
  Epoch epoch = 0;

  KS_FIELDS(shard, epoch)
};

// Caller to each member but the head.
struct Entrust {
  ShardId shard = 0;
  Epoch epoch = 0;
  Origin origin;
  Deposit deposit;

  KS_FIELDS(shard, epoch, origin, deposit)
};

// Each member to the caller, for a deposited command. The head gives one only with an assured answer.
struct Receipt {
  ShardId shard = 0;
  Epoch epoch = 0;
  Origin to;
  Sequence sequence = 0;
  std::optional<Bytes> answer;
  MapVersion horizon = 0;

  KS_FIELDS(shard, epoch, to, sequence, answer, horizon)
};

// Down the chain.
struct Forward {
  ShardId shard = 0;
  Epoch epoch = 0;
  Entry entry;

  KS_FIELDS(shard, epoch, entry)
};

// Tail to caller. What a tail says is committed, so it still holds in later epochs.
struct Delivery {
  ShardId shard = 0;
  Epoch epoch = 0;
  Origin to;
  Sequence applied = 0;  // commands up to here need never be sent again
  Sequence first = 0;    // of `notices`
  absl::InlinedVector<Bytes, 1> notices;
  MapVersion horizon = 0;

  KS_FIELDS(shard, epoch, to, applied, first, notices, horizon)
};

// Tail to a page shard's head, in place of a Delivery to that node. The head has made the same notices, so
// their pages need not travel.
struct Committed {
  ShardId shard = 0;
  Delivery delivery;  // without its notices
  Sequence count = 0;

  KS_FIELDS(shard, delivery, count)
};

// Head to caller: see Step::notify_early.
struct Preview {
  ShardId shard = 0;
  Epoch epoch = 0;
  Origin to;
  Sequence number = 0;  // of the notice, if that waits
  Bytes notice;

  KS_FIELDS(shard, epoch, to, number, notice)
};

// The source of a move to each other member of the promised chain: the next piece of the shard's state.
struct Copy {
  ShardId shard = 0;
  Epoch epoch = 0;
  Epoch birth = 0;
  MapVersion lost_at = 0;
  uint64_t size = 0;  // of all the pieces, so that a member knows it before it takes the first
  uint64_t offset = 0;
  Bytes piece;

  KS_FIELDS(shard, epoch, birth, lost_at, size, offset, piece)
};

// The answer to each piece.
struct Copied {
  ShardId shard = 0;
  Epoch epoch = 0;
  uint64_t received = 0;

  KS_FIELDS(shard, epoch, received)
};

// Caller to the source of a move: someone waits for this shard, so copy it before the others.
struct Hurry {
  ShardId shard = 0;
  Epoch epoch = 0;

  KS_FIELDS(shard, epoch)
};

// The source of a move to each new member, before it seals the shard. Answered once there is room.
struct RoomWanted {
  ShardId shard = 0;
  Epoch epoch = 0;
  int64_t bytes = 0;

  KS_FIELDS(shard, epoch, bytes)
};

struct RoomGranted {
  ShardId shard = 0;
  Epoch epoch = 0;

  KS_FIELDS(shard, epoch)
};

// A member of chains to their heads, whenever this changes.
struct Pressure {
  Rationing rationing;
  static constexpr ShardId shard = 0;  // it concerns them all

  KS_FIELDS(rationing)
};

// A head to a node that might head its shard better: see Steering.
struct Invitation {
  ShardId shard = 0;
  Epoch epoch = 0;
  int64_t score = 0;
  std::optional<Duration> lap;  // the chain's, if the node is only one of a crowd

  KS_FIELDS(shard, epoch, score, lap)
};

using Message = std::variant<Submit, Forward, Delivery, Copy, Copied, Hurry, Preview, RoomWanted, RoomGranted,
                             Pressure, Invitation, Entrust, Receipt, Committed, Resent>;

inline ShardId shard_of(const Message& message) {
  return std::visit([](const auto& body) { return body.shard; }, message);
}

// Takes messages to nodes, this one included. Never calls back before it returns.
class Post {
 public:
  virtual ~Post() = default;
  virtual void send(NodeId to, Lane lane, Message message) = 0;
};

inline Lane lane_of(ShardId shard, const Settings& settings) {
  return settings.holds_pages(shard) ? Lane::Pages : Lane::Calls;
}

}  // namespace keyspan::replication
