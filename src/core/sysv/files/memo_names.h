#pragma once

// How the shim names its memos.

#include <cstdint>
#include <initializer_list>

namespace keyspan::sysv {

// Keeps the names of different facts apart.
enum class Topic : uint64_t {
  PathsKey = 1,
  FilesKey,
  KeysFile,
  MappedPath,
  SemaphoreLink,
  KeysLastUse,
  PathsLastDevice,
  PathWasOnDevice,
  JobsKey,
  JobRemoved,
  SemaphoreAdopted,
  CachedStamp,
};

// Never 0.
template <class... Parts>
constexpr uint64_t digest(Parts... parts) {
  uint64_t hash = 0;
  for (const uint64_t part : {static_cast<uint64_t>(parts)..., uint64_t{0}}) {
    hash = (hash ^ part) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 29;
  }
  return hash | 1;
}

}  // namespace keyspan::sysv
