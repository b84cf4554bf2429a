#include "replication/transfer.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::replication {
namespace {

// Gives `take` every piece but the last, which it returns.
Bytes encode_in_pieces(const Replica& replica, size_t piece_size, Encoder::Sink take) {
  Encoder out(piece_size, take);
  replica.encode_state(out);
  return out.finish();
}

}  // namespace

OutgoingCopy::OutgoingCopy(const Replica& replica, Epoch epoch, const Chain& targets, Post& post)
    : replica_(replica), post_(post), header_(replica.copy_header(epoch)) {
  for (NodeId target : targets) confirmed_[target] = 0;
}

bool OutgoingCopy::can_advance() const {
  return !fiber_.ended() && std::ranges::all_of(confirmed_, [&](const auto& target) {
    return header_.offset - target.second < window_;
  });
}

size_t OutgoingCopy::advance() {
  fiber_.resume();
  return std::exchange(walked_, 0);
}

void OutgoingCopy::run() {
  Bytes whole;
  const auto measure = [&](Bytes piece) {
    walked_ += piece.size();
    header_.size += piece.size();
    header_.size <= kWindow ? whole.Append(std::move(piece)) : whole.Clear();
  };
  measure(encode_in_pieces(replica_, kPiece, [&](Bytes piece) {
    measure(std::move(piece));
    fiber_.pause();
  }));

  size_t piece_size = kPiece;
  if (KS_BAD_LUCK("replication: a small copy goes in pieces")) {
    window_ = piece_size = header_.size / 4 + 1;
  } else if (header_.size <= kWindow) {
    return send(whole);
  }
  send(encode_in_pieces(replica_, piece_size, [&](const Bytes& piece) {
    walked_ += piece.size();
    send(piece);
    fiber_.pause();
  }));
  KS_CHECK(header_.offset == header_.size);
}

void OutgoingCopy::send(const Bytes& piece) {
  Copy copy = header_;
  copy.piece = piece;
  for (const auto& [target, confirmed] : confirmed_) post_.send(target, Lane::Repair, copy);
  header_.offset += piece.size();
}

bool OutgoingCopy::confirm(NodeId target, const Copied& copied) {
  const auto found = confirmed_.find(target);
  if (copied.epoch != header_.epoch || found == confirmed_.end() || copied.received > header_.offset)
    return false;
  found->second = copied.received;
  return fiber_.ended() && copied.received == header_.size;
}

IncomingCopy::IncomingCopy(std::unique_ptr<Replica> blank, uint64_t size)
    : replica_(std::move(blank)), size_(size) {}

void IncomingCopy::accept(Bytes piece) {
  received_ += piece.size();
  piece_ = std::move(piece);
  fiber_.resume();
}

void IncomingCopy::run() {
  const auto await_piece = [&] { fiber_.pause(); };
  Decoder in(piece_, size_, await_piece);
  replica_->decode_state(in);
  KS_CHECK(in.left() == 0);
}

}  // namespace keyspan::replication
