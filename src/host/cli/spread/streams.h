#pragma once

#include <poll.h>

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <span>

#include "os/fd.h"
#include "spread/channel.h"

namespace keyspan::spread {

// One side of a worker's forwarded files. It reads sources and writes sinks, in pieces of at most PIPE_BUF
// that it never splits, so that the writes of several workers to one pipe stay whole. Pieces for a regular
// file are larger, since Linux keeps every write to one whole.
class Streams {
 public:
  // wait() calls `before_read` before it reads a source.
  explicit Streams(
      Channel& channel, std::function<void()> before_read = [] {})
      : channel_(channel), before_read_(std::move(before_read)) {}

  void add_source(uint32_t stream, os::Fd file, bool on_demand = false);
  void add_sink(uint32_t stream, os::Fd file);

  // A source that the worker writes. For a regular file, its end must have kFilePipeFlags.
  void add_output(uint32_t stream, os::Fd pipe, bool is_for_file);

  // Ignores what is not about a stream.
  void on_message(Message& message);

  // Polls `others` along with its own files, and serves those.
  void wait(std::span<pollfd> others, int timeout_ms = -1);

  // Sends a piece of each source that has one, whatever the window.
  void read_last_pieces();

  // Sends what the outputs hold, and their ends, unless their readers are far behind.
  void catch_up();

  void close_sources() { sources_.clear(); }
  bool has_unwritten() const;

  // Why output for a regular file was lost, or 0.
  int file_error() const { return file_error_; }

  // -1 once it is closed.
  int sink(uint32_t stream) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Source {
    os::Fd file;
    bool on_demand = false;
    size_t wanted = 0;
    int64_t in_flight = 0;
    bool is_for_file = false;
    std::string open_write;  // whole pages, which more of the same write may follow
    size_t packets = 0;      // since the pipe was last seen empty
    Clock::time_point read_at;
  };

  struct Sink {
    os::Fd file;
    bool is_regular = false;
    std::deque<std::string> pieces;
    int64_t unwritten = 0;
  };

  void read_piece(uint32_t stream, bool is_urgent = false);
  void read_writes(uint32_t stream, bool is_urgent);
  bool has_room(const Source& source) const;
  void write_pieces(uint32_t stream);
  void break_sink(uint32_t stream);

  Channel& channel_;
  std::function<void()> before_read_;
  std::map<uint32_t, Source> sources_;
  std::map<uint32_t, Sink> sinks_;
  int file_error_ = 0;
};

}  // namespace keyspan::spread
