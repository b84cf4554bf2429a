#pragma once

#include <poll.h>

#include <deque>
#include <functional>
#include <map>
#include <span>

#include "os/event_loop.h"
#include "os/fd.h"
#include "os/spare_cores.h"
#include "spread/channel.h"
#include "spread/eagerness.h"

namespace keyspan::spread {

// One side of a worker's forwarded pipes and terminals. It reads sources and writes sinks, in pieces of at
// most PIPE_BUF that it never splits, so that the writes of several workers to one pipe stay whole.
class Streams {
 public:
  // wait() calls `before_read` before it reads a source.
  explicit Streams(
      Channel& channel, std::function<void()> before_read = [] {})
      : channel_(channel), before_read_(std::move(before_read)) {}

  void add_source(uint32_t stream, os::Fd file, bool on_demand = false);
  void add_sink(uint32_t stream, os::Fd file);

  // A source that the worker writes.
  void add_output(uint32_t stream, os::Fd pipe);

  // Sends bytes as if they had come through an output's pipe. False if its reader is far behind, or gone.
  bool send_output(uint32_t stream, std::string_view bytes);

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

  // Whether the worker has left shared input unread, or read a preview of what another process took.
  bool has_spoiled_input() const { return has_spoiled_input_; }

  // -1 once it is closed.
  int sink(uint32_t stream) const;

 private:
  struct Source {
    os::Fd file;
    bool on_demand = false;
    size_t wanted = 0;
    int64_t in_flight = 0;
    bool previews = false;
    std::string last_preview;
  };

  struct Sink {
    os::Fd file;
    std::deque<std::string> pieces;
    int64_t unwritten = 0;
    uint32_t unreported = 0;  // of what has been written
  };

  void poll_eagerly(std::span<pollfd> watched, int timeout_ms);
  void read_piece(uint32_t stream);
  void write_pieces(uint32_t stream);
  void break_sink(uint32_t stream);

  Channel& channel_;
  std::function<void()> before_read_;
  std::map<uint32_t, Source> sources_;
  std::map<uint32_t, Sink> sinks_;
  bool has_spoiled_input_ = false;
  os::SystemClock clock_;
  Eagerness eagerness_;
  os::SpareCores spare_cores_{clock_};
};

}  // namespace keyspan::spread
