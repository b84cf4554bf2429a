#pragma once

// What can be set for one key space while the cluster runs. See journal/decisions/space-limits.md.

#include <array>
#include <map>
#include <string>
#include <string_view>
#include <variant>

#include "model/settings.h"

namespace keyspan::sysv {

// Values by name: those of kLimitNames, and kMemory. What is left out is as the cluster's settings say.
using Overrides = std::map<std::string, uint64_t>;

// The quota, in bytes. Where a change is asked for, 0 ends it.
inline constexpr char kMemory[] = "memory";
inline constexpr uint64_t kLargestQuota = uint64_t{1} << 56;

struct LimitName {
  std::string_view name;
  std::variant<uint32_t Limits::*, uint64_t Limits::*> field;
  uint64_t most;
};

inline constexpr std::array<LimitName, 10> kLimitNames{{
    {"semmsl", &Limits::semmsl, 65536},
    {"semmns", &Limits::semmns, INT32_MAX},
    {"semopm", &Limits::semopm, 10'000},
    {"semmni", &Limits::semmni, 131'072},
    {"msgmax", &Limits::msgmax, 1 << 20},
    {"msgmnb", &Limits::msgmnb, INT32_MAX},
    {"msgmni", &Limits::msgmni, 131'072},
    {"shmmax", &Limits::shmmax, INT64_MAX},
    {"shmall", &Limits::shmall, INT64_MAX},
    {"shmmni", &Limits::shmmni, 131'072},
}};

// Empty if every name is known and every value in range, or else what is wrong, for a user.
std::string flaw_of(const Overrides& overrides);

Limits limits_with(const Overrides& overrides, Limits limits);
uint64_t quota_of(const Overrides& overrides);  // 0 for none

Overrides changed(Overrides overrides, const Overrides& changes);

// What root has laid down for named spaces.
struct SitePolicy {
  static constexpr uint32_t kEveryUser = UINT32_MAX;

  // A user's own caps take the place of those for every user.
  Overrides caps_of(uint32_t user) const;

  Overrides defaults;  // for each new space
  std::map<uint32_t, Overrides> caps;

  KS_FIELDS(defaults, caps)
};

}  // namespace keyspan::sysv
