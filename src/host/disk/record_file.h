#pragma once

#include <filesystem>
#include <functional>

#include "council/storage.h"
#include "os/event_loop.h"
#include "os/fd.h"
#include "os/workers.h"

namespace keyspan::disk {

// The council's storage: one file of checksummed records in the data folder. Writes and fsync run on
// another thread, and `done` is called from the loop.
class RecordFile final : public council::Storage {
 public:
  // Makes the folder if need be, and locks it. Throws, with a cause and a remedy, if another agent has it or
  // the file is of an unknown format.
  RecordFile(os::EventLoop& loop, const std::filesystem::path& folder);

  std::vector<Bytes> load() override { return std::move(loaded_); }
  void write(Mode mode, std::vector<Bytes> records, std::function<void(bool durable)> done) override;

 private:
  void read_records();
  bool store(Mode mode, const std::vector<Bytes>& records);

  std::filesystem::path path_;
  std::filesystem::path scratch_path_;
  os::Fd folder_;
  os::Fd file_;  // the writing thread's
  std::vector<Bytes> loaded_;
  os::Workers writer_;  // last, so that it ends first
};

}  // namespace keyspan::disk
