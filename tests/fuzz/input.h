#pragma once

#include <spdlog/spdlog.h>

#include <cstring>
#include <string_view>

#include "base/bytes.h"
#include "base/check.h"

namespace keyspan::fuzz {

// Cuts a fuzzer's input into values. Past its end everything is zero or empty.
class Input {
 public:
  explicit Input(std::string_view bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }

  std::string_view take(size_t size) {
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  template <class T>
  T value() {
    T value{};
    take(sizeof(T)).copy(reinterpret_cast<char*>(&value), sizeof(T));
    return value;
  }

  std::string_view piece() { return take(value<uint8_t>()); }
  std::string_view rest() { return take(rest_.size()); }

 private:
  std::string_view rest_;
};

inline Bytes to_bytes(std::string_view text) { return copy_bytes(text.data(), text.size()); }

// Each target defines this.
void run(Input input);

}  // namespace keyspan::fuzz

// NOLINTNEXTLINE(readability-identifier-naming, misc-definitions-in-headers): libFuzzer's entry.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  keyspan::fuzz::run(keyspan::fuzz::Input({data, size}));
  return 0;
}
