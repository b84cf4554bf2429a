#include "spread/ends/stage.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "os/fd.h"
#include "shim/runtime/kernel.h"
#include "spread/ends/likeness.h"

namespace keyspan::spread {
namespace {

using shim::kPageSize;
using shim::marked;

constexpr uint64_t kTableSpan = 2 << 20;
constexpr int kWritable = PROT_READ | PROT_WRITE;
constexpr long kHeldAtATime = 256;

void check_form(bool holds) {
  if (!holds) throw std::runtime_error("its image is malformed");
}

void check_areas(const Image& image) {
  check_form(image.areas.size() <= kMostAreas);
  for (uint64_t free = 0; const Area& area : image.areas) {
    check_form(area.start >= free && area.start < area.end && area.end <= kEndOfMemory &&
               (area.start | area.end) % kPageSize == 0 &&
               (area.end <= kStage || area.start >= kStage + kStageSize));
    free = area.end;
  }
}

bool can_hold(const Area& extent, const Area& area) {
  return area.kind == extent.kind && area.start >= extent.start && area.end <= extent.end &&
         area.grows_down == extent.grows_down && area.is_unreserved == extent.is_unreserved &&
         area.advice == extent.advice;
}

}  // namespace

// The gap keeps two areas from merging, and a stack's guard from its neighbour.
uint64_t Stage::reserve(const Area& area) {
  const uint64_t offset = (used_ / kTableSpan + 2) * kTableSpan + area.start % kTableSpan;
  if (offset + area.size() > kStageSize) throw std::runtime_error("it uses too many addresses");
  used_ = offset + area.size();
  return kStage + offset;
}

uint64_t Stage::map(const Area& area, int access) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE |
                    (area.grows_down ? MAP_GROWSDOWN : 0) | (area.is_unreserved ? MAP_NORESERVE : 0);
  const long start =
      os::must(shim::to_libc(shim::raw(SYS_mmap, reserve(area), area.size(), access, flags, -1, 0)),
               "cannot have its memory");
  for (const int advice : {MADV_HUGEPAGE, MADV_NOHUGEPAGE}) {
    if (std::ranges::count(area.advice, advice) != 0) marked(SYS_madvise, start, area.size(), advice);
  }
  return start;
}

// A heap grows up, and a stack or a run of merged mappings grows down.
Stage::Place Stage::keep(const Area& area) {
  if (area.kind != Area::Kind::Anonymous) return {map(area, kWritable)};
  const uint64_t margin = (area.size() / 4 / kTableSpan + 1) * kTableSpan;
  Kept& kept = kept_[places_.size()] = {area};
  kept.extent.start -= std::min(margin, area.start);
  kept.extent.end += margin;
  kept.place = map(kept.extent, kWritable);
  return {kept.place + (area.start - kept.extent.start)};
}

// An area is a slice of one mapping, since the kernel would not merge two, and mremap needs one.
Stage::Place Stage::reuse(const Area& area, std::vector<HeldChunk>& held) {
  const auto chunks_in = [&](const Kept& kept) {
    return std::ranges::subrange(kept.chunks.lower_bound(area.start - area.start % Chunk::kSize),
                                 kept.chunks.lower_bound(area.end));
  };
  const Kept* best = nullptr;
  for (long most = 0; const auto& [index, kept] : kept_) {
    if (!can_hold(kept.extent, area)) continue;
    if (const long count = std::ranges::distance(chunks_in(kept)); count > most)
      std::tie(best, most) = std::pair(&kept, count);
  }
  if (best == nullptr) return {map(area, kWritable)};
  for (const auto& [start, digest] : chunks_in(*best)) held.push_back({std::max(start, area.start), digest});
  return {.start = best->place + (area.start - best->extent.start), .is_templates = true};
}

void Stage::fill(const Image& image, Channel& channel) {
  check_areas(image);
  std::vector<HeldChunk> held;
  places_.clear();
  for (const Area& area : image.areas)
    places_.push_back(!area.has_pages ? Place{} : is_template_ ? reuse(area, held) : keep(area));
  for (uint64_t from = 0; from < kEndOfMemory;) {
    const auto first = std::ranges::lower_bound(held, from, {}, &HeldChunk::start);
    const auto last = first + std::min<long>(held.end() - first, kHeldAtATime);
    const uint64_t until = last == held.end() ? kEndOfMemory : last->start;
    channel.send(Fetch{from, until, {first, last}});
    while (from < until) from = take_pages(from, image, channel);
  }
  is_template_ = true;
}

// Returns where the next piece starts.
uint64_t Stage::take_pages(uint64_t from, const Image& image, Channel& channel) {
  const std::optional<Message> answer = channel.await();
  const auto* pages = answer ? std::get_if<Pages>(&*answer) : nullptr;
  if (pages == nullptr) throw std::runtime_error("its move was given up");
  channel.send(Stored{});
  check_form(pages->next > from);
  for (const Chunk& chunk : pages->chunks) {
    check_form(chunk.start >= from && chunk.start < pages->next);
    from = chunk.start + 1;
    store(chunk, image);
  }
  return pages->next;
}

void Stage::store(const Chunk& chunk, const Image& image) {
  const auto area = std::ranges::upper_bound(image.areas, chunk.start, {}, &Area::end);
  check_form(area != image.areas.end() && area->has_pages && chunk.start >= area->start &&
             chunk.start % kPageSize == 0 && chunk.bytes.size() == std::popcount(chunk.pages) * kPageSize);
  const uint64_t count = (Chunk::end_of(chunk.start, *area) - chunk.start) / kPageSize;
  check_form(chunk.pages >> count == 0);
  const size_t index = area - image.areas.begin();
  Place& place = places_[index];
  const uint64_t first = chunk.start - area->start;
  if (chunk.bytes.size() == Chunk::kSize && !place.is_templates)
    marked(SYS_madvise, place.start + first, Chunk::kSize, MADV_POPULATE_WRITE);
  const char* bytes = chunk.bytes.data();
  for (uint64_t page = 0, offset = first; page < count; ++page, offset += kPageSize) {
    char* const to = reinterpret_cast<char*>(place.start + offset);
    if ((chunk.pages >> page & 1) == 0) {
      if (place.is_templates) marked(SYS_madvise, to, kPageSize, MADV_DONTNEED);
      continue;
    }
    if (!place.is_templates || memcmp(to, bytes, kPageSize) != 0) memcpy(to, bytes, kPageSize);
    if (area->kind == Area::Kind::File) place.own_pages.push_back(offset);
    bytes += kPageSize;
  }
  if (!is_template_ && kept_.contains(index))
    kept_.at(index).chunks[chunk.start - chunk.start % Chunk::kSize] = digest_of(chunk);
}

// The kernel does the rest of a range before it reports its holes.
void Stage::set_inherited(bool is_inherited) const {
  if (used_ != kScriptSize) marked(SYS_madvise, kStage, used_, is_inherited ? MADV_DOFORK : MADV_DONTFORK);
}

void Stage::clear() {
  if (used_ != kScriptSize) marked(SYS_munmap, kStage, used_);
  *this = {};
}

}  // namespace keyspan::spread
