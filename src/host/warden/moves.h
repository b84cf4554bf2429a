#pragma once

// News that some process of this machine was moved to another cgroup, which thaws it if it was frozen. No
// file of a cgroup has an event for that.

#include <atomic>
#include <cstdint>

#include "bpf/object.h"
#include "os/fd.h"

namespace keyspan::warden {

// The agent's part. Throws if the kernel refuses.
class MoveWatch {
 public:
  // It serves one warden after another. Old news only makes a warden look once more.
  static const MoveWatch& load();

  // Readable after a move, until Moves::take().
  int ring() const { return object_.map("ring"); }

 private:
  MoveWatch();

  bpf::Object object_;
  os::Fd link_;
};

// The warden's part. It has no heap, so it cannot use libbpf's reader.
class Moves {
 public:
  explicit Moves(int ring);

  bool is_open() const;

  // Whether there was a move since the last call.
  bool take() const {
    const uint64_t written = *written_;
    return taken_->exchange(written) != written;
  }

 private:
  std::atomic<uint64_t>* taken_;
  const std::atomic<uint64_t>* written_;
};

}  // namespace keyspan::warden
