#include "cli/snapshot_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <regex>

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

std::set<fs::path> files_like(const fs::path& folder, const std::string& pattern) {
  const std::regex name(pattern);
  std::set<fs::path> found;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (std::regex_match(file.filename().string(), name)) found.insert(file);
  }
  return found;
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

os::Fd make_file(const fs::path& path) {
  return os::Fd(
      os::must(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), cannot("write", path)));
}

}  // namespace

os::Fd open_part(const fs::path& folder, uint64_t number, const Ownership& expected) {
  const fs::path path = path_of(folder, number);
  struct stat status{};
  os::Fd file = open_regular(path, O_WRONLY | O_NOFOLLOW, status);
  if (status.st_size != 0 || status.st_nlink != 1 || status.st_uid != expected.owner ||
      status.st_mode != expected.mode)
    throw std::runtime_error(
        fmt::format("{:?} is not the file that was made for the snapshot", path.string()));
  return file;
}

void read_snapshot_file(const fs::path& folder, uint64_t number, bool trusts,
                        const std::function<void(snapshot::Record)>& take) {
  const fs::path path = path_of(folder, number);
  struct stat status{};
  const bool is_wary = geteuid() == 0 && !trusts;
  // A link could lead to a user's file that looks like root's, as some in /proc do.
  if (is_wary && fs::is_symlink(path))
    throw std::runtime_error(
        fmt::format("{:?} is a link, which root follows only with --trust", path.string()));
  const os::Fd file = open_regular(path, O_RDONLY | (is_wary ? O_NOFOLLOW : 0), status);
  if (is_wary && (status.st_uid != 0 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)) {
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

SnapshotFile::SnapshotFile(os::Fd file, const fs::path& folder, uint64_t number)
    : failure_(cannot("write", path_of(folder, number))),
      file_(std::move(file)),
      records_(number, std::bind_front(&SnapshotFile::append, this)) {
  std::signal(SIGXFSZ, SIG_IGN);
}

void SnapshotFile::append(Bytes bytes) {
  unsynced_ += bytes.size();
  while (!bytes.empty()) os::must(os::write_some(file_.get(), bytes) ? 0 : -1, failure_);
  if (unsynced_ < kSyncStride) return;
  sync_file_range(file_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  unsynced_ = 0;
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
  // Where locks work, the later of two commands fails, and not the earlier. No file depends on that.
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw std::runtime_error(fmt::format("another snapshot is being written to {:?}", folder_.string()));
  sweep();
  uint64_t number = 0;
  os::must(getentropy(&number, sizeof number), "cannot get random bytes");
  draft_ = folder_ / fmt::format("{}.new-{:016x}", kMainName, number);
  os::Fd file = make_file(draft_);
  struct stat status{};
  os::must(fstat(file.get(), &status), cannot("write", draft_));
  ownership_ = {status.st_uid, status.st_mode};
  main_file_.emplace(std::move(file), folder_, kMainFile);
}

// A rename that has reported an error may still have happened.
NewSnapshot::~NewSnapshot() { remove_unless_named({draft_}, parts_); }

// Removes what earlier snapshots and killed commands have left. A draft is older than its parts, so the
// drafts are listed second.
void NewSnapshot::sweep() const {
  std::set<fs::path> parts = files_like(folder_, fmt::format("{}[0-9a-f]{{16}}", kPartPrefix));
  remove_unless_named(files_like(folder_, fmt::format("{}\\.new(-[0-9a-f]{{16}})?", kMainName)),
                      std::move(parts));
}

// `drafts` has all that could name one of the parts. Once they are gone, no command can commit them, even if
// it still runs. So a part that the main file does not name then will never be needed.
void NewSnapshot::remove_unless_named(const std::set<fs::path>& drafts, std::set<fs::path> parts) const try {
  for (const fs::path& draft : drafts) fs::remove(draft);
  if (!parts.empty() && fs::exists(path_of(folder_, kMainFile))) {
    read_snapshot_file(folder_, kMainFile, true, [&](const snapshot::Record& record) {
      if (const auto* part = std::get_if<snapshot::Part>(&record))
        parts.erase(path_of(folder_, part->number));
    });
  }
  for (const fs::path& part : parts) unlink(part.c_str());
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "keyspan: files that may be left over stay for now: {}\n", error.what());
}

os::Fd NewSnapshot::add_part(uint64_t number) {
  os::Fd file = make_file(path_of(folder_, number));
  parts_.insert(path_of(folder_, number));
  return file;
}

void NewSnapshot::remove_part(uint64_t number) {
  fs::remove(path_of(folder_, number));
  parts_.erase(path_of(folder_, number));
}

// Unlike stat, opening makes NFS ask its server.
uint64_t NewSnapshot::bytes_in_parts() const {
  uint64_t bytes = 0;
  for (const fs::path& part : parts_) {
    struct stat status{};
    open_regular(part, O_RDONLY | O_NOFOLLOW, status);
    bytes += status.st_size;
  }
  return bytes;
}

void NewSnapshot::commit() {
  main_file_->finish();
  sync_folder(folder_);
  if (!fs::exists(draft_))
    throw std::runtime_error(fmt::format("another snapshot has taken over {:?}", folder_.string()));
  fs::rename(draft_, path_of(folder_, kMainFile));
  parts_.clear();
  sync_folder(folder_);
  sweep();
}

}  // namespace keyspan::cli
