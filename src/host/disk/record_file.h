#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>

#include "council/raft/storage.h"
#include "os/event_loop.h"

namespace keyspan::disk {

struct Records {
  std::vector<Bytes> all;
  bool is_copy = false;
};

// The records in a data folder's log, if it has one. Throws, with a cause and a remedy, if the log cannot be
// read or is of an unknown format.
Records read_records(const std::filesystem::path& folder);

// The council's storage: one file of checksummed records in the data folder. Writes and fsync run on
// another thread, and `done` is called from the loop.
class RecordFile final : public council::Storage {
 public:
  // Makes the folder if need be, and locks it. Throws like read_records(), or if another agent has it.
  RecordFile(os::EventLoop& loop, const std::filesystem::path& folder);

  // Waits a few seconds for a write. After that the writer, with the lock, is left to end with the process.
  ~RecordFile() override;

  std::vector<Bytes> load() override { return std::move(loaded_.all); }
  bool is_copy() const override { return loaded_.is_copy; }
  void write(Mode mode, std::vector<Bytes> records, std::function<void(bool durable)> done) override;

 private:
  struct Writer;

  std::unique_ptr<Writer> writer_;
  Records loaded_;
  std::shared_future<std::string> last_write_;  // what went wrong, if anything
};

}  // namespace keyspan::disk
