#pragma once

// Needs no C++ runtime, so that the shim can include it.

#include <cstdint>
#include <string_view>

namespace keyspan::devices {

// Hashes a path that comes in parts, whatever slashes they have to spare. The root is 0.
class PathHash {
 public:
  // Goes on from the whole() of another.
  explicit PathHash(uint64_t start = 0) : whole_(start) {}

  PathHash& add(std::string_view part) {
    bool starts_name = true;
    for (const char letter : part) {
      if (letter != '/' && starts_name) leaf_ = mix(0, '/'), whole_ = mix(whole_, '/');
      if (letter != '/') leaf_ = mix(leaf_, letter), whole_ = mix(whole_, letter);
      starts_name = letter == '/';
    }
    return *this;
  }
  uint64_t whole() const { return whole_; }
  uint64_t leaf() const { return leaf_; }

 private:
  static uint64_t mix(uint64_t hash, uint8_t letter) {
    hash = (hash + letter + 1) * 0x9e3779b97f4a7c15;
    return hash ^ hash >> 29;
  }

  uint64_t whole_;
  uint64_t leaf_ = 0;
};

}  // namespace keyspan::devices
