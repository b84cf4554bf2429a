#pragma once

#include <poll.h>

#include <deque>
#include <map>
#include <span>

#include "os/fd.h"
#include "spread/channel.h"

namespace keyspan::spread {

// The stand-in's side of the forwarded pipes, terminals and sockets. It makes the worker's calls on them
// without waiting, writes its late output, and tells the runner when they become ready.
class RealPipes {
 public:
  explicit RealPipes(Send send) : send_(std::move(send)) {}

  void add(uint32_t stream, os::Fd file, bool is_input);

  FileAnswer serve(PipeCall& call);
  void on_data(Data data);

  // Adds what to poll for. serve() takes those entries afterwards.
  void watch(std::vector<pollfd>& watched) const;
  void serve(std::span<const pollfd> polled);

  bool has_unwritten() const;

  // Late output goes page by page, and so can take twice the room that the worker's writes would have. Call
  // this as the worker ends, since its master may wait before it reads.
  void make_room() const;

  // Its descriptor, unless a splice from that could overtake bytes that are kept here.
  std::optional<int> source_for_splice(uint32_t stream) const;

 private:
  struct Pipe {
    os::Fd file;
    short direction = 0;  // POLLIN or POLLOUT
    uint32_t told = 0;    // the events that the runner knows of
    std::deque<Data> late;
    uint32_t unreported = 0;  // of what has been written
    std::string put_back;     // by a splice whose write has failed; the next reads get it
  };

  int64_t run(PipeCall& call, std::string& bytes);
  int64_t transfer(const PipeCall& call, std::string& bytes);
  void write_late_output(uint32_t stream);
  void look(uint32_t stream);
  void tell(uint32_t stream, uint32_t events);

  const Send send_;
  std::map<uint32_t, Pipe> pipes_;
};

}  // namespace keyspan::spread
