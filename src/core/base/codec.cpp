#include "base/codec.h"

#include <algorithm>

namespace keyspan {

void Encoder::write(const Bytes& bytes) {
  if (bytes.size() >= kShareThreshold) {
    spill();
    out_.Append(bytes);
    drain();
  } else if (auto flat = bytes.TryFlat()) {
    write(flat->data(), flat->size());
  } else {
    for (absl::string_view chunk : bytes.Chunks()) write(chunk.data(), chunk.size());
  }
}

Bytes Encoder::finish() {
  if (out_.empty() && used_ <= piece_size_) return copy_bytes(buffer_, used_);
  spill();
  return std::move(out_);
}

void Encoder::write_through(const void* data, size_t size) {
  spill();
  out_.Append(absl::string_view(static_cast<const char*>(data), size));
  drain();
}

void Encoder::spill() {
  out_.Append(copy_bytes(buffer_, used_));
  used_ = 0;
  drain();
}

void Encoder::drain() {
  while (out_.size() > piece_size_ && sink_) {
    Bytes piece = out_.Subcord(0, piece_size_);
    out_.RemovePrefix(piece_size_);
    (*sink_)(std::move(piece));
  }
}

Decoder::Decoder(const Bytes& input, Format format) : format_(format), input_(input) { begin_piece(); }

Decoder::Decoder(const Bytes& piece, size_t size, Refill refill) : Decoder(piece) {
  if (piece.size() > size) throw MalformedInput("overlong input");
  after_piece_ = size - piece.size();
  refill_.emplace(refill);
}

// Most inputs are one chunk, and need no iterator.
void Decoder::begin_piece() {
  const auto flat = input_.TryFlat();
  chunk_ = flat ? *flat : *(chunks_ = input_.chunk_begin());
  after_chunk_ = input_.size() - chunk_.size();
}

void Decoder::next_piece() {
  KS_CHECK(refill_);
  (*refill_)();
  if (input_.size() > after_piece_) throw MalformedInput("overlong input");
  after_piece_ -= input_.size();
  begin_piece();
}

void Decoder::require(size_t size) const {
  if (size > left()) throw MalformedInput("truncated input");
}

Bytes Decoder::read_bytes(size_t size) {
  require(size);
  if (size < kShareThreshold && size <= chunk_.size()) {
    chunk_.remove_prefix(size);
    return copy_bytes(chunk_.data() - size, size);
  }
  if (size < kShareThreshold) {
    char small[kShareThreshold];
    read(small, size);
    return copy_bytes(small, size);
  }
  Bytes shared;
  for (;; next_piece()) {
    const size_t here = chunk_.size() + after_chunk_;
    shared.Append(input_.Subcord(input_.size() - here, size));
    if (size <= here) break;
    size -= here;
  }
  while (size > chunk_.size()) {
    size -= chunk_.size();
    next_chunk();
  }
  chunk_.remove_prefix(size);
  return shared;
}

void Decoder::read_across(char* data, size_t size) {
  require(size);
  while (size > chunk_.size()) {
    data += chunk_.copy(data, chunk_.size());
    size -= chunk_.size();
    next_chunk();
  }
  chunk_.remove_prefix(chunk_.copy(data, size));
}

void Decoder::next_chunk() {
  if (after_chunk_ == 0) return next_piece();
  chunk_ = *++chunks_;
  after_chunk_ -= chunk_.size();
}

}  // namespace keyspan
