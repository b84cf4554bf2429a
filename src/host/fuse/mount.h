#pragma once

// A FUSE file system with one folder, served from the event loop. Once the server has read a request, the
// kernel lets its thread neither end, stop nor run a handler until the answer.

#include <linux/fuse.h>
#include <sys/uio.h>

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/slice.h"
#include "os/bounded_call.h"
#include "os/event_loop.h"

namespace keyspan::fuse {

using RequestId = uint64_t;  // never 0, and never reused by a mount
using Handle = uint64_t;     // of an open file; counted up

enum class Purpose : uint8_t {
  Holding,   // only root can open its files, which are endless
  Gate,      // the same, but read-ahead does not wait for its answer
  Listings,  // as in /proc, anyone can read its files, which show no size and refuse splice
};

struct Request {
  RequestId id = 0;
  pid_t thread = 0;   // as the agent's pid namespace numbers it
  Handle handle = 0;  // for a read
};

class Mount;

// A file in the mount's root for as long as this lives. Each request needs one answer through the mount, at
// once or later. By default a flush succeeds and the others fail.
class File {
 public:
  // `open_flags` are FOPEN_*. With FOPEN_NOFLUSH, a close never waits for the server.
  File(Mount& mount, std::string name, uint32_t open_flags);
  File(const File&) = delete;
  virtual ~File();

  virtual uint64_t size() const;
  virtual void on_ioctl(Request request, const fuse_ioctl_in& ioctl);
  virtual void on_read(Request request, uint64_t offset, uint32_t size);
  virtual void on_write(Request request, std::span<const std::byte> data);  // valid during this call
  virtual void on_flush(Request request);
  virtual void on_getxattr(Request request);
  virtual void on_release(Handle) {}  // needs no answer

  // Something has woken the request's thread as a signal does. It comes at most once for a request, to every
  // file, and may follow the answer.
  virtual void on_interrupt(RequestId) {}

 protected:
  Mount& mount() const { return mount_; }

 private:
  friend class Mount;
  Mount& mount_;
  const std::string name_;
  const uint32_t open_flags_;
};

// The mount and its server. It is attached to no folder, so a crash leaves nothing behind.
//
// The loop's thread must reach the files only through serve_during(), or it would wait for itself. So would
// its close of a file without FOPEN_NOFLUSH, or the exit of the last process that shares its descriptors.
class Mount {
 public:
  // Throws std::system_error.
  explicit Mount(os::EventLoop& loop, Purpose purpose = Purpose::Holding);
  Mount(const Mount&) = delete;

  // For openat, or a path through /proc/self/fd.
  int root() const { return root_.get(); }

  // Readable while a request waits. Its last close fails every request with ECONNABORTED, and later ones
  // with ENOTCONN.
  int device() const { return device_.get(); }

  // Closes the device. Later answers are dropped.
  void disconnect();

  // Takes waiting requests, in order and up to a bound or the end of a slice. Not for a File's methods.
  void serve(std::optional<Slice> slice = std::nullopt);

  // Runs `work` on another thread, and serves until it ends. Throws what it throws.
  void serve_during(const std::function<void()>& work);

  // Opens a file by that means.
  os::Fd open(const std::string& name, int flags);

  // Makes a page of the file unread again, in every mapping. That would wait for a read of it that has no
  // answer yet, so another thread does it. False if that is taking long.
  bool drop_page(const File& file, uint64_t offset);

  // The same by this thread, for a page that nobody is using.
  void drop_idle_page(const File& file, uint64_t offset);

  // Tells the kernel that File::size() has grown, into a page that nobody is using. That stays unread.
  void extend(const File& file);

  void answer_ioctl(RequestId request, int32_t result, std::span<const std::byte> data = {});
  void answer_read(RequestId request, std::span<const std::byte> data) { send(request, 0, data); }
  void answer_write(RequestId request, uint32_t size);
  void answer_flush(RequestId request) { send(request, 0); }
  void fail(RequestId request, int error) { send(request, error); }

 private:
  friend class File;

  void take(const fuse_in_header& header, std::span<const std::byte> body);
  void take_for(File& file, const fuse_in_header& header, std::span<const std::byte> body);
  File* file_at(uint64_t node) const;
  uint64_t node_of(const File& file) const;
  fuse_attr status_of(uint64_t node) const;
  void answer_status(const fuse_in_header& header, const fuse_getattr_in& query);
  void list(RequestId request, uint64_t first);
  void look_up(RequestId request, std::string_view name);
  void send(RequestId request, int error, std::span<const std::byte> first = {},
            std::span<const std::byte> second = {});

  template <class Body>
  void answer(RequestId request, const Body& body, std::span<const std::byte> data = {}) {
    send(request, 0, std::as_bytes(std::span(&body, 1)), data);
  }

  const Purpose purpose_;
  Handle last_handle_ = 0;
  os::Fd root_;
  os::Fd device_;
  os::EventLoop::Watch watch_;
  os::BoundedCaller dropper_;
  std::vector<File*> files_;  // by node id, from the first after the root's; null once destroyed
};

// Throws the cause and the remedy if this kernel cannot hold a call for as long as it sleeps.
void check_kernel();

}  // namespace keyspan::fuse
