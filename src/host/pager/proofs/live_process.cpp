#include "pager/proofs/live_process.h"

#include <algorithm>

#include "os/proc.h"
#include "x86/lookahead/regions.h"

namespace keyspan::pager {

using x86::ahead::Region;

LiveProcess::LiveProcess(pid_t thread, bool alone, std::span<const Mapping> segments)
    : segments_(segments),
      regions_(x86::ahead::parse_regions(os::read_proc(thread, "maps"), alone)),
      memory_(os::open_proc(thread, "mem")) {}

Region LiveProcess::region(uint64_t address) {
  const auto found = std::ranges::upper_bound(regions_, address, {}, &Region::end);
  if (found == regions_.end() || address < found->start) return {};
  const auto segment = std::ranges::upper_bound(segments_, address, {}, &Mapping::end);
  if (segment == segments_.end() || address < segment->start) return *found;
  return {std::max(found->start, segment->start),
          std::min({found->end, segment->end, segment->address_of(segment->segment_pages)}),
          Region::Kind::Segment, found->writable && !segment->read_only};
}

bool LiveProcess::read_page(uint64_t address, char* out) {
  return pread(memory_.get(), out, pages::kPageSize, static_cast<off_t>(address)) == pages::kPageSize;
}

}  // namespace keyspan::pager
