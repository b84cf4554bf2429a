#pragma once

#include <map>
#include <set>
#include <vector>

#include "pages/memory.h"
#include "sim/simulation.h"

namespace keyspan::sim {

// The pages of one segment that a node's crash may lose, each with the start of the sweep that put it there.
using PagesAtRisk = std::map<pages::PageIndex, Instant>;

// The pages that one thread puts at risk without strict saves. It sees only what the program does,
// and nothing of faults or rights.
class WriteAheadBound {
 public:
  // Call these round every access.
  void begin(pages::PageIndex page, pages::Access access, Instant now, PagesAtRisk& at_risk);
  void end(Instant now);

  // What has been at risk in two spells of writing may be asked for again at any time, or be left unsaved.
  bool is_habitual(pages::PageIndex page) const { return habitual_.contains(page); }

  void release();

 private:
  // Pages written in rising order, though it may go back over them. Most are too short to count as sweeps.
  struct Run {
    Instant began;
    pages::PageIndex first = 0;
    pages::PageIndex last = 0;
    uint64_t ahead = 0;   // pages taken after the last
    uint64_t credit = 0;  // pages passed in rows before it

    uint64_t length() const { return last - first + 1; }
    uint64_t passed() const;
    bool reaches(pages::PageIndex page) const;
  };

  // Writes to neighbouring pages with no other between them.
  struct Row {
    pages::PageIndex first = 0;
    uint64_t width = 1;
  };

  Run& follow_run(pages::PageIndex page, Instant now);
  void take(PagesAtRisk& at_risk, pages::PageIndex first, uint64_t count, Instant by);
  void follow_rows(pages::PageIndex page, Run& run, PagesAtRisk& at_risk);

  std::vector<Row> rows_;      // since the last release or pause
  std::vector<Run> runs_;      // likewise, the latest last
  uint64_t most_written_ = 0;  // in one spell
  PagesAtRisk ever_;
  std::set<pages::PageIndex> habitual_;
  bool writing_ = false;
  Duration idle_{};  // since the last write, not counting waits for pages
  Instant ended_at_{};
};

}  // namespace keyspan::sim
