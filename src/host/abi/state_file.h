#pragma once

// The state in the text of /proc/TID/stat or /proc/TID/status. Needs no C++ runtime.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace keyspan::programs {

// The state and the thread's id are within this many bytes of the start.
inline constexpr size_t kStateFileHead = 256;

constexpr bool is_state_file(std::string_view path) {
  return path.starts_with("/proc/") && path != "/proc/stat" &&
         (path.ends_with("/stat") || path.ends_with("/status"));
}

constexpr bool begins_like_state_file(std::string_view text) {
  size_t digits = 0;
  while (digits < text.size() && digits < kStateFileHead && text[digits] >= '0' && text[digits] <= '9')
    ++digits;
  text.remove_prefix(digits);
  return text.starts_with(digits > 0 ? " (" : "Name:\t");
}

struct ShownAsleep {
  int32_t tid = 0;
  size_t place = 0;  // of the letter S

  // Empty for any other state, and for any other text.
  static std::optional<ShownAsleep> find(std::span<const char> start) {
    const std::string_view text(start.data(), std::min(start.size(), kStateFileHead));
    if (text.starts_with("Name:\t")) {
      const size_t state = after(text, "\nState:\t");
      return at(text, after(text, "\nPid:\t"), state);
    }
    if (text.empty() || text[0] < '1' || text[0] > '9') return std::nullopt;
    const size_t name_end = text.rfind(')');
    return name_end == text.npos ? std::nullopt : at(text, 0, name_end + 2);
  }

  void show_running(std::span<char> text) const {
    constexpr std::string_view kRunning = "R (running) ";
    const std::span rest = text.subspan(place);
    const bool in_words = std::string_view(rest.data(), rest.size()).starts_with("S (sleeping)");
    for (size_t i = 0; i < (in_words ? kRunning.size() : 1); ++i) rest[i] = kRunning[i];
  }

 private:
  static size_t after(std::string_view text, std::string_view label) {
    return std::ranges::search(text, label).end() - text.begin();
  }

  static std::optional<ShownAsleep> at(std::string_view text, size_t id, size_t state) {
    constexpr size_t kMostDigits = 7;
    if (state >= text.size() || text[state] != 'S') return std::nullopt;
    int32_t tid = 0;
    for (size_t i = id; i < text.size() && i <= id + kMostDigits; ++i) {
      if (text[i] < '0' || text[i] > '9') return ShownAsleep{tid, state};
      tid = tid * 10 + (text[i] - '0');
    }
    return std::nullopt;
  }
};

}  // namespace keyspan::programs
