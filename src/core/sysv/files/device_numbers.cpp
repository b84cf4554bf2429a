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

void DeviceNumbers::save_to(std::vector<snapshot::Record>& records) const {
  std::map<uint32_t, std::vector<uint64_t>> names;
  for (const auto& [name, number] : numbers_) {
    if (!doubted_.contains(number)) names[number].push_back(name);
  }
  for (auto& [number, own] : names) records.emplace_back(snapshot::Device{number, std::move(own)});
}

void DeviceNumbers::restore(const snapshot::Device& saved) {
  if (given_.contains(saved.number) ||
      numbers_.size() + traits_.size() + saved.names.size() > kMaxNames / 2 ||
      std::ranges::any_of(saved.names, [&](uint64_t name) { return numbers_.contains(name); }))
    return;
  for (const uint64_t name : saved.names) numbers_[name] = saved.number;
  given_.insert(saved.number);
  ++uses_[static_cast<uint8_t>(saved.number)];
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
    uint32_t high = uses(best);
    do {
      number = makedev(kClusterMajor, high++ << 8 | best);
    } while (given_.contains(number));  // by a restore
  }
  given_.insert(number);
  ++uses_[static_cast<uint8_t>(number)];
  return number;
}

}  // namespace keyspan::sysv
