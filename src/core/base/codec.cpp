#include "base/codec.h"

#include <algorithm>

namespace keyspan {

void Encoder::write(const Bytes& bytes) {
  if (bytes.size() >= kShareThreshold) {
    spill();
    out_.Append(bytes);
  } else if (auto flat = bytes.TryFlat()) {
    write(flat->data(), flat->size());
  } else {
    for (absl::string_view chunk : bytes.Chunks()) write(chunk.data(), chunk.size());
  }
}

Bytes Encoder::finish() {
  if (out_.empty()) return copy_bytes(buffer_, used_);
  spill();
  return std::move(out_);
}

void Encoder::write_through(const void* data, size_t size) {
  spill();
  out_.Append(absl::string_view(static_cast<const char*>(data), size));
}

void Encoder::spill() {
  out_.Append(copy_bytes(buffer_, used_));
  used_ = 0;
}

Decoder::Decoder(const Bytes& input, Format format)
    : InputArchive(this), format_(format), input_(input), chunks_(input.chunk_begin()) {
  if (input.empty()) return;
  chunk_ = *chunks_;
  after_chunk_ = input.size() - chunk_.size();
}

void Decoder::require(size_t size) const {
  if (size > left()) throw cereal::Exception("truncated input");
}

Bytes Decoder::read_bytes(size_t size) {
  require(size);
  if (size < kShareThreshold) {
    char small[kShareThreshold];
    read(small, size);
    return copy_bytes(small, size);
  }
  Bytes shared = input_.Subcord(input_.size() - left(), size);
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
  chunk_ = *++chunks_;
  after_chunk_ -= chunk_.size();
}

}  // namespace keyspan
