#pragma once

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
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

// The number after `label` in the file whose short path is `before`, `id` and `after`, or 0.
inline uint64_t proc_field(std::string_view before, int id, std::string_view after, std::string_view label,
                           int base) {
  std::array<char, 48> path{};
  std::ranges::copy(after, std::to_chars(std::ranges::copy(before, path.begin()).out, path.end(), id).ptr);
  uint64_t value = 0;
  for_each_line(AT_FDCWD, path.data(), [&](std::string_view line) {
    if (line.starts_with(label)) std::from_chars(line.begin() + label.size() + 1, line.end(), value, base);
  });
  return value;
}

inline uint64_t status_field(pid_t thread, std::string_view label, int base) {
  return proc_field("/proc/", thread, "/status", label, base);
}

inline bool write_number(int file, uint32_t number) {
  std::array<char, 16> text;
  const ssize_t size = std::to_chars(text.begin(), text.end(), number).ptr - text.begin();
  return pwrite(file, text.data(), size, 0) == size;
}

}  // namespace keyspan::warden
