#pragma once

// The two ends of one shard's copy. Each runs the codec on a fiber that pauses after every piece, so state of
// any size and shape passes with bounded memory, and in steps of bounded length.

#include <absl/container/btree_map.h>

#include "base/fiber.h"
#include "model/cluster_map.h"
#include "replication/replica.h"

namespace keyspan::replication {

// Walks the replica once to learn its size, then again to send it, unless it fits one window. The replica
// must not change meanwhile.
class OutgoingCopy {
 public:
  static constexpr size_t kPiece = size_t{256} << 10;
  static constexpr size_t kWindow = size_t{2} << 20;  // sent, and not yet confirmed by every target

  OutgoingCopy(const Replica& replica, Epoch epoch, const Chain& targets, Post& post);

  bool can_advance() const;

  // Measures or sends one piece, and returns its size.
  size_t advance();

  // The most that it can have in flight to one target.
  size_t burden() const { return fiber_.ended() ? std::min<uint64_t>(header_.size, kWindow) : kWindow; }

  // True if that target now has it all.
  bool confirm(NodeId target, const Copied& copied);

 private:
  void run();
  void send(const Bytes& piece);

  const Replica& replica_;
  Post& post_;
  Copy header_;  // of the next piece
  size_t window_ = kWindow;
  uint64_t walked_ = 0;
  absl::btree_map<NodeId, uint64_t> confirmed_;
  Fiber fiber_{[this] { run(); }};
};

// Builds a replica as the pieces come, and keeps none of them.
class IncomingCopy {
 public:
  IncomingCopy(std::unique_ptr<Replica> blank, uint64_t size);

  uint64_t received() const { return received_; }
  void accept(Bytes piece);
  bool complete() const { return fiber_.ended(); }

  // Requires complete().
  std::unique_ptr<Replica> release() { return std::move(replica_); }

 private:
  void run();

  std::unique_ptr<Replica> replica_;
  const uint64_t size_;
  uint64_t received_ = 0;
  Bytes piece_;
  Fiber fiber_{[this] { run(); }};
};

}  // namespace keyspan::replication
