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

// The number after `label` in /proc/THREAD/status, or 0.
inline uint64_t status_field(pid_t thread, std::string_view label, int base) {
  std::array<char, 32> path{"/proc/"};
  std::ranges::copy("/status", std::to_chars(path.begin() + strlen(path.data()), path.end(), thread).ptr);
  uint64_t value = 0;
  for_each_line(AT_FDCWD, path.data(), [&](std::string_view line) {
    if (line.starts_with(label)) std::from_chars(line.begin() + label.size() + 1, line.end(), value, base);
  });
  return value;
}

}  // namespace keyspan::warden
