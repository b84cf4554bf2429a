// One process's record. It is a mapped file, so what is written survives SIGKILL at any instruction.
#pragma once

#include <csignal>
#include <filesystem>

#include "history/record.h"

namespace history {

// Monotonic time. With `use_wall_clock` it starts at the Unix time, and does not follow later jumps.
void use_wall_clock();
Nanos now();
void sleep_until(Nanos time);

// SIGUSR1 only interrupts; SIGTERM and SIGINT also ask the process to stop.
void catch_signals();
bool stopping();

class Journal {
 public:
  Journal(const std::filesystem::path& folder, const Header& header);
  Journal(const Journal&) = delete;
  Journal& operator=(const Journal&) = delete;
  ~Journal();

  Header& header() { return *header_; }

  // The call is in flight from begin() to end(). Its results go into the returned record in between.
  Record& begin(const Record& call);
  void end(Record& record, int error);

  void complain(Complaint what, uint32_t object, uint64_t value, uint64_t extra = 0);

 private:
  Record& next();

  int file_;
  Header* header_;
  size_t count_ = 0;
  size_t room_ = 0;
  sig_atomic_t signals_at_begin_ = 0;
};

}  // namespace history
