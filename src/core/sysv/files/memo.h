#pragma once

// A request to Memos, by which machines agree on facts about their local files. The shim includes this too,
// so it is plain data.

#include <cstdint>
#include <initializer_list>

#include "base/fields.h"

namespace keyspan::sysv {

// A name's first author may replace its value until any other asks about the name. That fixes it for as long
// as the key space lasts. The answer is the name's value, or 0 if it has none, with the flags below.
struct Memo {
  static constexpr int64_t kValueMask = (int64_t{1} << 60) - 1;
  static constexpr int64_t kFixed = int64_t{1} << 60;
  static constexpr int64_t kRecordLost = int64_t{1} << 61;  // its shard has been lost before

  static constexpr uint64_t kNobody = 0;  // an author who fixes whatever it asks about

  uint64_t name = 0;
  uint64_t value = 0;  // or 0, to propose none
  uint64_t author = kNobody;
  uint64_t expendable = 0;  // nonzero if it may be dropped to make room

  KS_FIELDS(name, value, author, expendable)
};

// Keeps the names of different facts apart.
enum class Topic : uint64_t { PathsKey = 1, FilesKey, KeysFile, MappedPath };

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
