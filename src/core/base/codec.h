#pragma once

// Encodes structs that list their KS_FIELDS. Cereal walks the types; the two archives here share large
// Bytes instead of copying them, and check every length against the input that is left. Enums are not
// range-checked. Heavy to compile: include it from .cpp files.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/deque.hpp>
#include <cereal/types/list.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <optional>
#include <type_traits>

#include "base/bytes.h"
#include "base/check.h"
#include "base/fields.h"

namespace keyspan {

// Smaller Bytes are cheaper to copy than to share.
inline constexpr size_t kShareThreshold = 512;

// How integers are written. Compact ones take seven bits a byte, so that more calls fit a packet.
enum class Format : uint8_t { Fixed, Compact };

class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  using Sink = absl::FunctionRef<void(Bytes)>;

  explicit Encoder(Format format = Format::Fixed) : OutputArchive(this), format_(format) {}

  // Gives its output to `sink` as it goes, in pieces of that size. finish() returns the last, never empty.
  Encoder(size_t piece_size, Sink sink)
      : OutputArchive(this), format_(Format::Fixed), piece_size_(piece_size), sink_(sink) {}

  Format format() const { return format_; }
  void write_compact(uint64_t value) {
    if (sizeof(buffer_) - used_ < 10) spill();
    for (; value >= 0x80; value >>= 7) buffer_[used_++] = static_cast<char>(value | 0x80);
    buffer_[used_++] = static_cast<char>(value);
  }
  void write(const void* data, size_t size) {
    if (size > sizeof(buffer_) - used_) return write_through(data, size);
    if (size != 0) std::memcpy(buffer_ + used_, data, size);
    used_ += size;
  }
  void write(const Bytes& bytes);
  Bytes finish();

 private:
  void write_through(const void* data, size_t size);
  void spill();
  void drain();

  const Format format_;
  const size_t piece_size_ = SIZE_MAX;
  const std::optional<Sink> sink_;
  Bytes out_;
  size_t used_ = 0;
  char buffer_[2048];
};

// Throws cereal::Exception on malformed input.
class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Decoder(const Bytes& input, Format format = Format::Fixed);

  // For input of `size` bytes that comes in pieces. `refill` puts the next one in `piece`.
  using Refill = absl::FunctionRef<void()>;
  Decoder(const Bytes& piece, size_t size, Refill refill);

  Format format() const { return format_; }
  uint64_t read_compact() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      uint8_t byte = 0;
      read(&byte, 1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    throw cereal::Exception("endless integer");
  }
  void read(void* data, size_t size) {
    if (size > chunk_.size()) return read_across(static_cast<char*>(data), size);
    if (size != 0) std::memcpy(data, chunk_.data(), size);
    chunk_.remove_prefix(size);
  }
  Bytes read_bytes(size_t size);
  size_t left() const { return chunk_.size() + after_chunk_ + after_piece_; }
  void require(size_t size) const;

 private:
  void read_across(char* data, size_t size);
  void next_chunk();
  void begin_piece();
  void next_piece();

  const Format format_;
  const Bytes& input_;
  Bytes::ChunkIterator chunks_;
  absl::string_view chunk_;  // the unread part of *chunks_
  size_t after_chunk_ = 0;
  size_t after_piece_ = 0;
  std::optional<Refill> refill_;
};

template <class T>
  requires std::is_arithmetic_v<T>
void save(Encoder& out, const T& value) {
  if constexpr (std::is_integral_v<T> && sizeof(T) > 1) {
    if (out.format() == Format::Compact)
      return out.write_compact(static_cast<std::make_unsigned_t<T>>(value));
  }
  out.write(&value, sizeof(value));
}
template <class T>
  requires std::is_arithmetic_v<T>
void load(Decoder& in, T& value) {
  if constexpr (std::is_integral_v<T> && sizeof(T) > 1) {
    if (in.format() == Format::Compact) {
      value = static_cast<T>(in.read_compact());
      return;
    }
  }
  std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> raw;
  in.read(&raw, sizeof(raw));
  value = static_cast<T>(raw);
}

template <class T>
void save(Encoder& out, const cereal::SizeTag<T>& tag) {
  KS_CHECK(tag.size <= UINT32_MAX);
  out(static_cast<uint32_t>(tag.size));
}
// Every element takes at least a byte, so a count cannot exceed the input that is left.
template <class T>
void load(Decoder& in, cereal::SizeTag<T>& tag) {
  uint32_t size = 0;
  in(size);
  in.require(size);
  tag.size = size;
}

template <class T>
void save(Encoder& out, const cereal::BinaryData<T>& block) {
  out.write(block.data, block.size);
}
template <class T>
void load(Decoder& in, cereal::BinaryData<T>& block) {
  in.read(block.data, block.size);
}

template <class Archive, class T>
  requires std::is_same_v<Archive, Encoder> || std::is_same_v<Archive, Decoder>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}

inline void save(Encoder& out, const Bytes& bytes) {
  out(static_cast<uint64_t>(bytes.size()));
  out.write(bytes);
}
inline void load(Decoder& in, Bytes& bytes) {
  uint64_t size = 0;
  in(size);
  bytes = in.read_bytes(size);
}

template <class T, size_t N>
void save(Encoder& out, const absl::InlinedVector<T, N>& items) {
  out(cereal::make_size_tag(items.size()));
  for (const T& item : items) out(item);
}
template <class T, size_t N>
void load(Decoder& in, absl::InlinedVector<T, N>& items) {
  size_t size = 0;
  in(cereal::make_size_tag(size));
  items.clear();
  while (items.size() < size) in(items.emplace_back());
}

template <class T>
void save(Encoder& out, const absl::btree_set<T>& items) {
  cereal::set_detail::save(out, items);
}
template <class T>
void load(Decoder& in, absl::btree_set<T>& items) {
  cereal::set_detail::load(in, items);
}

template <class T>
Bytes encode(const T& value, Format format = Format::Fixed) {
  Encoder out(format);
  out(value);
  return out.finish();
}

// Empty unless `input` is exactly one well-formed T.
template <class T>
std::optional<T> decode(const Bytes& input, Format format = Format::Fixed) {
  std::optional<T> value(std::in_place);
  try {
    Decoder in(input, format);
    in(*value);
    if (in.left() != 0) value.reset();
  } catch (const cereal::Exception&) {
    value.reset();
  }
  return value;
}

}  // namespace keyspan

CEREAL_SETUP_ARCHIVE_TRAITS(keyspan::Decoder, keyspan::Encoder)
