#include "pages/policy/buffers.h"

#include <algorithm>

namespace keyspan::pages {
namespace {

constexpr uint64_t kShortest = 4;
constexpr uint64_t kLongest = 512;
constexpr uint64_t kEndPages = 2;  // that may be shared, or have been mapped already

bool is_near(PageIndex page, PageIndex other) { return page - other + 2 * kEndPages <= 4 * kEndPages; }

}  // namespace

// A run that the thread comes back to, such as a slab, has a forecast of its own.
bool Buffers::expects(const Fault& fault, uint64_t after) const {
  return known_.length > 0 && known_.segment == fault.segment &&
         (known_.after == 0 || known_.after == after) &&
         (fault.access == Access::Write || (known_.read_first && !present_.write)) &&
         std::ranges::none_of(
             places_, [&](PageIndex place) { return place != UINT64_MAX && is_near(place, fault.page); });
}

std::optional<Buffers::Guess> Buffers::on_fault(const Fault& fault, uint64_t after) {
  std::optional<Fault>& first = fault.access == Access::Write ? present_.write : present_.read;
  if (first) return std::nullopt;
  first = fault;
  if (!expects(fault, after)) return std::nullopt;
  const Guess guess{{fault.segment, {fault.page, known_.length}}, known_.usual};
  if (guess.usual && fault.access == Access::Write) present_.taken = guess.pages;
  return guess;
}

bool Buffers::is_end(const Fault& fault) const {
  if (!present_.taken || present_.taken->segment != fault.segment) return false;
  const PageRange range = present_.taken->range;
  return fault.page == range.first || range.end() - fault.page <= kEndPages;
}

void Buffers::measure(const Footprint& used, uint64_t after) {
  if (!present_.write) {
    if (present_.read) known_ = {};
    return;
  }
  const Fault& first = *present_.write;
  const uint64_t length = used.run_length(first.segment, first.page, Access::Write);
  const uint64_t before = known_.segment == first.segment ? known_.last : 0;
  known_ = {};
  if (length < kShortest || length > kLongest || used.written().count() > length + 2 * kEndPages) return;
  const auto [shorter, longer] = std::minmax(length, before);
  const bool usual = longer - shorter <= shorter / 8 + 1;
  const bool read_first =
      present_.read && present_.read->segment == first.segment && is_near(present_.read->page, first.page);
  known_ = {first.segment, after, length, usual ? longer : length, usual, read_first};
  std::ranges::rotate(places_, places_.end() - 1);
  places_.front() = first.page;
}

}  // namespace keyspan::pages
