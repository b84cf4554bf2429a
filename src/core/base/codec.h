#pragma once

// Encodes structs that list their KS_FIELDS. Large Bytes are shared instead of copied, and every length is
// checked against the input that is left. Enums are not range-checked. Files on disk use these bytes, so they
// must never change: codec_test.cpp has a sample of each kind.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <chrono>
#include <cstring>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/fields.h"

namespace keyspan {

// Smaller Bytes are cheaper to copy than to share.
inline constexpr size_t kShareThreshold = 512;

// How integers are written. Compact ones take seven bits a byte, so that more calls fit a packet.
enum class Format : uint8_t { Fixed, Compact };

struct MalformedInput : std::runtime_error {
  using runtime_error::runtime_error;
};

class Encoder {
 public:
  using Sink = absl::FunctionRef<void(Bytes)>;

  explicit Encoder(Format format = Format::Fixed) : format_(format) {}

  // Gives its output to `sink` as it goes, in pieces of that size. finish() returns the last, never empty.
  Encoder(size_t piece_size, Sink sink) : format_(Format::Fixed), piece_size_(piece_size), sink_(sink) {}

  template <class... T>
  void operator()(const T&... values) {
    (put(values), ...);
  }
  void write(const void* data, size_t size) {
    if (size > sizeof(buffer_) - used_) return write_through(data, size);
    if (size != 0) std::memcpy(buffer_ + used_, data, size);
    used_ += size;
  }
  void write(const Bytes& bytes);
  Bytes finish();

 private:
  template <class T>
  void put(const T& value);
  template <class T>
  void put_items(const T& items);
  void write_compact(uint64_t value) {
    if (sizeof(buffer_) - used_ < 10) spill();
    for (; value >= 0x80; value >>= 7) buffer_[used_++] = static_cast<char>(value | 0x80);
    buffer_[used_++] = static_cast<char>(value);
  }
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

// Throws MalformedInput.
class Decoder {
 public:
  explicit Decoder(const Bytes& input, Format format = Format::Fixed);

  // For input of `size` bytes that comes in pieces. `refill` puts the next one in `piece`.
  using Refill = absl::FunctionRef<void()>;
  Decoder(const Bytes& piece, size_t size, Refill refill);

  template <class... T>
  void operator()(T&... values) {
    (take(values), ...);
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
  template <class T>
  void take(T& value);
  template <class T>
  void take_items(T& items);
  template <class T, size_t... N>
  void take_alternative(T& value, std::index_sequence<N...>);
  template <class T>
  T next() {
    T value{};
    take(value);
    return value;
  }
  uint64_t read_compact() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      uint8_t byte = 0;
      read(&byte, 1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    throw MalformedInput("endless integer");
  }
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

namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

// A container whose length is written, which is any but std::array.
template <class T>
concept Counted = requires(T items) { items.clear(); };

// A vector, string or array of numbers, which is copied as it lies in memory.
template <class T>
concept Flat = std::is_arithmetic_v<typename T::value_type> &&
               (kIs<T, std::basic_string> || !Counted<T> ||
                (kIs<T, std::vector> && !std::is_same_v<typename T::value_type, bool>));

template <class T>
concept WideInteger = std::is_integral_v<T> && sizeof(T) > 1;

}  // namespace codec

template <class T>
void Encoder::put(const T& value) {
  if constexpr (std::is_enum_v<T>) {
    put(static_cast<std::underlying_type_t<T>>(value));
  } else if constexpr (std::is_arithmetic_v<T>) {
    if constexpr (codec::WideInteger<T>) {
      if (format_ == Format::Compact) return write_compact(static_cast<std::make_unsigned_t<T>>(value));
    }
    write(&value, sizeof(value));
  } else if constexpr (std::is_same_v<T, Bytes>) {
    put(uint64_t{value.size()});
    write(value);
  } else if constexpr (requires(T fields) { fields.serialize(*this); }) {
    const_cast<T&>(value).serialize(*this);  // one list of fields serves both directions
  } else if constexpr (requires { value.save(*this); }) {
    value.save(*this);
  } else if constexpr (codec::kIs<T, std::chrono::time_point>) {
    put(value.time_since_epoch());
  } else if constexpr (codec::kIs<T, std::chrono::duration>) {
    put(value.count());
  } else if constexpr (codec::kIs<T, std::pair>) {
    (*this)(value.first, value.second);
  } else if constexpr (codec::kIs<T, std::optional>) {
    put(!value.has_value());
    if (value) put(*value);
  } else if constexpr (codec::kIs<T, std::variant>) {
    put(static_cast<int32_t>(value.index()));
    std::visit(*this, value);
  } else if constexpr (!std::is_same_v<T, std::monostate>) {
    put_items(value);
  }
}

template <class T>
void Encoder::put_items(const T& items) {
  if constexpr (codec::Counted<T>) {
    KS_CHECK(items.size() <= UINT32_MAX);
    put(static_cast<uint32_t>(items.size()));
  }
  if constexpr (codec::Flat<T>) {
    write(items.data(), items.size() * sizeof(items[0]));
  } else {
    for (const auto& item : items) put(item);
  }
}

template <class T>
void Decoder::take(T& value) {
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(next<std::underlying_type_t<T>>());
  } else if constexpr (std::is_same_v<T, bool>) {
    value = next<uint8_t>() != 0;
  } else if constexpr (std::is_arithmetic_v<T>) {
    if (codec::WideInteger<T> && format_ == Format::Compact) {
      value = static_cast<T>(read_compact());
    } else {
      read(&value, sizeof(value));
    }
  } else if constexpr (std::is_same_v<T, Bytes>) {
    value = read_bytes(next<uint64_t>());
  } else if constexpr (requires { value.serialize(*this); }) {
    value.serialize(*this);
  } else if constexpr (requires { value.load(*this); }) {
    value.load(*this);
  } else if constexpr (codec::kIs<T, std::chrono::time_point>) {
    value = T(next<typename T::duration>());
  } else if constexpr (codec::kIs<T, std::chrono::duration>) {
    value = T(next<typename T::rep>());
  } else if constexpr (codec::kIs<T, std::pair>) {
    (*this)(value.first, value.second);
  } else if constexpr (codec::kIs<T, std::optional>) {
    if (next<bool>()) return value.reset();
    take(value.emplace());
  } else if constexpr (codec::kIs<T, std::variant>) {
    take_alternative(value, std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (!std::is_same_v<T, std::monostate>) {
    take_items(value);
  }
}

template <class T, size_t... N>
void Decoder::take_alternative(T& value, std::index_sequence<N...>) {
  const auto index = next<uint32_t>();
  if (!((index == N && (take(value.template emplace<N>()), true)) || ...))
    throw MalformedInput("unknown alternative");
}

template <class T>
void Decoder::take_items(T& items) {
  if constexpr (!codec::Counted<T>) {
    if constexpr (codec::Flat<T>) return read(items.data(), sizeof(items));
    for (auto& item : items) take(item);
  } else {
    const size_t count = next<uint32_t>();
    require(count);  // every item takes at least a byte
    items.clear();
    if constexpr (codec::Flat<T>) {
      require(count * sizeof(items[0]));
      items.resize(count);
      read(items.data(), count * sizeof(items[0]));
    } else {
      if constexpr (requires { items.reserve(count); }) items.reserve(count);
      for (size_t i = 0; i < count; ++i) {
        if constexpr (requires { typename T::mapped_type; }) {
          auto key = next<typename T::key_type>();
          items.emplace_hint(items.end(), std::move(key), next<typename T::mapped_type>());
        } else if constexpr (requires { typename T::key_type; }) {
          items.emplace_hint(items.end(), next<typename T::key_type>());
        } else if constexpr (std::is_same_v<typename T::value_type, bool>) {
          items.push_back(next<bool>());
        } else {
          take(items.emplace_back());
        }
      }
    }
  }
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
  } catch (const MalformedInput&) {
    value.reset();
  }
  return value;
}

}  // namespace keyspan
