#include "pager/faults/revival.h"

namespace keyspan::pager {
namespace {

constexpr size_t kTriesPerSweep = 64;
constexpr size_t kAwaitedByPass = 256;

// A refusal that was on its way when the pages were cleared fails the first lap, or poisons a page behind it.
constexpr int kLapsAfterClearing = 3;

}  // namespace

void Revival::ask(const Space& space, const Mapping& mapping, uint64_t address) {
  if (asked_.emplace(space.id(), address).second) fetch_(space, mapping, address);
}

void Revival::sweep() {
  // The cache forgets the faults of a segment that is detached.
  absl::erase_if(asked_, [&](const Place& place) {
    Space* space = spaces_.find(place.first);
    return space == nullptr || space->next_poisoned(place.second) != place.second;
  });
  stirred_ = !passes_.empty();
  for (AddressSpaceId id : spaces_.ids()) {
    Space* space = spaces_.find(id);
    if (space == nullptr || !space->has_poison()) continue;
    for (uint64_t address : space->some_poisoned(kTriesPerSweep)) {
      if (const Mapping* mapping = space->layout().find(address)) ask(*space, *mapping, address);
    }
  }
}

void Revival::revive(pages::SegmentId segment, std::function<void()> done) {
  passes_.push_back({segment, std::move(done), kLapsAfterClearing});
  stirred_ = true;
}

void Revival::on_answer(AddressSpaceId id, uint64_t address) {
  asked_.erase({id, address});
  Space* space = spaces_.find(id);
  const Mapping* mapping = space != nullptr ? space->layout().find(address) : nullptr;
  if (mapping != nullptr && space->next_poisoned(address) != address &&
      std::ranges::count(passes_, mapping->segment, &Pass::segment) == 0) {
    passes_.push_back({mapping->segment, [] {}});
  }
  stirred_ = !passes_.empty();
}

// Returns whether the pass has ended.
bool Revival::advance(Pass& pass) {
  std::erase_if(pass.awaited, [&](const Place& place) { return !asked_.contains(place); });
  while (pass.awaited.size() < kAwaitedByPass) {
    if (pass.spaces.empty()) {
      if (!pass.awaited.empty()) return false;
      if (pass.laps_left-- == 0) return true;
      pass.spaces = spaces_.ids();
      continue;
    }
    Space* space = spaces_.find(pass.spaces.back());
    const std::optional<uint64_t> address =
        space != nullptr ? space->next_poisoned(pass.address) : std::nullopt;
    if (!address) {
      pass.spaces.pop_back();
      pass.address = 0;
      continue;
    }
    const Mapping* mapping = space->layout().find(*address);
    const bool is_ours = mapping != nullptr && mapping->segment == pass.segment;
    pass.address = is_ours || mapping == nullptr ? *address + pages::kPageSize : mapping->end;
    if (!is_ours) continue;
    pass.awaited.emplace_back(space->id(), *address);
    ask(*space, *mapping, *address);
  }
  return false;
}

bool Revival::poll() {
  if (!std::exchange(stirred_, false)) return false;
  for (auto pass = passes_.begin(); pass != passes_.end();) {
    if (!advance(*pass)) {
      ++pass;
      continue;
    }
    pass->done();
    pass = passes_.erase(pass);
  }
  return true;
}

// The poison has gone with the programs.
void Revival::end() {
  for (const Pass& pass : std::exchange(passes_, {})) pass.done();
  asked_.clear();
  stirred_ = false;
}

}  // namespace keyspan::pager
