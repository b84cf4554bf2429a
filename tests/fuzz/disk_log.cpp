// A council log with any contents: damaged bytes in its file, or records that pass their checksums.

#include <fstream>

#include "council/raft/raft_log.h"
#include "disk/record_file.h"
#include "input.h"

namespace keyspan::fuzz {
namespace {

namespace fs = std::filesystem;

struct Records final : council::Storage {
  std::vector<Bytes> load() override { return records; }
  void write(Mode, std::vector<Bytes>, std::function<void(bool)>) override {}

  std::vector<Bytes> records;
};

struct Folder {
  Folder() { fs::create_directory(path); }
  ~Folder() {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  }

  fs::path path = fs::temp_directory_path() / ("keyspan-fuzz-" + std::to_string(getpid()));
};

void read_log(council::Storage& storage) {
  council::RaftLog log(storage);
  log.position(log.last());
  log.voters();
}

}  // namespace

void run(Input input) {
  if (input.value<uint8_t>() % 2 == 0) {
    Records storage;
    while (!input.empty()) storage.records.push_back(to_bytes(input.piece()));
    return read_log(storage);
  }
  static const Folder folder;
  static os::EventLoop loop;
  std::ofstream(folder.path / "council.log") << "keyspan council log, format 1\n" << input.rest();
  disk::RecordFile file(loop, folder.path);
  read_log(file);
}

}  // namespace keyspan::fuzz
