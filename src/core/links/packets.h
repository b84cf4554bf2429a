#pragma once

// What two nodes' links say to each other.

#include <absl/container/inlined_vector.h>

#include <array>

#include "base/time.h"
#include "links/crowding.h"
#include "links/stream.h"
#include "model/network.h"

namespace keyspan::links {

inline constexpr std::array kLanes{Lane::Calls, Lane::Pages, Lane::Repair, Lane::Bulk};
inline constexpr size_t kLaneIndices = static_cast<size_t>(kLanes.back()) + 1;

inline size_t index(Lane lane) { return static_cast<size_t>(lane); }

// A piece of a stream, on its lane's connection.
struct Frame {
  static constexpr Offset kKnock = UINT64_MAX;  // a piece there is padding, and only tests the path

  NodeId from = kNoNode;
  NodeId to = kNoNode;
  NodeId relay = kNoNode;
  Offset received = 0;
  bool reconnect = false;  // asks the relay to drop its onward connection, which may be in back-off
  Piece piece;

  KS_FIELDS(from, to, relay, received, reconnect, piece.offset, piece.bytes)
};

enum class Route : uint8_t {
  Direct,  // so far: it may be on its way to an aggregator
  Aggregated,
  FannedOut,
  Returned,  // to its sender, by a node that could not fan it out
};

// A piece of a stream, in a datagram.
struct DataPacket {
  static constexpr size_t kOverhead = 57;          // at most, beside the piece's bytes
  static constexpr Lane kPadding = Lane::Council;  // no stream's: such a data packet only tests the path

  NodeId from = kNoNode;
  NodeId to = kNoNode;
  Lane lane = Lane::Calls;
  Offset received = 0;
  bool wants_receipt = false;  // at once
  bool overtakes = false;      // perhaps, so a gap before it need not be a loss
  Route route = Route::Direct;
  Advice advice;
  Piece piece;

  KS_FIELDS(from, to, lane, received, wants_receipt, overtakes, route, advice, piece.offset, piece.bytes)
};

// One datagram. Only an aggregator's has more than one data packet.
using Bundle = absl::InlinedVector<DataPacket, 1>;
inline constexpr size_t kBundleRoom = kMaxDataPacket - 1;  // after their count

// Tests a path, and acknowledges without TCP. The answer takes the same path back.
struct Ping {
  // The last three are the receipts for a knock, for a data packet of padding, and for a knock among calls.
  enum class Kind : uint8_t { Question, Answer, Receipt, Connected, Padded, Unstuck };

  NodeId from = kNoNode;
  NodeId to = kNoNode;
  NodeId relay = kNoNode;
  Kind kind = Kind::Question;
  Time asked_at;                             // on the asker's clock
  std::array<Span, kLaneIndices> missing{};  // see InStream::missing
  Advice advice;
  bool saw_loss = false;  // of a receipt: see Losses::note

  KS_FIELDS(from, to, relay, kind, asked_at, missing, advice, saw_loss)
};

}  // namespace keyspan::links
