#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "pages/memory.h"

namespace keyspan::pager {

// Segments are mapped only below this, as they are unless a program asks for more.
inline constexpr int kAddressBits = 47;

// A piece of an attachment: what shm_nattch counts. It lies within one mapping of the kernel.
struct Mapping {
  uint64_t start = 0;
  uint64_t end = 0;
  pages::SegmentId segment = 0;
  pages::PageIndex first = 0;  // the page at `start`
  uint64_t segment_pages = 0;  // mremap can grow a mapping past them
  bool read_only = false;
  bool shareable = false;  // see kShareable
  bool is_view = false;    // see abi/attach_steps.h; such a mapping is not counted
  uint64_t view = 0;       // where an attachment's view was put

  bool is_private() const { return read_only && !shareable; }
  pages::PageRange pages() const { return {first, (end - start) / pages::kPageSize}; }
  pages::PageIndex page_at(uint64_t address) const { return first + (address - start) / pages::kPageSize; }
  uint64_t address_of(pages::PageIndex page) const { return start + (page - first) * pages::kPageSize; }

  // The same mapping, between other addresses.
  Mapping slice(uint64_t from, uint64_t to) const;

  bool is_continued_by(const Mapping& next) const { return next == slice(end, next.end); }
  bool operator==(const Mapping&) const = default;
};

// One of the kernel's events: the range was unmapped or, as mremap does first, mapped again at `to`.
struct Shift {
  uint64_t start = 0;
  uint64_t end = 0;
  std::optional<uint64_t> to;
};

// A mapping that mremap has made of what was at `from`.
struct Move {
  uint64_t from = 0;
  Mapping mapping;
};

// What the kernel can say about an address space. A question has no answer while the space is changing.
class Surveyor {
 public:
  virtual ~Surveyor() = default;
  virtual std::optional<bool> is_one_mapping(uint64_t start, uint64_t end) = 0;
  virtual std::optional<bool> has_any_mapping(uint64_t start, uint64_t end) = 0;
};

// The segment mappings of one address space.
class MemoryMap {
 public:
  // Mappings made (positive) or removed, in the order in which Linux would count them.
  struct Change {
    pages::SegmentId segment = 0;
    int32_t count = 0;
    bool operator==(const Change&) const = default;
  };

  void add(const Mapping& mapping);
  void unmap(uint64_t start, uint64_t end);

  // Follows the events between two moments at which none was under way. Those of different threads come in
  // any order, so an unmap may be of what a moved mapping has replaced. Only a survey can then remove that
  // one.
  std::vector<Move> follow(std::span<const Shift> shifts);

  // In a child, adds what its parent's moves may have made before the fork. A survey must follow.
  void inherit(std::span<const Move> moves);

  // Catches up with what the kernel reports no event for: splits, merges, growth in place, and
  // MADV_DONTFORK's holes in a child. False if it has to be tried again.
  bool survey(Surveyor& kernel);

  // Becomes a copy of itself that has been surveyed, and whose changes are only those of the survey.
  void adopt(MemoryMap surveyed);

  // A child's layout, in which every mapping is new.
  MemoryMap fork() const;

  // A view is found only while its segment has an attachment here. The methods after these two ignore views.
  const Mapping* find(uint64_t address) const;
  bool is_in_view(uint64_t address) const;

  const Mapping* lowest() const;
  bool maps(pages::SegmentId segment) const { return starts_.contains(segment); }
  size_t size() const { return mappings_.size() - views_; }
  size_t views() const { return views_; }

  // Where an attachment's view shows its first page, or 0 if the view is not whole.
  uint64_t view_of(const Mapping& attachment) const;
  const Mapping* unused_view() const;

  // Mappings that continue one another, joined. In order of address.
  std::vector<Mapping> runs() const;

  // Changes whenever runs() may.
  uint64_t version() const { return version_; }

  template <class Visit>
  void for_each(pages::SegmentId segment, Visit visit) const {
    const auto found = starts_.find(segment);
    if (found == starts_.end()) return;
    for (uint64_t start : found->second) visit(mappings_.at(start));
  }

  std::vector<Change> take_changes() { return std::exchange(changes_, {}); }

 private:
  static constexpr size_t kMaxSeams = 256;

  // Cuts the mappings that a survey has `found` where the kernel has joined pieces that Linux would not.
  std::vector<Mapping> keep_apart(std::span<const Mapping> believed, std::span<const Mapping> found);
  const Mapping* at(uint64_t address) const;
  std::vector<Mapping> overlapping(uint64_t start, uint64_t end) const;
  void insert(const Mapping& mapping);
  void erase(const Mapping& mapping);
  void record(const Mapping& mapping, int32_t count);

  absl::btree_map<uint64_t, Mapping> mappings_;  // by start
  absl::flat_hash_map<pages::SegmentId, absl::btree_set<uint64_t>> starts_;
  absl::btree_set<uint64_t> seams_;  // the boundaries that the kernel does not have
  std::vector<Change> changes_;
  size_t views_ = 0;
  uint64_t version_ = 0;
};

}  // namespace keyspan::pager
