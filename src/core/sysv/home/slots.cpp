#include "sysv/home/slots.h"

#include <algorithm>
#include <array>

#include "sysv/address.h"

namespace keyspan::sysv {
namespace {

constexpr uint32_t kMostShards = 1024;
static_assert(Slots::kSeriesCount == kSlotCount / kMostShards);

// Lower numbers are slots. The only ids among them, those of sequence 0, equal their slots.
constexpr int32_t kLowestId = (Slots::kSeriesCount + Slots::kCapacity) * kMostShards;
constexpr uint32_t kLowestSequence = kLowestId >> kSlotBits;
constexpr uint64_t kSeriesLength = kSequenceCount - kLowestSequence;

// kSeriesLength over the golden ratio, so that the births of a shard start their ids far apart.
constexpr uint64_t kRebirthStride = 37'971;

size_t lane_of(KeySpaceId space) { return space == kDefaultSpace ? 0 : 1; }

}  // namespace

// Nobody knows which ids a lost shard gave out, but they were likeliest of the first series.
Slots::Slots(const Birth& birth) : shard_(birth.shard), shard_count_(birth.settings.object_shards) {
  if (birth.is_first()) return;
  first_series_ = kSeriesCount / 4 + birth.epoch % (kSeriesCount / 4);
  offset_ = 1 + birth.epoch * kRebirthStride % kSeriesLength;
}

// A quarter is kept for the default space.
bool Slots::is_full(KeySpaceId space) const {
  return ids_.size() == kCapacity || (space != kDefaultSpace && taken_by_named_ == kCapacity / 4 * 3);
}

std::optional<int32_t> Slots::take(KeySpaceId space, uint64_t chance) {
  if (is_full(space)) return std::nullopt;
  if (space != kDefaultSpace && !shift_) shift_ = chance % kSeriesLength;
  int32_t id = next_id(space);
  while (slots_.contains(id)) id = next_id(space);
  occupy(id, space);
  return id;
}

bool Slots::is_id(int32_t number) {
  return number >= kLowestId || static_cast<uint32_t>(number) < kSlotCount;
}

// Once it is removed it must not come back soon.
bool Slots::claim(int32_t id, KeySpaceId space, absl::FunctionRef<void(int32_t other)> on_move) {
  if (is_full(space) || slots_.contains(id) || !can_spell(id)) return false;
  if (const auto other = id < kLowestId ? ids_.extract(id) : decltype(ids_)::node_type()) {
    ids_[slots_[other.mapped()] = take_spare()] = other.mapped();
    on_move(other.mapped());
  }
  occupy(id, space);
  if (!pass(id, space, kSeriesLength / 2)) ++series_[slot_of(id)].used;  // past the id that equals this slot
  return true;
}

bool Slots::can_spell(int32_t id) const {
  return is_id(id) && slot_of(id) < nth_slot(kSeriesCount) && slot_of(id) % shard_count_ == shard_;
}

uint64_t Slots::step_of(const Series& series, KeySpaceId space) const {
  return offset_ + shift_of(space) + series.used - series.lanes.at(lane_of(space)).lag;
}

void Slots::skip(Series& series, KeySpaceId space, uint64_t count) {
  series.used += count;
  series.lanes.at(1 - lane_of(space)).lag += count;
}

// If its series would give the id within `reach` creations, that goes on behind it, and behind the next ones,
// which the saved cluster may have made later.
bool Slots::pass(int32_t id, KeySpaceId space, uint64_t reach) {
  const uint32_t sequence = id >> kSlotBits;
  const uint64_t step = sequence == 0 ? 0 : sequence - kLowestSequence;
  Series& series = series_[slot_of(id)];
  const uint64_t ahead = (step + kSeriesLength - step_of(series, space) % kSeriesLength) % kSeriesLength;
  if (ahead < reach) skip(series, space, ahead + kSeriesLength / 64);
  return ahead < reach;
}

std::vector<int32_t> Slots::last_ids(KeySpaceId space) const {
  std::vector<int32_t> ids;
  for (const auto& [slot, series] : series_) {
    if (const std::optional<int32_t> id = series.lanes.at(lane_of(space)).last_id) ids.push_back(*id);
  }
  return ids;
}

void Slots::resume(KeySpaceId space, const std::vector<int32_t>& last_ids, uint64_t chance) {
  if (space != kDefaultSpace && !shift_) shift_ = chance % kSeriesLength;
  absl::btree_set<uint32_t> saved;
  for (const int32_t id : last_ids) {
    if (!can_spell(id) || !saved.insert(slot_of(id)).second) continue;
    // A lane with ids of its own goes half way round at most, or those would come back soon.
    std::optional<int32_t>& last = series_[slot_of(id)].lanes.at(lane_of(space)).last_id;
    if (pass(id, space, last ? kSeriesLength / 2 : kSeriesLength)) last = id;
  }
  if (space != kDefaultSpace) return;
  // A snapshot of 0.6.0 has no last ids, and every cluster begins this space's alike. So each other series
  // goes on at a random place in its second quarter, unless it is further already.
  const uint64_t place = kSeriesLength / 4 + chance % (kSeriesLength / 4);
  for (uint32_t index = 0; index < kSeriesCount; ++index) {
    if (saved.contains(nth_slot(index))) continue;
    Series& series = series_[nth_slot(index)];
    skip(series, space, place - std::min(place, step_of(series, space) - offset_));
  }
}

void Slots::occupy(int32_t id, KeySpaceId space) {
  const uint32_t slot = ids_.contains(slot_of(id)) ? take_spare() : slot_of(id);
  slots_[id] = slot;
  ids_[slot] = id;
  taken_by_named_ += space != kDefaultSpace ? 1 : 0;
}

void Slots::give_back(int32_t id, KeySpaceId space) {
  const uint32_t slot = slots_.extract(id).mapped();
  ids_.erase(slot);
  if (slot != slot_of(id)) free_spares_.insert(slot);
  taken_by_named_ -= space != kDefaultSpace ? 1 : 0;
}

std::optional<int32_t> Slots::occupant(int32_t slot_or_id) const {
  if (slots_.contains(slot_or_id)) return slot_or_id;
  const auto found = ids_.find(slot_or_id < kLowestId ? slot_or_id : slot_of(slot_or_id));
  return found == ids_.end() ? std::nullopt : std::optional(found->second);
}

// Of the series that have rested, the first whose slot is free keeps a walk over the slots short.
int32_t Slots::next_id(KeySpaceId space) {
  std::array<std::pair<uint64_t, bool>, kSeriesCount> drawbacks;  // the end of its rest; its slot is taken
  drawbacks.fill({issued_, false});
  const auto turn_of = [this](uint32_t slot) {
    return (slot / shard_count_ + kSeriesCount - first_series_) % kSeriesCount;
  };
  for (const auto& [slot, begun] : series_)
    drawbacks[turn_of(slot)].first = std::max(issued_, begun.rests_until);
  for (auto taken = ids_.begin(); taken != ids_.end() && taken->first < nth_slot(kSeriesCount); ++taken)
    drawbacks[turn_of(taken->first)].second = true;
  const auto turn = static_cast<uint32_t>(std::ranges::min_element(drawbacks) - drawbacks.begin());
  const uint32_t slot = nth_slot((first_series_ + turn) % kSeriesCount);

  Series& series = series_[slot];
  const uint64_t step = step_of(series, space);
  const uint64_t sequence = step == 0 ? 0 : kLowestSequence + step % kSeriesLength;
  ++issued_;
  if (++series.used % kSeriesLength == 0) series.rests_until = issued_ + (kSeriesCount - 1) * kSeriesLength;
  return series.lanes.at(lane_of(space)).last_id.emplace(static_cast<int32_t>(sequence << kSlotBits | slot));
}

uint32_t Slots::take_spare() {
  if (free_spares_.empty()) return nth_slot(kSeriesCount + spares_++);
  return free_spares_.extract(free_spares_.begin()).value();
}

}  // namespace keyspan::sysv
