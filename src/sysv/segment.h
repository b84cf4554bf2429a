#pragma once

#include <absl/container/btree_map.h>
#include <sys/shm.h>

#include "sysv/attach_times.h"

namespace keyspan::sysv {

// The record of a shared memory segment. Its pages are elsewhere.
class Segment {
 public:
  using Description = shmid_ds;
  static constexpr Kind kKind = Kind::Segment;

  Segment() = default;
  Segment(const SegmentInfo& info, int32_t creator) : status_{.info = info, .cpid = creator} {}

  uint64_t size() const { return status_.info.size; }
  const SegmentInfo& info() const { return status_.info; }
  bool has_offers() const { return false; }
  bool commutes(const Call&) const { return true; }

  // Removed, and no longer mapped.
  bool abandoned() const { return (header.mode & SHM_DEST) != 0 && mappings_.empty(); }

  bool may_have_pages() const { return status_.atime != 0 || !mappings_.empty(); }

  void run(const Call& call, const Turn& turn);
  void hear(const Origin& from, const AttachNews& news, const Turn& turn);
  void drop_mappings(const Origin& origin, const Turn& turn);

  void describe(shmid_ds& out) const;
  void answer(const Call& stat, int64_t value, const shmid_ds& description, const Turn& turn) {
    times_.answer(stat, header.id, value, description, turn);
  }
  int reconfigure(const shmid_ds& wanted, const Credentials& who, const Turn& turn);
  ObjectStatus status() const { return {header, status_, {}}; }

  Header header;

  KS_FIELDS(header, status_, mappings_, times_)

 private:
  void add(const Origin& origin, int64_t change);
  void count(const Origin& origin, int64_t change, int32_t pid, const Turn& turn);
  int lock(const Control& control, const Credentials& who);

  SegmentStatus status_;
  absl::btree_map<Origin, int64_t> mappings_;  // all positive
  AttachTimes times_;
};

}  // namespace keyspan::sysv
