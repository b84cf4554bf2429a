#pragma once

// A snapshot's files: a main one, and the parts that it names. Errors are thrown, and name the file.

#include <filesystem>
#include <set>

#include "os/fd.h"
#include "sysv/snapshots/record_stream.h"

namespace keyspan::cli {

inline constexpr uint64_t kMainFile = 0;  // in place of a part's number

// Calls `take` with each record of a file. Unless `trusts`, root refuses one that others could have written.
void read_snapshot_file(const std::filesystem::path& folder, uint64_t number, bool trusts,
                        const std::function<void(snapshot::Record)>& take);

struct Ownership {
  uint32_t owner = 0;
  uint32_t mode = 0;
};

// Opens a part that a NewSnapshot has made, perhaps on another machine, unless someone has replaced it.
os::Fd open_part(const std::filesystem::path& folder, uint64_t number, const Ownership& expected);

// Fills one of a NewSnapshot's files.
class SnapshotFile {
 public:
  SnapshotFile(os::Fd file, const std::filesystem::path& folder, uint64_t number);

  void write(const snapshot::Record& record) { records_.write(record); }

  // Returns once it is on the disk.
  void finish();

 private:
  void append(Bytes bytes);

  const std::string failure_;
  os::Fd file_;
  size_t unsynced_ = 0;
  snapshot::RecordWriter records_;
};

// Replaces the snapshot in a folder, in one step at the end: the renaming of a draft of the main file.
// Without that step it removes its own files.
class NewSnapshot {
 public:
  explicit NewSnapshot(const std::filesystem::path& folder);
  ~NewSnapshot();

  const std::filesystem::path& folder() const { return folder_; }
  SnapshotFile& main_file() { return *main_file_; }
  const Ownership& ownership() const { return ownership_; }

  os::Fd add_part(uint64_t number);
  void remove_part(uint64_t number);
  uint64_t bytes_in_parts() const;

  void commit();

 private:
  void sweep() const;
  void remove_unless_named(const std::set<std::filesystem::path>& drafts,
                           std::set<std::filesystem::path> parts) const;

  const std::filesystem::path folder_;
  std::filesystem::path draft_;
  os::Fd lock_;
  Ownership ownership_;
  std::set<std::filesystem::path> parts_;  // that are not known to be committed
  std::optional<SnapshotFile> main_file_;
};

}  // namespace keyspan::cli
