#include "links/stream.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::links {
namespace {

// Early pieces may overlap, so the sender's window does not bound them.
constexpr size_t kMostEarly = 2 * OutStream::kWindow;

constexpr size_t kIdlePieces = 16;

Offset end_of(const Piece& piece) { return piece.offset + piece.bytes.size(); }

size_t cost(const Bytes& bytes) { return bytes.size() + 64; }

}  // namespace

void OutStream::write(const Bytes& message) {
  KS_CHECK(message.size() <= UINT32_MAX);
  const auto length = static_cast<uint32_t>(message.size());
  // Joined before they reach the cord, a small message and its length make one chunk, and no tree.
  std::array<char, sizeof(length) + kShareThreshold> joined;
  const bool is_small = length < kShareThreshold;
  std::memcpy(joined.data(), &length, sizeof(length));
  if (is_small) copy_out(message, joined.data() + sizeof(length));
  unsent_.Append(absl::string_view(joined.data(), sizeof(length) + (is_small ? length : 0)));
  if (!is_small) unsent_.Append(message);
}

std::optional<Piece> OutStream::take(size_t most) {
  if (unsent_.empty() || taken_ - acknowledged_ >= kWindow) return std::nullopt;
  Piece piece{taken_};
  if (KS_BAD_LUCK("links: a message is cut in two")) most = std::min(most, unsent_.size() / 2 + 1);
  if (unsent_.size() <= most) {
    piece.bytes.swap(unsent_);
  } else {
    piece.bytes = unsent_.Subcord(0, most);
    unsent_.RemovePrefix(most);
  }
  taken_ += piece.bytes.size();
  in_flight_.push_back(piece);
  return piece;
}

Piece OutStream::again(Span span) const {
  KS_CHECK(span.begin >= acknowledged_ && span.end <= taken_);
  Piece whole{span.begin};
  auto piece = std::partition_point(in_flight_.begin() + oldest_, in_flight_.end(),
                                    [&](const Piece& each) { return end_of(each) <= span.begin; });
  for (; end_of(whole) < span.end; ++piece)
    whole.bytes.Append(piece->bytes.Subcord(end_of(whole) - piece->offset, span.end - end_of(whole)));
  return whole;
}

bool OutStream::acknowledge(Offset received) {
  if (received <= acknowledged_ || received - acknowledged_ > unacknowledged()) return false;
  acknowledged_ = received;
  // After a rewind, the peer may turn out to have bytes that count as unsent.
  if (received > taken_) unsent_.RemovePrefix(received - std::exchange(taken_, received));
  drop_acknowledged();
  return true;
}

void OutStream::drop_acknowledged() {
  while (oldest_ < in_flight_.size() && end_of(in_flight_[oldest_]) <= acknowledged_)
    in_flight_[oldest_++].bytes.Clear();
  if (2 * oldest_ < in_flight_.size()) return;
  in_flight_.erase(in_flight_.begin(), in_flight_.begin() + std::exchange(oldest_, 0));
  if (in_flight_.empty() && in_flight_.capacity() > kIdlePieces) in_flight_.shrink_to_fit();
}

void OutStream::rewind() {
  unsent_.Prepend(again({acknowledged_, taken_}).bytes);
  taken_ = acknowledged_;
  in_flight_ = std::vector<Piece>();
  oldest_ = 0;
}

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
