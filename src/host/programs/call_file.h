#pragma once

#include <absl/container/flat_hash_map.h>

#include "abi/slot.h"
#include "base/bytes.h"
#include "fuse/answerer.h"
#include "fuse/mount.h"
#include "os/bounded_call.h"

namespace keyspan::programs {

// A call's ioctl, in which the kernel holds its thread.
struct Ioctl {
  fuse::RequestId request = 0;
  pid_t thread = 0;  // the host tid
  Ticket ticket = 0;
  uint32_t room = 0;         // for output
  uintptr_t buffer = 0;      // where that goes
  bool interrupted = false;  // before its call started
};

// The file on which programs make their calls; see abi/slot.h. Each Ioctl needs one answer.
class CallFile final : fuse::Mount, fuse::File {
 public:
  // Its methods may only take note, since catch_up() can be called from anywhere.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_call(const Ioctl& ioctl) = 0;

    // As fuse::File's, but never after the answer. No later signal is reported, not even SIGKILL.
    virtual void on_interrupt(pid_t host_tid) = 0;
  };

  // Throws std::system_error.
  CallFile(os::EventLoop& loop, Listener& listener);

  int descriptor() const { return opened_.get(); }  // all programs share it

  // Sends it to one of a process's own sockets. False if that is taking long.
  bool send_to(uint32_t user, int pidfd, int socket);

  // Takes what the loop has not yet.
  void catch_up() { serve(); }

  // The data must fit.
  void answer(const Ioctl& ioctl, int64_t result, Bytes data = {});
  void answer(const Ioctl& ioctl, const Outcome& outcome);

  // Returns once the kernel has those answers.
  void await_answers() { answerer_.await_answers(); }

  // Fails it with EINTR if a handler runs. Otherwise the kernel makes it again.
  void restart(const Ioctl& ioctl);

  // Fails it as the server's end would, so that its program dies.
  void abort(const Ioctl& ioctl) { end(ioctl, -ECONNABORTED); }

  // The same for every ioctl, open or later.
  void abort();

 private:
  void on_ioctl(fuse::Request request, const fuse_ioctl_in& ioctl) override;
  void on_interrupt(fuse::RequestId request) override;
  void end(const Ioctl& ioctl, int32_t returned);
  void end_soon(const Ioctl& ioctl, int32_t returned, std::span<const std::byte> output);

  Listener& listener_;
  const os::Fd opened_;
  absl::flat_hash_map<fuse::RequestId, pid_t> held_;
  absl::flat_hash_map<uint32_t, os::BoundedCaller> senders_;  // by user
  bool aborted_ = false;
  fuse::Answerer answerer_;
};

}  // namespace keyspan::programs
