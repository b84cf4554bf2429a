// Setting up and auditing take a round trip for each object, so they are shared out.
#pragma once

#include <cstdint>
#include <future>
#include <ranges>
#include <vector>

#include "history/plan.h"

namespace history {

// Which of `count` objects belong to one share.
inline auto share_of(const Plan& plan, uint32_t share, uint32_t count) {
  const auto start = [&](uint64_t index) { return static_cast<uint32_t>(index * count / plan.shares); };
  return std::views::iota(start(share), start(share + 1));
}

// Calls `action` for each of `count` objects, on a thread for each share.
template <class Action>
void for_each_in_shares(const Plan& plan, uint32_t count, const Action& action) {
  std::vector<std::future<void>> threads(plan.shares);
  for (uint32_t share = 0; share < plan.shares; ++share) {
    threads[share] = std::async(std::launch::async, [&, share] {
      for (const uint32_t index : share_of(plan, share, count)) action(index);
    });
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace history
