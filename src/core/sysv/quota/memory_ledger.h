#pragma once

#include "sysv/objects/step_context.h"

namespace keyspan::sysv {

// Keeps one space within its memory quota, by lending parts of it to the shards.
//
// Nobody reports what is freed, so it knows only an upper bound. When a request does not fit under that, the
// space is counted: every shard gives back what it does not use. Only a count can refuse a request, and only
// one that came before it. A count is no one instant, so it refuses only by what was surely in use as it
// began.
class MemoryLedger {
 public:
  void borrow(const Origin& from, const Borrow& borrow) {
    line_.push_back({from, borrow.call, borrow.bytes});
  }
  void on_delivered(const Origin& from, CallId borrow) { under_way_.erase({from, borrow}); }
  void expel(const Origin& node);

  // Answers whom it can. True if the others need a count now.
  bool serve(uint64_t quota, const StepContext& context);
  void refuse_all(const StepContext& context);

  // A count is the spreading of the SpaceConfig of this version. A later one takes its place.
  void begin_count(uint64_t version);
  void end_count(const Configured& result);
  bool is_counting() const { return counting_; }
  uint64_t version() const { return version_; }
  uint64_t counted() const { return counted_; }
  uint64_t surely_used() const { return surely_used_; }

  KS_FIELDS(version_, counting_, overlaps_, counted_, surely_used_, bound_, line_, under_way_)

 private:
  struct Applicant {
    Origin from;
    CallId call = 0;
    uint64_t bytes = 0;
    bool is_covered = false;  // by the last count

    KS_FIELDS(from, call, bytes, is_covered)
  };

  uint64_t version_ = 0;
  bool counting_ = false;
  bool overlaps_ = false;  // the count began before the last had reached every shard
  uint64_t counted_ = 0;
  uint64_t surely_used_ = 0;
  uint64_t bound_ = 0;
  std::vector<Applicant> line_;
  // Loans that a count would void. It waits for them, or two borrowers could foil each other for ever.
  absl::btree_set<std::pair<Origin, CallId>> under_way_;
};

}  // namespace keyspan::sysv
