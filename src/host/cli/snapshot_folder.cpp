#include "cli/snapshot_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>

#include "os/write_bytes.h"

namespace keyspan::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kMainName[] = "keyspan-snapshot";
constexpr char kPartPrefix[] = "keyspan-pages-";

// The disk starts on each stretch of this size while the next is written.
constexpr size_t kSyncStride = 8 << 20;

fs::path path_of(const fs::path& folder, uint64_t number) {
  return folder / (number == kMainFile ? kMainName : fmt::format("{}{:016x}", kPartPrefix, number));
}

fs::path draft_of(const fs::path& folder, uint64_t number) {
  return path_of(folder, number) += number == kMainFile ? ".new" : "";
}

std::string cannot(const char* verb, const fs::path& path) {
  return fmt::format("cannot {} {:?}", verb, path.string());
}

void sync_folder(const fs::path& folder) {
  const os::Fd file(
      os::must(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), cannot("open", folder)));
  os::must(fsync(file.get()), cannot("sync", folder));
}

// It does not wait for the other end of a FIFO.
os::Fd open_regular(const fs::path& path, int flags, struct stat& status) {
  os::Fd file(os::must(open(path.c_str(), flags | O_NONBLOCK | O_CLOEXEC), cannot("open", path)));
  os::must(fstat(file.get(), &status), cannot("open", path));
  if (!S_ISREG(status.st_mode))
    throw std::runtime_error(fmt::format("{:?} is no regular file", path.string()));
  return file;
}

os::Fd open_draft(const fs::path& path) {
  struct stat status{};
  os::Fd file = open_regular(path, O_WRONLY | O_NOFOLLOW, status);
  if (status.st_size != 0 || status.st_nlink != 1)
    throw std::runtime_error(
        fmt::format("{:?} is not the file that was made for the snapshot", path.string()));
  std::signal(SIGXFSZ, SIG_IGN);
  return file;
}

}  // namespace

void read_snapshot_file(const fs::path& folder, uint64_t number, bool trusts,
                        const std::function<void(snapshot::Record)>& take) {
  const fs::path path = path_of(folder, number);
  struct stat status{};
  const os::Fd file = open_regular(path, O_RDONLY, status);
  if (geteuid() == 0 && !trusts && (status.st_uid != 0 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)) {
    throw std::runtime_error(
        fmt::format("others than root can write {:?}, and could have put any user's objects in it; let its "
                    "owner restore it, "
                    "or use --trust",
                    path.string()));
  }
  const auto fill = [&](std::span<char> buffer) {
    size_t done = 0;
    while (done < buffer.size()) {
      const ssize_t count = os::must(read(file.get(), &buffer[done], buffer.size() - done), "cannot be read");
      if (count == 0) break;
      done += count;
    }
    return done;
  };
  std::optional<snapshot::RecordReader> reader;
  const auto next = [&] {
    try {
      if (!reader) reader.emplace(number, fill);
      return reader->next();
    } catch (const std::runtime_error& flaw) {
      throw std::runtime_error(fmt::format("{:?} {}", path.string(), flaw.what()));
    }
  };
  while (std::optional<snapshot::Record> record = next()) take(std::move(*record));
}

SnapshotFile::SnapshotFile(const fs::path& folder, uint64_t number)
    : failure_(cannot("write", draft_of(folder, number))),
      file_(open_draft(draft_of(folder, number))),
      records_(number, std::bind_front(&SnapshotFile::append, this)) {}

void SnapshotFile::append(Bytes bytes) {
  unsynced_ += bytes.size();
  while (!bytes.empty()) os::must(os::write_some(file_.get(), bytes) ? 0 : -1, failure_);
  if (unsynced_ < kSyncStride) return;
  sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  unsynced_ = 0;
}

SnapshotFile::Mark SnapshotFile::mark() const {
  return {os::must(lseek(file_.get(), 0, SEEK_CUR), failure_), records_};
}

void SnapshotFile::go_back_to(const Mark& mark) {
  os::must(ftruncate(file_.get(), mark.offset), failure_);
  os::must(lseek(file_.get(), mark.offset, SEEK_SET), failure_);
  records_ = mark.records;
}

void SnapshotFile::finish() {
  write(snapshot::End());
  os::must(fsync(file_.get()), failure_);
  os::must(close(file_.release()), failure_);
}

NewSnapshot::NewSnapshot(const fs::path& folder) : folder_(fs::absolute(folder)) {
  if (mkdir(folder_.c_str(), 0700) == 0) {
    sync_folder(folder_ / "..");
  } else if (errno != EEXIST) {
    os::must(-1, cannot("make the folder", folder_));
  }
  const fs::path lock = path_of(folder_, kMainFile) += ".lock";
  lock_ = os::Fd(os::must(open(lock.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600),
                          cannot("write in", folder_)));
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw std::runtime_error(fmt::format("another snapshot is being written to {:?}", folder_.string()));
  if (fs::exists(fs::symlink_status(draft_of(folder_, kMainFile)))) remove_unfinished();
  make_file(kMainFile);
  main_file_.emplace(folder_, kMainFile);
}

NewSnapshot::~NewSnapshot() {
  for (const fs::path& file : files_) unlink(file.c_str());
}

// What a killed command left may fill the room that this one needs.
void NewSnapshot::remove_unfinished() {
  try {
    std::set<fs::path> named;
    if (fs::exists(path_of(folder_, kMainFile))) {
      read_snapshot_file(folder_, kMainFile, true, [&](const snapshot::Record& record) {
        if (const auto* part = std::get_if<snapshot::Part>(&record))
          named.insert(path_of(folder_, part->number));
      });
    }
    remove_parts_except(named);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "keyspan: an unfinished snapshot's files stay for now: {}\n", error.what());
  }
  fs::remove(draft_of(folder_, kMainFile));
}

void NewSnapshot::remove_parts_except(const std::set<fs::path>& kept) const {
  for (const fs::path& file : fs::directory_iterator(folder_)) {
    if (file.filename().string().starts_with(kPartPrefix) && !kept.contains(file)) unlink(file.c_str());
  }
}

void NewSnapshot::make_file(uint64_t number) {
  const fs::path path = draft_of(folder_, number);
  const os::Fd file(
      os::must(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), cannot("write", path)));
  files_.insert(path);
}

uint64_t NewSnapshot::add_part() {
  uint64_t number = kMainFile;
  while (number == kMainFile) os::must(getentropy(&number, sizeof number), "cannot get random bytes");
  make_file(number);
  return number;
}

void NewSnapshot::remove_part(uint64_t number) {
  fs::remove(path_of(folder_, number));
  files_.erase(path_of(folder_, number));
}

uint64_t NewSnapshot::bytes_in_parts() const {
  uint64_t bytes = 0;
  for (const fs::path& file : files_) {
    if (file != draft_of(folder_, kMainFile)) bytes += fs::file_size(file);
  }
  return bytes;
}

// The parts of the snapshot before go last.
void NewSnapshot::commit() {
  main_file_->finish();
  sync_folder(folder_);
  fs::rename(draft_of(folder_, kMainFile), path_of(folder_, kMainFile));
  const std::set<fs::path> own = std::exchange(files_, {});
  sync_folder(folder_);
  remove_parts_except(own);
}

}  // namespace keyspan::cli
