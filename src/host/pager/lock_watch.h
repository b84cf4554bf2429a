#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

namespace keyspan::pager {

using Users = absl::flat_hash_set<uint32_t>;

// A user who keeps a segment's writable memfd can hold its lock in a write whose buffer never arrives. The
// kernel has no way to wait for that lock with a limit. So the agent's thread makes one of these around each
// use of the lock, and if it or a worker has to wait there, another thread kills the holder.
class LockWatch {
 public:
  // `writers` have been given the memfd.
  explicit LockWatch(const Users& writers);
  LockWatch(const LockWatch&) = delete;
  ~LockWatch();
};

}  // namespace keyspan::pager
