#include "pager/address_spaces/memory_map.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "abi/own_area.h"

namespace keyspan::pager {
namespace {

using pages::kPageSize;

// The highest page boundary in [low, high] that passes a test which `low` passes, and which stays failed once
// it fails. It tries `high`, then gallops up from `low`, so that many small mappings cost a few tests each.
template <class Test>
std::optional<uint64_t> last_passing(uint64_t low, uint64_t high, Test test) {
  for (uint64_t guess = high, stride = kPageSize; low < high; stride = std::min(2 * stride, high - low)) {
    const std::optional<bool> passed = test(guess);
    if (!passed) return std::nullopt;
    if (*passed) {
      low = guess;
    } else {
      high = guess - kPageSize;
    }
    guess = std::min(low + stride, high - (high - low) / kPageSize / 2 * kPageSize);
  }
  return low;
}

// The kernel's mappings within `run`. The last may have grown, up to `limit`.
std::optional<std::vector<Mapping>> measure(Surveyor& kernel, const Mapping& run, uint64_t limit) {
  std::vector<Mapping> found;
  for (uint64_t start = run.start; start < run.end;) {
    const auto is_one = [&](uint64_t to) { return kernel.is_one_mapping(start, to); };
    const uint64_t beyond = std::min(limit, run.end + kPageSize);
    auto end = last_passing(start, run.end, is_one);
    if (end == run.end) end = last_passing(run.end, beyond, is_one);
    if (end == beyond) end = last_passing(beyond, limit, is_one);
    if (!end) return std::nullopt;
    if (*end > start) {
      found.push_back(run.slice(start, *end));
    } else {
      end = last_passing(start + kPageSize, run.end, [&](uint64_t to) -> std::optional<bool> {
        const std::optional<bool> any = kernel.has_any_mapping(start, to);
        return any ? std::optional(!*any) : std::nullopt;
      });
      if (!end) return std::nullopt;
    }
    start = *end;
  }
  return found;
}

}  // namespace

Mapping Mapping::slice(uint64_t from, uint64_t to) const {
  Mapping part = *this;
  part.start = from;
  part.end = to;
  part.first = page_at(from);
  return part;
}

void MemoryMap::add(const Mapping& mapping) {
  unmap(mapping.start, mapping.end);
  insert(mapping);
  record(mapping, 1);
}

void MemoryMap::unmap(uint64_t start, uint64_t end) {
  seams_.erase(seams_.lower_bound(start), seams_.upper_bound(end));
  for (const Mapping& mapping : overlapping(start, end)) {
    erase(mapping);
    for (auto [from, to] : {std::pair(mapping.start, start), std::pair(end, mapping.end)}) {
      if (from >= to) continue;
      insert(mapping.slice(from, to));
      record(mapping, 1);
    }
    record(mapping, -1);
  }
}

std::vector<Move> MemoryMap::follow(std::span<const Shift> shifts) {
  std::vector<Move> moves;
  MemoryMap moved;
  for (const auto& [start, end, to] : shifts) {
    if (!to) {
      unmap(start, end);
      continue;
    }
    // A thread's own events are in order, so a mapping that it moves twice has left its first place by now.
    std::vector<Mapping> sources = overlapping(start, end);
    if (sources.empty()) sources = moved.overlapping(start, end);
    for (const Mapping& source : sources) {
      Mapping mapping = source.slice(std::max(source.start, start), std::min(source.end, end));
      const uint64_t from = mapping.start;
      mapping.start += *to - start;
      mapping.end += *to - start;
      if (end - start == pages::kPageSize && is_in_own_area(*to)) {  // see shim::view_of_word
        mapping.is_view = true;
        mapping.view = mapping.start;  // it serves all the attachments of its segment
      }
      moves.push_back({from, mapping});
      moved.add(mapping);
      record(mapping, 1);
    }
  }
  for (const Move& move : moves) {
    unmap(move.mapping.start, move.mapping.end);
    insert(move.mapping);
  }
  return moves;
}

// A child that has both places was forked before the move.
void MemoryMap::inherit(std::span<const Move> moves) {
  std::vector<Mapping> possible;
  for (const auto& [from, mapping] : moves) {
    if (at(from) == nullptr || overlapping(mapping.start, mapping.end).empty()) possible.push_back(mapping);
  }
  for (const Mapping& mapping : possible) add(mapping);
}

bool MemoryMap::survey(Surveyor& kernel) {
  for (auto next = mappings_.begin(); next != mappings_.end();) {
    // Only neighbours that continue one another can have merged.
    std::vector<Mapping> believed{next->second};
    Mapping run = next->second;
    for (++next; next != mappings_.end() && run.is_continued_by(next->second); ++next) {
      believed.push_back(next->second);
      run.end = next->second.end;
    }
    const uint64_t limit = next == mappings_.end() ? uint64_t{1} << kAddressBits : next->first;
    auto found = measure(kernel, run, limit);
    if (!found) return false;
    found = keep_apart(believed, *found);
    if (*found == believed) continue;
    for (const Mapping& mapping : believed) erase(mapping);
    for (const Mapping& mapping : *found) insert(mapping);
    record(run, std::ssize(*found) - std::ssize(believed));
    next = mappings_.lower_bound(run.end);
  }
  return true;
}

// Linux never merges a piece of a segment away. It only moves a boundary, when the end of one piece becomes
// like its neighbour. That shows here as a new join with a piece that reaches beyond the kernel's mapping.
std::vector<Mapping> MemoryMap::keep_apart(std::span<const Mapping> believed,
                                           std::span<const Mapping> found) {
  std::vector<Mapping> pieces;
  size_t next = 1;
  for (const Mapping& whole : found) {
    uint64_t start = whole.start;
    for (; next < believed.size() && believed[next].start < whole.end; ++next) {
      const uint64_t seam = believed[next].start;
      const int signs = static_cast<int>(seams_.erase(seam)) + (believed[next - 1].start >= whole.start) +
                        (believed[next].end <= whole.end);
      if (seam <= whole.start || signs < 2 || seams_.size() == kMaxSeams) continue;
      seams_.insert(seam);
      pieces.push_back(whole.slice(std::exchange(start, seam), seam));
    }
    pieces.push_back(whole.slice(start, whole.end));
  }
  return pieces;
}

void MemoryMap::adopt(MemoryMap surveyed) {
  surveyed.changes_.insert(surveyed.changes_.begin(), changes_.begin(), changes_.end());
  *this = std::move(surveyed);
}

MemoryMap MemoryMap::fork() const {
  MemoryMap child = *this;
  child.changes_.clear();
  for (const auto& [segment, starts] : starts_) child.record({.segment = segment}, starts.size());
  return child;
}

const Mapping* MemoryMap::find(uint64_t address) const {
  const Mapping* mapping = at(address);
  return mapping != nullptr && (!mapping->is_view || maps(mapping->segment)) ? mapping : nullptr;
}

bool MemoryMap::is_in_view(uint64_t address) const {
  const Mapping* mapping = at(address);
  return mapping != nullptr && mapping->is_view;
}

const Mapping* MemoryMap::lowest() const {
  const auto found = std::ranges::find_if(mappings_, [](const auto& entry) { return !entry.second.is_view; });
  return found == mappings_.end() ? nullptr : &found->second;
}

uint64_t MemoryMap::view_of(const Mapping& attachment) const {
  const Mapping* view = at(attachment.view);
  const bool shows_it = view != nullptr && view->is_view && view->segment == attachment.segment &&
                        view->first == 0 && view->pages().end() >= attachment.pages().end();
  return shows_it ? view->address_of(attachment.first) : 0;
}

const Mapping* MemoryMap::unused_view() const {
  absl::flat_hash_set<uint64_t> used;
  for (const auto& [start, mapping] : mappings_) used.insert(mapping.view);
  for (const auto& [start, mapping] : mappings_) {
    if (mapping.is_view && (!used.contains(start) || !maps(mapping.segment))) return &mapping;
  }
  return nullptr;
}

const Mapping* MemoryMap::at(uint64_t address) const {
  const auto after = mappings_.upper_bound(address);
  if (after == mappings_.begin()) return nullptr;
  const Mapping& mapping = std::prev(after)->second;
  return address < mapping.end ? &mapping : nullptr;
}

std::vector<Mapping> MemoryMap::runs() const {
  std::vector<Mapping> joined;
  for (const auto& [start, mapping] : mappings_) {
    if (mapping.is_view) continue;
    if (!joined.empty() && joined.back().is_continued_by(mapping)) {
      joined.back().end = mapping.end;
    } else {
      joined.push_back(mapping);
    }
  }
  return joined;
}

std::vector<Mapping> MemoryMap::overlapping(uint64_t start, uint64_t end) const {
  std::vector<Mapping> found;
  if (const Mapping* first = at(start)) start = first->start;
  for (auto it = mappings_.lower_bound(start); it != mappings_.end() && it->first < end; ++it) {
    found.push_back(it->second);
  }
  return found;
}

void MemoryMap::insert(const Mapping& mapping) {
  ++version_;
  mappings_.emplace(mapping.start, mapping);
  if (mapping.is_view) {
    ++views_;
  } else {
    starts_[mapping.segment].insert(mapping.start);
  }
}

void MemoryMap::erase(const Mapping& mapping) {
  ++version_;
  mappings_.erase(mapping.start);
  if (mapping.is_view) {
    --views_;
    return;
  }
  const auto starts = starts_.find(mapping.segment);
  starts->second.erase(mapping.start);
  if (starts->second.empty()) starts_.erase(starts);
}

void MemoryMap::record(const Mapping& mapping, int32_t count) {
  if (count == 0 || mapping.is_view) return;
  const pages::SegmentId segment = mapping.segment;
  if (!changes_.empty() && changes_.back().segment == segment && (changes_.back().count > 0) == (count > 0)) {
    changes_.back().count += count;
  } else {
    changes_.push_back({segment, count});
  }
}

}  // namespace keyspan::pager
