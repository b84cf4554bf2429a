#include "links/stream.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

// Early pieces may overlap, so the sender's window does not bound them.
constexpr size_t kMostEarly = 2 * OutStream::kWindow;

size_t cost(const Bytes& bytes) { return bytes.size() + 64; }

}  // namespace

void OutStream::write(const Bytes& message) {
  KS_CHECK(message.size() <= UINT32_MAX);
  const auto length = static_cast<uint32_t>(message.size());
  unsent_.Append(absl::string_view(reinterpret_cast<const char*>(&length), sizeof(length)));
  unsent_.Append(message);
}

std::optional<Piece> OutStream::take(size_t most) {
  if (unsent_.empty() || in_flight_.size() >= kWindow) return std::nullopt;
  Piece piece{acknowledged_ + in_flight_.size()};
  if (KS_BAD_LUCK("links: a message is cut in two")) most = std::min(most, unsent_.size() / 2 + 1);
  if (unsent_.size() <= most) {
    piece.bytes.swap(unsent_);
  } else {
    piece.bytes = unsent_.Subcord(0, most);
    unsent_.RemovePrefix(most);
  }
  in_flight_.Append(piece.bytes);
  return piece;
}

Piece OutStream::again(Span span) const {
  KS_CHECK(span.begin >= acknowledged_ && span.end <= acknowledged_ + in_flight_.size());
  return {span.begin, in_flight_.Subcord(span.begin - acknowledged_, span.end - span.begin)};
}

bool OutStream::acknowledge(Offset received) {
  if (received <= acknowledged_ || received - acknowledged_ > in_flight_.size() + unsent_.size())
    return false;
  const size_t count = received - std::exchange(acknowledged_, received);
  if (count < in_flight_.size()) {
    in_flight_.RemovePrefix(count);
  } else {
    // After a rewind, the peer may turn out to have bytes that count as unsent.
    if (count > in_flight_.size()) unsent_.RemovePrefix(count - in_flight_.size());
    in_flight_.Clear();
  }
  return true;
}

void OutStream::rewind() { unsent_.Prepend(std::exchange(in_flight_, {})); }

void InStream::keep(Piece piece) {
  if (early_cost_ + cost(piece.bytes) > kMostEarly) return;
  const auto [place, added] = early_.try_emplace(piece.offset);
  if (!added && place->second.size() >= piece.bytes.size()) return;
  early_cost_ += cost(piece.bytes) - (added ? 0 : cost(place->second));
  place->second = std::move(piece.bytes);
}

void InStream::append(Piece piece) {
  if (received_ - piece.offset >= piece.bytes.size()) return;
  if (piece.offset < received_) piece.bytes.RemovePrefix(received_ - piece.offset);
  received_ += piece.bytes.size();
  partial_.Append(std::move(piece.bytes));
}

void InStream::accept(Piece piece, absl::FunctionRef<void(Bytes)> on_message) {
  if (piece.offset > received_) return keep(std::move(piece));
  append(std::move(piece));
  while (!early_.empty() && early_.begin()->first <= received_) {
    auto next = early_.extract(early_.begin());
    early_cost_ -= cost(next.mapped());
    append({next.key(), std::move(next.mapped())});
  }

  Decoder in(partial_);
  while (in.left() >= length_.value_or(sizeof(uint32_t))) {
    if (length_) {
      on_message(in.read_bytes(*std::exchange(length_, std::nullopt)));
    } else {
      in(length_.emplace());
    }
  }
  if (in.left() == 0) {
    partial_.Clear();
  } else {
    partial_.RemovePrefix(partial_.size() - in.left());
  }
}

}  // namespace keyspan::links
