#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace keyspan::links {

// Counts the bytes of a stream from its start.
using Offset = uint64_t;

struct Piece {
  Offset offset = 0;
  Bytes bytes;
};

// The sending end of a stream of messages. Keeps every byte until the peer has acknowledged it.
class OutStream {
 public:
  static constexpr size_t kMaxPiece = size_t{256} << 10;
  static constexpr size_t kWindow = size_t{8} << 20;

  void write(const Bytes& message);

  // The next bytes to send, while the window allows.
  std::optional<Piece> take();

  // True if that was news.
  bool acknowledge(Offset received);

  // Makes take() start again from the first byte not acknowledged.
  void rewind();

  bool all_acknowledged() const { return in_flight_.empty() && unsent_.empty(); }

 private:
  Offset acknowledged_ = 0;
  Bytes in_flight_;
  Bytes unsent_;
};

// The receiving end. Ignores repeats, and whatever follows a gap: the sender will rewind.
class InStream {
 public:
  void accept(Piece piece, absl::FunctionRef<void(Bytes)> on_message);
  Offset received() const { return received_; }

 private:
  Offset received_ = 0;
  std::optional<uint32_t> length_;  // of the message that `partial_` starts, once its prefix is read
  Bytes partial_;
};

}  // namespace keyspan::links
