#include "disk/record_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cstring>
#include <fstream>
#include <iterator>
#include <stdexcept>
#include <string>
#include <string_view>

#include "os/fd.h"
#include "os/workers.h"

namespace keyspan::disk {
namespace {

// The file is this line, its own Birth, then each record behind a RecordHeader. The number changes with the
// layout of the file or of what the council stores in it. Format 2 differs only in that no member is
// relieved.
constexpr std::string_view kFormatLine = "keyspan council log, format 3\n";
constexpr std::string_view kFormatLineWithoutRelief = "keyspan council log, format 2\n";
constexpr std::string_view kFormatLineWithoutBirth = "keyspan council log, format 1\n";
static_assert(kFormatLine.size() == kFormatLineWithoutBirth.size());

// When a file was made, in nanoseconds, or 0 if its file system does not say. No call sets it, so a copy has
// another.
using Birth = uint64_t;

constexpr char kLogName[] = "council.log";
constexpr Duration kLastWritePatience = 3s;

struct RecordHeader {
  uint64_t size;
  uint64_t checksum;
};

Birth birth_of(const std::filesystem::path& path) {
  struct statx status{};
  os::must(statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status), "stat " + path.string());
  if ((status.stx_mask & STATX_BTIME) == 0) return 0;
  return static_cast<Birth>(status.stx_btime.tv_sec) * 1'000'000'000 + status.stx_btime.tv_nsec;
}

uint64_t checksum(std::string_view record) {
  return XXH3_64bits_withSeed(record.data(), record.size(), record.size());
}

void append_record(std::string& out, const std::string& record) {
  const RecordHeader header{record.size(), checksum(record)};
  out.append(reinterpret_cast<const char*>(&header), sizeof(header));
  out += record;
}

void write_all(int fd, std::string_view data) {
  while (!data.empty()) data.remove_prefix(os::must(::write(fd, data.data(), data.size()), "write"));
}

}  // namespace

Records read_records(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / kLogName;
  if (!std::filesystem::exists(path)) return {};
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), "read " + path.string());
  const std::string contents(std::istreambuf_iterator<char>(file), {});
  if (contents.empty()) return {};
  const bool has_birth = contents.starts_with(kFormatLine) || contents.starts_with(kFormatLineWithoutRelief);
  if (!has_birth && !contents.starts_with(kFormatLineWithoutBirth)) {
    throw std::runtime_error(fmt::format(
        "{} has a format that this keyspand does not know; run the version that wrote it, or remove the file",
        path.string()));
  }
  std::string_view rest = std::string_view(contents).substr(kFormatLine.size());
  Birth noted = 0;
  if (has_birth) rest.remove_prefix(rest.copy(reinterpret_cast<char*>(&noted), sizeof(noted)));
  std::vector<Bytes> records;
  RecordHeader header{};
  while (rest.size() >= sizeof(header)) {
    std::memcpy(&header, rest.data(), sizeof(header));
    const std::string_view record = rest.substr(sizeof(header), header.size);
    if (record.size() != header.size || checksum(record) != header.checksum) break;
    records.push_back(copy_bytes(record.data(), record.size()));
    rest.remove_prefix(sizeof(header) + record.size());
  }
  // What is left is an older log, which the council allows for.
  if (!rest.empty())
    spdlog::warn("{}: ignoring {} torn or damaged bytes at its end", path.string(), rest.size());
  return {std::move(records), noted != 0 && noted != birth_of(path)};
}

struct RecordFile::Writer {
  std::string store(Mode mode, const std::vector<Bytes>& records);

  std::filesystem::path path;
  std::filesystem::path scratch_path;
  os::Fd folder;
  os::Fd file;
  os::Workers thread;  // last, so that it ends first
};

RecordFile::RecordFile(os::EventLoop& loop, const std::filesystem::path& folder)
    : writer_(new Writer{folder / kLogName, folder / "council.log.new", {}, {}, {loop, 1}}) {
  std::filesystem::create_directories(folder);
  writer_->folder =
      os::Fd(os::must(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + folder.string()));
  if (flock(writer_->folder.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(
        fmt::format("another agent is using {}; give each agent a data folder of its own", folder.string()));
  }
  loaded_ = read_records(folder);
  // Starts the thread now, since later the machine may have no task to spare.
  writer_->thread.run([] {}, [] {});
}

RecordFile::~RecordFile() {
  if (!last_write_.valid() || last_write_.wait_for(kLastWritePatience) == std::future_status::ready) return;
  spdlog::warn("{}: the disk does not answer, so the last write is given up", writer_->path.string());
  std::ignore = writer_.release();
}

void RecordFile::write(Mode mode, std::vector<Bytes> records, std::function<void(bool)> done) {
  const auto store = std::make_shared<std::packaged_task<std::string()>>(
      [writer = writer_.get(), mode, records = std::move(records)] { return writer->store(mode, records); });
  last_write_ = store->get_future();
  writer_->thread.run([store] { (*store)(); },
                      [this, outcome = last_write_, done = std::move(done)] {
                        const std::string& error = outcome.get();
                        if (!error.empty()) spdlog::warn("{}: {}", writer_->path.string(), error);
                        done(error.empty());
                      });
}

// It may run while the process ends, so it does not log.
std::string RecordFile::Writer::store(Mode mode, const std::vector<Bytes>& records) {
  const bool replace = mode == Mode::Replace;
  std::string data;
  for (const Bytes& record : records) append_record(data, std::string(record));
  try {
    if (replace) {
      file = os::Fd(
          os::must(open(scratch_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "open"));
      const Birth birth = birth_of(scratch_path);
      data.insert(0, std::string(kFormatLine).append(reinterpret_cast<const char*>(&birth), sizeof(birth)));
    }
    write_all(file.get(), data);
    os::must(fdatasync(file.get()), "sync");
    if (replace) {
      os::must(rename(scratch_path.c_str(), path.c_str()), "rename");
      os::must(fsync(folder.get()), "sync the folder");
    }
    return "";
  } catch (const std::system_error& error) {
    // A log that lacks what its voter goes on to acknowledge is worse than none.
    file = os::Fd();
    unlink(scratch_path.c_str());
    unlink(path.c_str());
    fsync(folder.get());
    return error.what();
  }
}

}  // namespace keyspan::disk
