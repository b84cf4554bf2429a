#pragma once

#include <poll.h>

#include <map>
#include <span>

#include "os/fd.h"
#include "spread/channel.h"

namespace keyspan::spread {

// The pipes that a worker has in place of its forwarded pipes, terminals and sockets. PipeCalls makes its
// reads and writes, so these only show it the real file's readiness, and show the runner when it has closed
// its last copy. A page of zeros, the mark, makes an input readable or an output full.
//
// With --fast-pipes or io_submit, a write does go into its pipe. That late output is sent on in the pieces
// that it came in.
class LocalPipes {
 public:
  explicit LocalPipes(Channel& channel) : channel_(channel) {}

  // Gives the worker's end.
  os::Fd add(uint32_t stream, bool is_input);

  // By the flags of one of the worker's descriptors. The inherited one has the real file's. One that it has
  // opened again, as /dev/stdout, has its own. So has a terminal, which runtimes take for a pipe and make
  // nonblocking.
  static bool shares_flags(const OpenFile& file, int flags);
  static bool may_wait(const OpenFile& file, int flags, const FileAnswer& latest);

  // For a read of an output or a write to an input, by those flags. The worker can open the other end, as
  // /dev/fd/N, but gets the local pipe's, which leads nowhere.
  static long error_for_other_end(const OpenFile& file, int flags);

  void on_flow(const Flow& flow);

  // False while a call on the real file is known to find nothing to do. The stand-in says when that ends.
  bool may_be_ready(uint32_t stream) const { return pipes_.at(stream).events != 0; }

  // A call that is under way keeps its file open, as in the kernel.
  void begin_call(uint32_t stream);
  void end_call(uint32_t stream) { --pipes_.at(stream).calls; }

  // Adds what to poll for. serve() takes those entries afterwards.
  void watch(std::vector<pollfd>& watched) const;
  void serve(std::span<const pollfd> polled);

  // Sends a piece of late output, or else the close. False if there is neither.
  bool pass_on(uint32_t stream);

  // Sends the late output and the closes so far. Unless `is_last`, it skips those whose readers are far
  // behind.
  void catch_up(bool is_last);

 private:
  struct Pipe {
    os::Fd open(int access) const;

    os::Fd place;  // by which either end can be opened
    os::Fd end;    // the one that is not the worker's, while both real ones are open
    bool is_input = false;
    bool is_marked = false;
    bool is_closed = false;
    uint32_t events = 0;
    int calls = 0;
    int64_t in_flight = 0;
  };

  static void show(Pipe& pipe, uint32_t events);

  Channel& channel_;
  std::map<uint32_t, Pipe> pipes_;
};

}  // namespace keyspan::spread
