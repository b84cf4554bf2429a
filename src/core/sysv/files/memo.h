#pragma once

// A request to Memos, by which machines agree on facts about their local files. The shim includes this too,
// so it is plain data.

#include <cstdint>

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

}  // namespace keyspan::sysv
