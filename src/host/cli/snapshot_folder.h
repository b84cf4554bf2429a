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

// Fills a file that a NewSnapshot has made, perhaps on another machine.
class SnapshotFile {
 public:
  SnapshotFile(const std::filesystem::path& folder, uint64_t number);

  void write(const snapshot::Record& record) { records_.write(record); }

  // A place between two records. Going back to it drops all that was written since.
  struct Mark {
    off_t offset;
    snapshot::RecordWriter records;
  };
  Mark mark() const;
  void go_back_to(const Mark& mark);

  // Returns once it is on the disk.
  void finish();

 private:
  void append(Bytes bytes);

  const std::string failure_;
  os::Fd file_;
  size_t unsynced_ = 0;
  snapshot::RecordWriter records_;
};

// Replaces the snapshot in a folder, in one step at the end. Without that step it removes its own files.
class NewSnapshot {
 public:
  explicit NewSnapshot(const std::filesystem::path& folder);
  ~NewSnapshot();

  const std::filesystem::path& folder() const { return folder_; }
  SnapshotFile& main_file() { return *main_file_; }

  // Makes an empty part, and gives its number.
  uint64_t add_part();
  void remove_part(uint64_t number);
  uint64_t bytes_in_parts() const;

  void commit();

 private:
  void make_file(uint64_t number);
  void remove_unfinished();
  void remove_parts_except(const std::set<std::filesystem::path>& kept) const;

  const std::filesystem::path folder_;
  os::Fd lock_;
  std::set<std::filesystem::path> files_;  // that are not committed
  std::optional<SnapshotFile> main_file_;
};

}  // namespace keyspan::cli
