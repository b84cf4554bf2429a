#pragma once

#include <optional>
#include <span>

#include "bpf/object.h"
#include "pager/futex/sleepers_call.h"

namespace keyspan::pager {

// Finds an address space's futex sleepers with one system call, where /proc takes ten for each process.
class SleeperProbe {
 public:
  SleeperProbe();

  // `memory` is its SpaceState::memory. The answer lasts until the next question. There is none if another
  // process shares the space, or its threads are too many or are changing.
  std::optional<std::span<const FutexSleeper>> sleepers_in(uint64_t memory);

 private:
  bpf::Object object_;
  int find_sleepers_ = object_.program("find_sleepers");
  SleepersCall* call_ = object_.map_call<SleepersCall>();
};

}  // namespace keyspan::pager
