#pragma once

// Guesses from a thread's faults which pages it will touch next.

#include <optional>
#include <vector>

#include "base/time.h"
#include "pages/memory.h"

namespace keyspan::pages {

// One pattern of faults: a run of consecutive pages, or rows of equal width at a steady stride. It never
// guesses much further ahead than it has been right, so wrong guesses cost a fraction of the useful work.
class Scan {
 public:
  explicit Scan(const Fault& fault);

  // The third row of a strided scan, if the fault is as far from `second` as that is from `first`.
  static std::optional<Scan> through(const Scan& first, const Scan& second, const Fault& fault);

  // The second row of a strided scan, if the fault is as far from this run as an earlier scan's rows were
  // apart.
  std::optional<Scan> repeat(const Fault& fault) const;

  // One run for each row, if the fault has come back to just after the first of a few. They are then arrays
  // of one size, which a loop goes through side by side.
  std::vector<Scan> split(const Fault& fault) const;

  // Work is often cut into equal slabs, so a new run is expected to be as long as an earlier one, or to be
  // the first of rows like earlier ones. The last call counts most.
  void take_after(const Scan& earlier);

  // Moves on to the fault, if it fits. `covered` says that its page was held or on its way.
  bool follow(const Fault& fault, bool covered);

  // Stops a scan that has not written since `time` from guessing until its next fault, and from asking for
  // write rights until it has written afresh: a node that only reads must put nothing at risk.
  void forget_writes_before(Time time);

  // Stops a scan that writes ahead from guessing until its next fault.
  void pause_writing() { paused_ |= writing_.proven(); }

  // The scan's fault was made or answered now. Time spent waiting for a shard is no pause in its writing.
  void active(Time now, Time released) {
    if (writing_.here || writing_.at > released) writing_.at = now;
  }

  // The thread can cross this range without another fault.
  void mapped(PageRange range) { mapped_ = range; }

  // Where the thread must fault again, while the end of a slab or a row is being measured.
  PageIndex stop() const;

  // The next pages to ask for, if the scan is not yet as far ahead as it wants, or `limit` pages.
  std::optional<PageRange> next_guess(uint64_t limit);

  // From the last fault to the last guess in that run or row.
  PageRange ahead() const {
    const PageIndex end = strided() ? row(row_).end() : asked_;
    return {last_, end - std::min(end, last_)};
  }

  // Rows after the present one that are worth mapping with it.
  uint64_t rows_to_map() const { return depth_ > 2 && strided() && trial_width_ == 0 ? depth_ / 2 : 0; }
  PageRange row_ahead(uint64_t distance) const { return row(row_ + distance); }

  SegmentId segment() const { return segment_; }
  PageIndex position() const { return last_; }
  Access access() const { return writing_.proven() ? Access::Write : Access::Read; }
  bool strided() const { return stride_ != 0; }

  // Pages passed since the pattern began or last failed.
  uint64_t length() const { return strided() ? depth_ * width_ : depth_; }

 private:
  // An unbroken spell of writing, though each page may be read first. A page asked for writing is lost if
  // the node dies, so a scan asks ahead only on strong evidence, and for no more pages than it has written,
  // or twice as many in a lazy run.
  struct Writing {
    static constexpr uint64_t kConsecutive = 8;  // pages that prove it
    static constexpr uint64_t kScattered = 32;   // or these, in any other pattern

    uint64_t pages = 0;
    uint64_t reached = 0;  // progress just past its furthest page; going back over those adds none
    uint64_t consecutive = 0;
    PageIndex last = 0;
    bool here = false;  // there was a write fault since the scan last moved
    bool crossed_rows = false;
    bool jumped = false;  // to a row that does not adjoin the last
    Time at;

    bool proven() const { return consecutive >= kConsecutive || pages >= kScattered; }
    void jump();
  };

  void note_access(const Fault& fault, uint64_t pages_passed);
  uint64_t progress(PageIndex page) const;
  bool follow_run(PageIndex page, bool covered);
  bool follow_rows(PageIndex page, bool covered);
  PageIndex run_target(uint64_t limit) const;
  uint64_t rows_ahead() const;
  int64_t row_start(uint64_t index) const;
  PageRange row(uint64_t index) const;

  SegmentId segment_;
  PageIndex origin_;
  PageIndex last_;
  PageRange mapped_;
  Writing writing_;
  bool paused_ = false;
  bool abreast_ = false;  // of others, and so no row
  uint64_t depth_ = 0;    // pages or rows that bore the pattern out
  uint64_t asked_ = 0;    // the page or row at which guessing goes on
  PageIndex expected_end_ = 0;
  uint64_t expected_rows_ = 0;
  double expected_stride_ = 0;  // and `width_`, if this run turns out to be a row

  double stride_ = 0;  // pages from row to row, perhaps negative or fractional; 0 for a run
  uint64_t width_ = 1;
  uint64_t trial_width_ = 0;  // asked for in the present row, once that has turned out wider than `width_`
  uint64_t row_ = 0;
  uint64_t asked_in_row_ = 0;
};

// The scans of one thread.
class Scans {
 public:
  // The scan that the fault continues or starts.
  Scan& follow(const Fault& fault, bool covered);

  // The scan that has just followed the fault, or null.
  Scan* at(const Fault& fault) {
    Scan* scan = scans_.empty() ? nullptr : &scans_.back();
    return scan != nullptr && scan->segment() == fault.segment && scan->position() == fault.page ? scan
                                                                                                 : nullptr;
  }

  // Most recent last.
  std::vector<Scan>& all() { return scans_; }

 private:
  std::vector<Scan> scans_;
};

}  // namespace keyspan::pages
