#include "sysv/keyspaces/space_settings.h"

#include <fmt/format.h>

#include <algorithm>

namespace keyspan::sysv {

std::string flaw_of(const Overrides& overrides) {
  for (const auto& [name, value] : overrides) {
    const auto* limit = std::ranges::find(kLimitNames, name, &LimitName::name);
    if (limit == kLimitNames.end() && name != kMemory)
      return fmt::format("there is no limit {:?}: see keyspan.toml(5)", name.substr(0, 32));
    const uint64_t most = name == kMemory ? kLargestQuota : limit->most;
    if (value > most) return fmt::format("{} can be at most {}", name, most);
  }
  return {};
}

Limits limits_with(const Overrides& overrides, Limits limits) {
  for (const LimitName& limit : kLimitNames) {
    if (const auto set = overrides.find(std::string(limit.name)); set != overrides.end())
      std::visit([&](auto field) { limits.*field = set->second; }, limit.field);
  }
  return limits;
}

uint64_t quota_of(const Overrides& overrides) {
  const auto quota = overrides.find(kMemory);
  return quota == overrides.end() ? 0 : quota->second;
}

Overrides changed(Overrides overrides, const Overrides& changes) {
  for (const auto& [name, value] : changes) overrides[name] = value;
  if (quota_of(overrides) == 0) overrides.erase(kMemory);
  return overrides;
}

Overrides SitePolicy::caps_of(uint32_t user) const {
  Overrides found;
  for (const uint32_t whose : {kEveryUser, user}) {
    if (const auto own = caps.find(whose); own != caps.end()) found = changed(found, own->second);
  }
  return found;
}

}  // namespace keyspan::sysv
