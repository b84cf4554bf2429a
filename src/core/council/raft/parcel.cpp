#include "council/raft/parcel.h"

#include <algorithm>

#include "base/codec.h"
#include "model/network.h"

namespace keyspan::council {
namespace {

constexpr size_t kPiece = 400;  // even on a detour, it fits IPv4's least MTU of 576
constexpr uint32_t kPiecesPerBeat = 64;

}  // namespace

OutParcel::OutParcel(uint64_t id, const Append& append) : id_(id), bytes_(encode(append)) {}

std::vector<AppendPiece> OutParcel::next_pieces() {
  const auto count = static_cast<uint32_t>((bytes_.size() + kPiece - 1) / kPiece);
  std::vector<AppendPiece> pieces;
  for (; pieces.size() < std::min(count, kPiecesPerBeat); next_ = (next_ + 1) % count)
    pieces.push_back({id_, next_, count, bytes_.Subcord(next_ * kPiece, kPiece)});
  return pieces;
}

std::optional<Append> InParcel::add(AppendPiece piece) {
  if (piece.number >= piece.count || piece.number > kMaxFrame / kPiece) return std::nullopt;
  if (std::exchange(id_, piece.parcel) != piece.parcel) pieces_.clear();
  pieces_[piece.number] = std::move(piece.bytes);
  if (pieces_.size() < piece.count) return std::nullopt;
  Bytes whole;
  for (const auto& [number, bytes] : std::exchange(pieces_, {})) whole.Append(bytes);
  return decode<Append>(whole);
}

}  // namespace keyspan::council
