#pragma once

namespace keyspan::pager {

// A user who keeps a segment's writable memfd can hold its lock in a write whose buffer never arrives. The
// kernel has no way to wait for that lock with a limit. So each thread of the agent makes one of these around
// its use of the lock, and if it has to wait there, another thread kills the holder.
class LockWatch {
 public:
  // Starts that thread now, since later the machine may have no task to spare. Throws if it cannot.
  static void prepare();

  explicit LockWatch(int memfd);
  LockWatch(const LockWatch&) = delete;
  ~LockWatch();

 private:
  int memfd_;
};

}  // namespace keyspan::pager
