#pragma once

#include <set>

#include "spread/ends/transfers.h"

namespace keyspan::spread {

// A FUSE file system of the runner's, with a file for each that is forwarded. Each open file of it is a
// stream, and stands for one of the stand-in's. It keeps nothing, not even an offset: a call returns once the
// stand-in has made it on the real file. See abi/forwarded_files.h for the calls that need the shim's help.
class RemoteFiles {
 public:
  RemoteFiles(const Launch& launch, OriginCalls& origin, Catches& catches);

  // For the worker, whose first open of each gives the inherited file.
  int folder() const { return root_.get(); }
  static std::string name_of(uint32_t stream) { return &kForwardedPath[1] + std::to_string(stream); }

  // Call serve() when it is readable.
  int device() const { return requests_.device(); }
  void serve(int most_requests = 64);

  void on_ready(const Ready& ready);

  // Calls `done` once the stand-in has closed all that the worker has so far. A close does not wait for its
  // request.
  void when_closed(const std::function<void()>& done);

  // Writes each line once, to the worker's standard error, after the program's name.
  void say(std::string_view line, int32_t flags = 0);

  // Returns when to call again, as for poll.
  int look() { return transfers_.look(); }

  // Fails every call, from now on.
  void disconnect();

  // For a child of the runner's.
  void close_device() { requests_.close_device(); }

 private:
  // By the stand-in's descriptor, which is its handle.
  struct Stream {
    bool is_written = false;  // since it was flushed
    bool may_be_locked = false;
    std::optional<uint64_t> poller;
  };

  void dispatch(const fuse_in_header& header, std::span<const std::byte> body);
  void look_up(uint64_t request, std::string_view name);
  void serve_file(const fuse_in_header& header, std::span<const std::byte> body);
  void open(const fuse_in_header& header, int flags);
  void transfer(const fuse_in_header& header, std::span<const std::byte> body);
  void poll(const fuse_in_header& header, const fuse_poll_in& wanted);
  void control(const fuse_in_header& header, std::span<const std::byte> body);
  void control_terminal(const fuse_in_header& header, const fuse_ioctl_in& wanted);
  void change(const fuse_in_header& header, const fuse_setattr_in& wanted);
  void flush(const fuse_in_header& header, int descriptor);
  void lock(const fuse_in_header& header, const fuse_lk_in& wanted);
  void describe(const fuse_in_header& header);
  void identify(const fuse_in_header& header, std::span<const std::byte> body);
  void close(std::vector<int32_t> descriptors, const std::function<void()>& done);
  void show_closes(bool may_have_some);
  const OpenFile& file_of(const fuse_in_header& header) const;
  int any_descriptor(uint64_t node) const;

  // `done` answers the request, if the call succeeds.
  void ask(const fuse_in_header& header, FileCall call, OriginCalls::Done done = nullptr);

  const Launch& launch_;
  OriginCalls& origin_;
  Catches& catches_;
  Requests requests_;
  Transfers transfers_{requests_, origin_, catches_, [this](std::string_view line) { say(line); }};
  os::Fd root_;
  std::unique_ptr<std::byte[]> buffer_;
  std::map<int, Stream> streams_;
  std::map<uint64_t, std::vector<int>> descriptors_;  // the stand-in's that are open, by node
  std::map<uint64_t, uint64_t> lock_calls_;           // their numbers, by request
  std::vector<int32_t> released_;                     // and not yet sent
  int closes_under_way_ = 0;
  bool shows_closes_ = false;
  std::set<std::string, std::less<>> said_;
};

}  // namespace keyspan::spread
