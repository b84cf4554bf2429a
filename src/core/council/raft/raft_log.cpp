#include "council/raft/raft_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/probe.h"

namespace keyspan::council {
namespace {

// With the snapshot, a log this long still fits one frame.
constexpr size_t kMaxEntries = 512;
constexpr size_t kMaxEntryBytes = size_t{1} << 20;

constexpr Duration kDiskRetry = 5s;
constexpr Duration kLongestWrite = 1s;

// The first record is a Snapshot and the rest are these. Each replaces all entries from its index on.
struct EntryRecord {
  Index index = 0;
  Entry entry;

  KS_FIELDS(index, entry)
};

}  // namespace

RaftLog::RaftLog(Storage& storage) : storage_(storage) { load(); }

void RaftLog::load() {
  const std::vector<Bytes> records = storage_.load();
  if (records.empty()) return;
  std::optional<Snapshot> snapshot = decode<Snapshot>(records.front());
  if (!snapshot) {
    spdlog::warn("council: the stored log is unreadable, and counts as wiped");
    return;
  }
  reset(std::move(*snapshot));
  for (size_t i = 1; i < records.size(); ++i) {
    std::optional<EntryRecord> record = decode<EntryRecord>(records[i]);
    if (!record || record->index <= first() || record->index > last() + 1) break;
    truncate_after(record->index - 1);
    append(std::move(record->entry));
  }
  inherited_ = true;
  is_copy_ = storage_.is_copy();
}

Position RaftLog::position(Index index) const {
  return index == first() ? snapshot_.at : Position{lineage(), at(index).term, index};
}

const Entry& RaftLog::at(Index index) const {
  KS_CHECK(index > first() && index <= last());
  return entries_[index - first() - 1];
}

Index RaftLog::find_voters(Index from) const {
  while (from > first() && !at(from).voters) --from;
  return from;
}

const Voters& RaftLog::voters_at(Index index) const {
  const Index named = find_voters(index);
  return named <= first() ? snapshot_.voters : *at(named).voters;
}

// A swap that a snapshot covers is committed, so its new voters are enough.
void RaftLog::update_electorate() {
  const Index named = find_voters(last());
  const bool follows_on = named > first() && at(named).mandate == Mandate::Majority;
  electorate_ = Electorate(voters_at(follows_on ? named - 1 : named), voters_at(named));
}

void RaftLog::append(Entry entry) {
  entry_bytes_ += entry.change.size();
  if (!entries_.emplace_back(std::move(entry)).voters) return;
  update_electorate();
  outdate_copies();
}

void RaftLog::truncate_after(Index index) {
  KS_CHECK(index >= first());
  while (last() > index) {
    entry_bytes_ -= entries_.back().change.size();
    entries_.pop_back();
  }
  update_electorate();
  stored_ = std::min(stored_, index);
  if (writing_) writing_ = std::min(*writing_, index);
}

void RaftLog::reset(Snapshot snapshot) {
  snapshot_ = std::move(snapshot);
  entries_.clear();
  entry_bytes_ = 0;
  update_electorate();
  claim();
  start_lineage(lineage());
}

void RaftLog::start_lineage(const Lineage& lineage) {
  snapshot_.at.lineage = lineage;
  must_replace_ = true;
  stored_ = 0;
  if (writing_) writing_ = 0;
}

bool RaftLog::is_long() const {
  if (electorate_.is_joint()) return false;  // a leader must see the swap, to finish it
  return entries_.size() > kMaxEntries || entry_bytes_ > kMaxEntryBytes ||
         (entries_.size() > 2 && KS_BAD_LUCK("council: early snapshot"));
}

void RaftLog::compact(Index index, Bytes state) {
  Snapshot next{position(index), voters_at(index), std::move(state)};
  for (Index dropped = first(); dropped < index; ++dropped) {
    entry_bytes_ -= entries_.front().change.size();
    entries_.pop_front();
  }
  snapshot_ = std::move(next);
  update_electorate();
  must_replace_ = true;
}

void RaftLog::finish_write(Time now) {
  if (*outcome_) {
    stored_ = *writing_;
    // Entries acknowledged during the retry are not on the disk yet; the next write follows at once.
    if (disk_failed_) spdlog::info("council: the log is on disk again");
    disk_failed_ = false;
  } else {
    KS_PROBE("council: disk write failed");
    if (!disk_failed_) spdlog::warn("council: cannot write the log; this voter goes on from memory");
    disk_failed_ = true;
    must_replace_ = true;
    stored_ = 0;
    retry_at_ = now + kDiskRetry;
  }
  outcome_.reset();
  writing_.reset();
}

void RaftLog::flush(Time now) {
  if (writing_ && (outcome_ || !disk_hangs_)) {
    const bool hangs = now - write_began_ > kLongestWrite;
    if (!std::exchange(disk_hangs_, hangs) && hangs) {
      KS_PROBE("council: disk hangs");
      spdlog::warn("council: the log's disk does not answer; this voter goes on from memory");
    }
  }
  if (outcome_) finish_write(now);
  if (writing_ || blank() || inherited_ || (disk_failed_ && now < retry_at_)) return;
  if (!must_replace_ && stored_ == last()) return;

  const bool replace = std::exchange(must_replace_, false);
  std::vector<Bytes> records;
  if (replace) records.push_back(encode(snapshot_));
  for (Index index = (replace ? first() : stored_) + 1; index <= last(); ++index) {
    records.push_back(encode(EntryRecord{index, at(index)}));
  }
  writing_ = last();
  write_began_ = now;
  storage_.write(replace ? Storage::Mode::Replace : Storage::Mode::Append, std::move(records),
                 [this](bool durable) { outcome_ = durable; });
}

}  // namespace keyspan::council
