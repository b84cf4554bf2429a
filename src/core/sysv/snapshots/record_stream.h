#pragma once

// How records follow each other in a snapshot's file. Each one's checksum also covers all before it and the
// file's number, so no record or file can be left out, repeated or exchanged unnoticed.

#include <functional>
#include <optional>
#include <span>

#include "sysv/snapshots/records.h"

namespace keyspan::snapshot {

inline constexpr size_t kLargestRecord = 4 << 20;

class RecordWriter {
 public:
  using Sink = std::function<void(const Bytes&)>;

  // `number` is that of the Part, or 0 for the main file.
  RecordWriter(uint64_t number, Sink sink);

  // The last must be End.
  void write(const Record& record);

 private:
  Sink sink_;
  uint64_t checksum_;
};

// Throws std::runtime_error with what is wrong, as in "is cut short".
class RecordReader {
 public:
  // Fills the buffer, unless the input ends first, and returns the count.
  using Source = std::function<size_t(std::span<char>)>;

  RecordReader(uint64_t number, Source source);

  // Empty at the End.
  std::optional<Record> next();

 private:
  void read(void* data, size_t size);

  Source source_;
  uint64_t checksum_;
};

}  // namespace keyspan::snapshot
