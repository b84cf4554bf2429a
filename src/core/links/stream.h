#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/fields.h"

namespace keyspan::links {

// Counts the bytes of a stream from its start.
using Offset = uint64_t;

struct Span {
  Offset begin = 0;
  Offset end = 0;

  KS_FIELDS(begin, end)
};

struct Piece {
  Offset offset = 0;
  Bytes bytes;
};

// The sending end of a stream of messages. Keeps every byte until the peer has acknowledged it.
class OutStream {
 public:
  static constexpr size_t kMaxPiece = size_t{256} << 10;
  static constexpr size_t kRetriedPiece = size_t{16} << 10;
  static constexpr size_t kWindow = size_t{8} << 20;

  void write(const Bytes& message);

  // The next bytes to send, while the window allows.
  std::optional<Piece> take(size_t most = kMaxPiece);

  // Bytes that were taken and are not acknowledged.
  Piece again(Span span) const;

  // True if that was news.
  bool acknowledge(Offset received);

  // Makes take() start again from the first byte not acknowledged.
  void rewind();

  bool all_acknowledged() const { return unacknowledged() == 0; }
  Offset acknowledged() const { return acknowledged_; }
  size_t unsent() const { return unsent_.size(); }
  size_t unacknowledged() const { return taken_ - acknowledged_ + unsent_.size(); }

 private:
  void drop_acknowledged();

  Offset acknowledged_ = 0;
  Offset taken_ = 0;
  // As they were taken, since joining and cutting cords costs more than a small message's other work. Those
  // before `oldest_` are acknowledged, and empty.
  std::vector<Piece> in_flight_;
  size_t oldest_ = 0;
  Bytes unsent_;
};

// The receiving end. Ignores repeats, and keeps what follows a gap until that is filled.
class InStream {
 public:
  void accept(Piece piece, absl::FunctionRef<void(Bytes)> on_message);
  Offset received() const { return received_; }

  // Whether the piece would let the stream go on.
  bool lacks(const Piece& piece) const {
    return piece.offset <= received_ && received_ < piece.offset + piece.bytes.size();
  }

  // The first gap. It begins at received(), and is empty if nothing has come from beyond that.
  Span missing() const { return {received_, early_.empty() ? received_ : early_.begin()->first}; }

 private:
  void keep(Piece piece);
  void append(Piece piece);

  Offset received_ = 0;
  absl::btree_map<Offset, Bytes> early_;
  size_t early_cost_ = 0;
  std::optional<uint32_t> length_;  // of the message that `partial_` starts, once its prefix is read
  Bytes partial_;
};

}  // namespace keyspan::links
