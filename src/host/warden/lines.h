#pragma once

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <cstring>
#include <span>
#include <string_view>

#include "os/fd.h"

namespace keyspan::warden {

// Calls `visit` with each line of a kernel file, without allocating. False if it could not be read to its
// end.
template <class Visit>
bool for_each_line(int directory, const char* name, Visit visit) {
  const os::Fd file(openat(directory, name, O_RDONLY | O_CLOEXEC));
  std::array<char, 8192> buffer;
  size_t held = 0;
  while (held < buffer.size()) {
    const ssize_t got = read(file.get(), buffer.data() + held, buffer.size() - held);
    if (got <= 0) return got == 0;
    std::string_view text(buffer.data(), held + got);
    for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
      visit(text.substr(0, end));
      text.remove_prefix(end + 1);
    }
    std::memmove(buffer.data(), text.data(), text.size());
    held = text.size();
  }
  return false;
}

// Joins a few words and numbers, without allocating.
class ShortPath {
 public:
  template <class... Parts>
  explicit ShortPath(const Parts&... parts) {
    (append(parts), ...);
  }
  const char* c_str() const { return text_.data(); }

 private:
  void append(std::string_view word) { size_ += word.copy(&text_[size_], text_.size() - 1 - size_); }
  void append(uint64_t number) {
    size_ = std::to_chars(&text_[size_], &text_.back(), number).ptr - text_.data();
  }

  std::array<char, 64> text_{};
  size_t size_ = 0;
};

// The number after `label` in the file whose short path is `before`, `id` and `after`, or 0.
inline uint64_t proc_field(std::string_view before, int id, std::string_view after, std::string_view label,
                           int base) {
  uint64_t value = 0;
  for_each_line(AT_FDCWD, ShortPath(before, id, after).c_str(), [&](std::string_view line) {
    if (line.starts_with(label)) std::from_chars(line.begin() + label.size() + 1, line.end(), value, base);
  });
  return value;
}

inline uint64_t status_field(pid_t thread, std::string_view label, int base) {
  return proc_field("/proc/", thread, "/status", label, base);
}

// Whether the thread with this folder of /proc is in its exit, or has a SIGKILL that it cannot act on.
inline bool is_dying(int thread) {
  constexpr int kState = 3, kFlags = 9, kPendingSignals = 31;  // as proc(5) numbers the fields
  constexpr uint64_t kExiting = 4;                             // the kernel's PF_EXITING
  bool dying = false;
  for_each_line(thread, "stat", [&](std::string_view line) {  // a name can break the line; the last counts
    const auto field = [&](int wanted) {
      size_t at = line.rfind(')');
      for (int i = kState; i <= wanted && at < line.size(); ++i) at = line.find(' ', at + 1);
      return at < line.size() ? line.substr(at + 1) : std::string_view();
    };
    const auto has = [&](int wanted, uint64_t bit) {
      uint64_t bits = 0;
      std::from_chars(field(wanted).begin(), field(wanted).end(), bits);
      return (bits & bit) != 0;
    };
    dying = !field(kState).starts_with('Z') &&
            (has(kFlags, kExiting) || has(kPendingSignals, 1 << (SIGKILL - 1)));
  });
  return dying;
}

inline bool write_number(int file, uint32_t number) {
  std::array<char, 16> text;
  const ssize_t size = std::to_chars(text.begin(), text.end(), number).ptr - text.begin();
  return pwrite(file, text.data(), size, 0) == size;
}

// Calls `visit` with each of the caller's mappings, and its line of /proc/self/maps.
template <class Visit>
void for_each_mapping(Visit visit) {
  for_each_line(AT_FDCWD, "/proc/self/maps", [&](std::string_view line) {
    uintptr_t start = 0;
    uintptr_t end = 0;
    const char* dash = std::from_chars(line.begin(), line.end(), start, 16).ptr;
    std::from_chars(dash + 1, line.end(), end, 16);
    visit(std::span(reinterpret_cast<std::byte*>(start), end - start), line);
  });
}

}  // namespace keyspan::warden
