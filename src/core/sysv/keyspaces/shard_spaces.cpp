#include "sysv/keyspaces/shard_spaces.h"

#include "sysv/rules.h"

namespace keyspan::sysv {

uint64_t quota_cost(Kind kind, uint64_t size) {
  constexpr uint64_t kBytesPerPage = 4096;
  constexpr uint64_t kBytesPerSemaphore = 6;
  const uint64_t units = units_of(kind, size);
  return kind == Kind::Segment ? units * kBytesPerPage : kBytesPerObject + units * kBytesPerSemaphore;
}

bool ShardSpaces::configure(const SpaceConfig& config) {
  if (config.version == 0) return false;
  Config& own = configs_[config.space];
  if (config.version <= own.given.version) return false;
  const uint64_t bytes = used(config.space);
  own = {config,   limits_with(config.overrides, usual_), quota_of(config.overrides) != 0, bytes, bytes,
         own.least};
  return true;
}

Configured ShardSpaces::answer(const SpaceConfig& config) const {
  Configured answer{config.space, config.version, used(config.space)};
  if (const auto own = configs_.find(config.space); own != configs_.end()) {
    answer.least = own->second.least_before;
    if (config.version == 0) answer.newest = own->second.given;
  }
  return answer;
}

void ShardSpaces::forget(const SpaceRange& spaces) {
  transits_.forget(spaces);
  for (auto at = configs_.lower_bound(spaces.first); at != configs_.end() && at->first <= spaces.last;)
    at = used_.contains(at->first) ? std::next(at) : configs_.erase(at);
}

void ShardSpaces::settle(KeySpaceId space, uint64_t& counted, uint64_t bytes) {
  if (bytes == counted) return;
  Use& use = used_[space];
  use.carries += __builtin_add_overflow(use.bytes, bytes, &use.bytes) ? 1 : 0;
  use.carries -= __builtin_sub_overflow(use.bytes, std::exchange(counted, bytes), &use.bytes) ? 1 : 0;
  if (use.bytes == 0 && use.carries == 0) used_.erase(space);
  if (const auto config = configs_.find(space); config != configs_.end())
    config->second.least = std::min(config->second.least, used(space));
}

uint64_t ShardSpaces::used(KeySpaceId space) const {
  const auto use = used_.find(space);
  if (use == used_.end()) return 0;
  return std::min(use->second.carries != 0 ? UINT64_MAX : use->second.bytes, kLargestQuota + 1);
}

bool ShardSpaces::has_room(KeySpaceId space, uint64_t bytes) const {
  const auto config = configs_.find(space);
  if (config == configs_.end() || !config->second.has_quota) return true;
  return used(space) + bytes <= config->second.allowance;
}

void ShardSpaces::take(KeySpaceId space, const MemoryLoan& loan) {
  const auto config = configs_.find(space);
  if (config != configs_.end() && config->second.given.version == loan.version)
    config->second.allowance += loan.bytes;
}

}  // namespace keyspan::sysv
