#pragma once

#include <fcntl.h>
#include <linux/fuse.h>

#include <set>
#include <span>

#include "cli/spread/file_calls.h"
#include "os/fd.h"
#include "tracer/guest.h"

namespace keyspan::spread {

// A FUSE file system of the runner's, with one file for each regular file that may be forwarded. It keeps
// nothing: a call returns once the stand-in has made it on the real file.
//
// The kernel tells a FUSE server of no seek. So an inherited file is a stream, whose offset is the real
// file's, and HeldCalls serves its writes, seeks and some reads. One that is opened again, as
// /dev/stdout, has its own offset as usual.
class RemoteFiles {
 public:
  // Among the inherited file's flags. No file that is opened through /proc can have it.
  static constexpr int kInheritedMark = O_NOFOLLOW;

  RemoteFiles(const Launch& launch, OriginCalls& origin, FileCalls& calls, Copier& copier);

  // For the worker, whose first open of each gives the inherited file.
  int folder() const { return root_.get(); }
  static std::string name_of(uint32_t stream) { return "keyspan-" + std::to_string(stream); }

  tracer::Guest::File identity_of(uint32_t stream) const;

  // Whether the worker has closed the inherited file.
  bool is_closed(uint32_t stream) const { return closed_[stream]; }

  // A held call has no reference to its file, so another thread's close does not wait for it. This keeps the
  // stand-in's descriptor open until the call is answered or its thread is killed.
  void keep_open(uint32_t stream, const HeldCall& call);

  // Closes the stand-in's descriptors that are no longer kept. Returns when to call again, as for poll.
  int finish_closes();

  // Call serve() when it is readable.
  int device() const { return device_.get(); }
  void serve();

  // Serves every request that has been made, if one may be a close that frees a lock.
  void catch_up();

  // The kernel answers an io_submit past the end that it knows of by itself. This moves that end out of the
  // way.
  void forget_size(uint32_t stream);

  // Lets a call on a file that has been opened again go on to the kernel.
  void let_go(const HeldCall& call, uint32_t stream, int flags);

  // For mmap and syncfs, of which the kernel tells a FUSE server nothing.
  void serve_mapping(const HeldCall& call, uint32_t stream);
  void sync_all(const HeldCall& call, uint32_t stream);

  // Fails every call, from now on.
  void disconnect() { device_ = {}; }

 private:
  // A write that the kernel has split. It was made whole at its first piece, so the rest only move the
  // offset.
  struct SplitWrite {
    int64_t unasked = 0;
    int64_t unreported = 0;  // of what was written
  };

  void start(uint64_t request);
  void report(const fuse_in_header& header, const fuse_write_in& piece, SplitWrite left);
  void look_up(uint64_t request, std::string_view name);
  void serve_file(const fuse_in_header& header, std::span<const std::byte> body);
  void open(const fuse_in_header& header, int flags);
  void write(const fuse_in_header& header, std::span<const std::byte> body);
  void change(const fuse_in_header& header, const fuse_setattr_in& wanted);
  void flush(const fuse_in_header& header, const fuse_flush_in& closed);
  void lock(const fuse_in_header& header, const fuse_lk_in& wanted);
  void describe(const fuse_in_header& header);
  void identify(const fuse_in_header& header, std::span<const std::byte> body);
  int any_descriptor(uint64_t node) const;

  // `done` answers the request, if the call succeeds.
  void ask(const fuse_in_header& header, FileCall call, OriginCalls::Done done = nullptr);
  void send(uint64_t request, int error, std::span<const std::byte> body = {});

  template <class Body>
  void answer(uint64_t request, const Body& body) {
    send(request, 0, std::as_bytes(std::span(&body, 1)));
  }

  const Launch& launch_;
  OriginCalls& origin_;
  FileCalls& calls_;
  Copier& copier_;
  os::Fd device_;
  os::Fd root_;
  std::unique_ptr<std::byte[]> buffer_;
  std::map<uint64_t, std::vector<int>> descriptors_;  // the stand-in's that are open, by node
  std::map<uint64_t, off_t> described_sizes_;         // by node
  std::map<uint64_t, uint64_t> lock_calls_;           // their numbers, by request
  std::set<std::pair<uint64_t, uint64_t>> lockers_;   // nodes, and processes that may have record locks there
  // By the thread, handle and offset of the next piece.
  std::map<std::tuple<pid_t, uint64_t, uint64_t>, SplitWrite> split_writes_;
  tracer::Guest::Streams ends_moved_;  // by forget_size(), at any time
  tracer::Guest::Streams closed_;
  std::vector<int> closing_;                           // the stand-in's descriptors
  std::map<std::pair<int, pid_t>, HeldCall> keepers_;  // the latest, by such a descriptor and thread
  bool close_may_unlock_ = false;
};

}  // namespace keyspan::spread
