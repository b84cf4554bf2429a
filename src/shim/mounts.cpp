#include "shim/mounts.h"

#include <fcntl.h>

#include <span>

#include "shim/kernel.h"

namespace keyspan::shim {
namespace {

// Takes the first word off a line, and undoes its octal escapes in place.
std::string_view take_word(std::span<char>& line) {
  size_t length = 0;
  size_t at = 0;
  for (; at < line.size() && line[at] != ' '; ++at) {
    char letter = line[at];
    if (letter == '\\' && at + 3 < line.size()) {
      letter = static_cast<char>((line[at + 1] & 7) << 6 | (line[at + 2] & 7) << 3 | (line[at + 3] & 7));
      at += 3;
    }
    line[length++] = letter;
  }
  const std::string_view word(line.data(), length);
  line = line.subspan(at < line.size() ? at + 1 : at);
  return word;
}

std::optional<Mount> parse_if(uint64_t id, std::span<char> line) {
  uint64_t number = 0;
  for (const char digit : take_word(line)) number = number * 10 + (digit - '0');
  if (number != id) return std::nullopt;
  take_word(line);  // the parent
  take_word(line);  // the device
  Mount mount{.root = take_word(line), .point = take_word(line)};
  while (!line.empty() && take_word(line) != "-") {
  }
  mount.type = take_word(line);
  mount.source = take_word(line);
  return mount;
}

}  // namespace

std::optional<Mount> MountTable::find(uint64_t id) {
  const long file = raw(SYS_open, "/proc/thread-self/mountinfo", O_RDONLY | O_CLOEXEC);
  if (failed(file)) return std::nullopt;
  std::optional<Mount> found;
  char block[1024] = {};
  size_t length = 0;
  for (long size = 0; !found && (size = raw(SYS_read, file, block, sizeof(block))) > 0;) {
    for (long at = 0; at < size && !found; ++at) {
      if (block[at] == '\n') {
        found = parse_if(id, {line_, length});
        length = 0;
      } else if (length < sizeof(line_)) {
        line_[length++] = block[at];
      }
    }
  }
  raw(SYS_close, file);
  return found;
}

}  // namespace keyspan::shim
