#pragma once

// Reads the calling thread's mount table without libc.

#include <cstdint>
#include <optional>
#include <string_view>

namespace keyspan::shim {

struct Mount {
  std::string_view root;  // the folder of the file system that is mounted
  std::string_view point;
  std::string_view type;
  std::string_view source;
};

class MountTable {
 public:
  // `id` is statx's. The result points into this object.
  std::optional<Mount> find(uint64_t id);

 private:
  char line_[2048];  // a longer one is cut short
};

}  // namespace keyspan::shim
