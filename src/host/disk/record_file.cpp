#include "disk/record_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <xxhash.h>

#include <cstring>
#include <fstream>
#include <iterator>
#include <stdexcept>
#include <string>
#include <string_view>

namespace keyspan::disk {
namespace {

// The file is this line, then each record behind a RecordHeader. The number changes with the layout of the
// file or of what the council stores in it.
constexpr std::string_view kFormatLine = "keyspan council log, format 1\n";

struct RecordHeader {
  uint64_t size;
  uint64_t checksum;
};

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

RecordFile::RecordFile(os::EventLoop& loop, const std::filesystem::path& folder)
    : path_(folder / "council.log"), scratch_path_(folder / "council.log.new"), writer_(loop, 1) {
  std::filesystem::create_directories(folder);
  folder_ =
      os::Fd(os::must(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + folder.string()));
  if (flock(folder_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(
        fmt::format("another agent is using {}; give each agent a data folder of its own", folder.string()));
  }
  read_records();
  writer_.run([] {}, [] {});  // starts its thread now, since later the machine may have no task to spare
}

void RecordFile::read_records() {
  if (!std::filesystem::exists(path_)) return;
  std::ifstream file(path_, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), "read " + path_.string());
  const std::string contents(std::istreambuf_iterator<char>(file), {});
  if (contents.empty()) return;
  if (!contents.starts_with(kFormatLine)) {
    throw std::runtime_error(fmt::format(
        "{} has a format that this keyspand does not know; run the version that wrote it, or remove the file",
        path_.string()));
  }
  std::string_view rest = std::string_view(contents).substr(kFormatLine.size());
  RecordHeader header{};
  while (rest.size() >= sizeof(header)) {
    std::memcpy(&header, rest.data(), sizeof(header));
    const std::string_view record = rest.substr(sizeof(header), header.size);
    if (record.size() != header.size || checksum(record) != header.checksum) break;
    loaded_.push_back(copy_bytes(record.data(), record.size()));
    rest.remove_prefix(sizeof(header) + record.size());
  }
  // What is left is an older log, which the council allows for.
  if (!rest.empty())
    spdlog::warn("{}: ignoring {} torn or damaged bytes at its end", path_.string(), rest.size());
}

void RecordFile::write(Mode mode, std::vector<Bytes> records, std::function<void(bool)> done) {
  const auto durable = std::make_shared<bool>();
  writer_.run([this, mode, durable, records = std::move(records)] { *durable = store(mode, records); },
              [durable, done = std::move(done)] { done(*durable); });
}

bool RecordFile::store(Mode mode, const std::vector<Bytes>& records) {
  const bool replace = mode == Mode::Replace;
  std::string data(replace ? kFormatLine : "");
  for (const Bytes& record : records) append_record(data, std::string(record));
  try {
    if (replace) {
      file_ = os::Fd(
          os::must(open(scratch_path_.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600), "open"));
    }
    write_all(file_.get(), data);
    os::must(fdatasync(file_.get()), "sync");
    if (replace) {
      os::must(rename(scratch_path_.c_str(), path_.c_str()), "rename");
      os::must(fsync(folder_.get()), "sync the folder");
    }
    return true;
  } catch (const std::system_error& error) {
    // A log that lacks what its voter goes on to acknowledge is worse than none.
    spdlog::warn("{}: {}", path_.string(), error.what());
    file_ = os::Fd();
    unlink(scratch_path_.c_str());
    unlink(path_.c_str());
    fsync(folder_.get());
    return false;
  }
}

}  // namespace keyspan::disk
