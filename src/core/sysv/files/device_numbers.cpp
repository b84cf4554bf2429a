#include "sysv/files/device_numbers.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>

namespace keyspan::sysv {
namespace {

// Linux has 12 bits of major number, of which drivers use 9, and 20 of minor.
constexpr uint32_t kFirstSpareMajor = 512;
constexpr uint32_t kClusterMajor = 4095;
constexpr uint32_t kMinors = 1 << 20;

}  // namespace

uint32_t DeviceNumbers::spare_number(uint64_t high, uint64_t low) {
  return makedev(kFirstSpareMajor + high % (kClusterMajor - kFirstSpareMajor), low % kMinors);
}

int64_t DeviceNumbers::resolve(const FileSystem& asked) {
  if (asked.names.empty() || std::max(asked.names.size(), asked.traits.size()) > kMaxNamesAsked)
    return -EINVAL;
  uint32_t number = 0;
  bool torn = has_forgotten_;
  for (const uint64_t name : asked.names) {
    const auto known = numbers_.find(name);
    if (known == numbers_.end()) continue;
    if (number == 0) number = known->second;
    torn |= number != known->second;
  }

  if (numbers_.size() + traits_.size() < kMaxNames) {
    if (number == 0) {
      number = choose(asked);
      if (std::ranges::any_of(asked.traits, [&](uint64_t trait) { return traits_.contains(trait); }))
        doubted_.insert(number);
    }
    for (const uint64_t name : asked.names) numbers_.try_emplace(name, number);
    traits_.insert(asked.traits.begin(), asked.traits.end());
  } else if (number == 0) {
    // A local file system has one name, so every node computes the same.
    number = spare_number(asked.names.front() >> 32, asked.names.front());
    torn |= asked.shared;
  }
  return number | (torn || doubted_.contains(number) ? kDoubtful : 0);
}

// The search starts from the name, so that a file system is likely to keep its number when the cluster
// restarts.
uint32_t DeviceNumbers::choose(const FileSystem& asked) {
  uint32_t number = asked.wish;
  if (number == 0 || major(number) >= kFirstSpareMajor || given_.contains(number)) {
    const auto uses = [&](uint8_t bits) { return uses_.contains(bits) ? uses_.at(bits) : 0; };
    auto best = static_cast<uint8_t>(asked.names.front());
    for (uint8_t bits = best + 1; uses(best) != 0 && bits != static_cast<uint8_t>(asked.names.front());
         ++bits) {
      if (uses(bits) < uses(best)) best = bits;
    }
    number = makedev(kClusterMajor, uses(best) << 8 | best);
  }
  given_.insert(number);
  ++uses_[static_cast<uint8_t>(number)];
  return number;
}

}  // namespace keyspan::sysv
