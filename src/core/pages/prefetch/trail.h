#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "base/time.h"
#include "pages/prefetch/footprint.h"

namespace keyspan::pages {

// What one thread has used in its present interval, and what it is expected to.
//
// Only a fault shows that a page is used, and a page that is mapped never faults. So a thread is shown pages
// in steps that are small where its run may end, unless the forecast has earned trust.
class Trail {
 public:
  // A fault that began a run which nothing had foreseen.
  struct Start {
    Fault fault;
    size_t use = 0;  // the first that came of it
    Duration after{};
    uint64_t habit = 0;  // the cue for the length of such runs
  };

  // The pages that came after some moment of the interval.
  struct Sample {
    Footprint pages;
    Footprint late;  // single pages that other nodes write too, and that were first needed well after it
    Duration late_after{};
  };

  struct Shown {
    PageSet pages;
    Access access = Access::Read;
  };

  explicit Trail(Time began = {}) : began_(began) {}

  const Footprint& used() const { return used_; }
  const Footprint& foreseen() const { return foreseen_; }
  const std::vector<Start>& starts() const { return starts_; }
  bool has_written() const { return has_written_; }
  uint64_t pages_used() const { return pages_used_; }

  // Whether it has begun too many unforeseen runs for them to be measured.
  bool roams() const;

  // Names the interval by its first use. 0 if it has none.
  uint64_t signature() const { return signature_; }

  // Whether the thread has come round to its own pages, or gone on for too long, without a call.
  bool is_overdue(const Fault& fault, Time now) const;
  bool continues(const Fault& fault) const;

  void foresee(const Footprint& pages, bool trusted);
  void start(const Fault& fault, uint64_t habit, Time now);
  void end(Time now) { ended_after_ = now - began_; }
  void waited(Duration time) { began_ += time; }

  // Which of the pages that the thread may read and write to map for this fault.
  Shown show(const Fault& fault, const PageSet& readable, const PageSet& writable);

  // `foreign` pages were last written by another node.
  void note(const ExtentId& extent, const PageSet& pages, Access access, const PageSet& foreign, Time now);

  // How far the run is known to have got. Pages that were mapped after its last fault may not have been used.
  uint64_t certain_length(const Start& start) const;

  // What was mapped for writing after the last fault of each run that stopped short of its foreseen end.
  std::vector<SegmentRange> unreached() const;

  Sample sample_since(const Start* start) const;

 private:
  struct Use {
    ExtentId extent;
    PageSet pages;
    Access access = Access::Read;
    Duration after{};  // of running
    PageSet foreign;   // another node wrote these last
  };

  struct Run {
    SegmentId segment = 0;
    Access access = Access::Read;
    PageIndex faulted = 0;  // last
    PageIndex end = 0;
    uint64_t unforeseen = 0;  // pages at its end
  };

  Run* run_at(const Fault& fault);

  Time began_;  // later by the time spent waiting for pages
  Duration ended_after_{};
  uint64_t signature_ = 0;
  std::vector<Use> uses_;
  std::vector<Start> starts_;
  absl::InlinedVector<Run, 4> runs_;  // the latest last
  unsigned scattered_ = 0;            // unforeseen runs
  unsigned reads_checked_ = 0;        // foreseen runs
  uint64_t pages_used_ = 0;
  bool has_written_ = false;
  Footprint used_;
  Footprint foreseen_;
  Footprint trusted_;
};

// Names something that happened before some pages were used.
uint64_t cue_of(std::initializer_list<uint64_t> parts);

}  // namespace keyspan::pages
