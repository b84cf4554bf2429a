#pragma once

#include <deque>
#include <optional>

#include "council/raft/electorate.h"
#include "council/raft/storage.h"

namespace keyspan::council {

// A snapshot and the entries after it, in memory and trailing onto storage.
//
// A voter's id lasts only as long as its memory, so Raft itself needs no disk, and neither terms nor votes
// are stored. The disk serves recovery alone. That is why a voter whose disk fails can go on without one:
// after a restart it counts as wiped. So can one whose disk hangs, which then counts as old.
class RaftLog {
 public:
  explicit RaftLog(Storage& storage);

  bool blank() const { return snapshot_.at.lineage.count == 0; }

  // Left by an earlier agent, or an earlier time as a voter. It may be old, so it takes part in elections but
  // is never built upon, unless it wins one.
  bool inherited() const { return inherited_; }
  void claim() { inherited_ = is_copy_ = false; }
  void disown() { inherited_ = true; }

  // Inherited from a backup or the like, so it may lack any number of entries that its voter acknowledged.
  bool is_copy() const { return is_copy_; }

  // Stores it afresh, so that any older log shows as a copy, even if it is written over this one.
  void outdate_copies() { must_replace_ = true; }

  const Snapshot& snapshot() const { return snapshot_; }
  const Lineage& lineage() const { return snapshot_.at.lineage; }
  Index first() const { return snapshot_.at.index; }
  Index last() const { return first() + entries_.size(); }
  Position position(Index index) const;  // first() <= index <= last()
  const Entry& at(Index index) const;    // first() < index <= last()

  // By the newest entry that names voters, committed or not.
  const Electorate& electorate() const { return electorate_; }
  const Voters& voters() const { return electorate_.voters(); }

  void append(Entry entry);
  void truncate_after(Index index);
  void reset(Snapshot snapshot);
  void start_lineage(const Lineage& lineage);

  bool is_long() const;
  void compact(Index index, Bytes state);

  // Entries up to here may be acknowledged.
  Index durable() const { return disk_failed_ || disk_hangs_ ? last() : stored_; }

  // Starts the next write, if one is due.
  void flush(Time now);
  bool write_finished() const { return outcome_.has_value(); }

 private:
  const Voters& voters_at(Index index) const;
  Index find_voters(Index from) const;
  void update_electorate();
  void load();
  void finish_write(Time now);

  Storage& storage_;
  Snapshot snapshot_;
  std::deque<Entry> entries_;
  size_t entry_bytes_ = 0;
  Electorate electorate_;
  bool inherited_ = false;
  bool is_copy_ = false;

  Index stored_ = 0;
  std::optional<Index> writing_;  // what stored_ becomes when the write in flight ends
  std::optional<bool> outcome_;
  bool must_replace_ = true;
  bool disk_failed_ = false;
  bool disk_hangs_ = false;  // until a write ends in good time
  Time write_began_;
  Time retry_at_;
};

}  // namespace keyspan::council
