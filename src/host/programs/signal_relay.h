#pragma once

#include <absl/container/node_hash_map.h>

#include <csignal>
#include <deque>

#include "programs/server.h"

namespace keyspan::programs {

// Delivers signals from other nodes. For each it starts a process in the node's pid namespace, with the
// sender's pid and user ids, that sends the signal and exits. So the kernel finds the target, makes its own
// permission check, and fills in si_pid and si_uid. See relay_mark.h.
class SignalRelay {
 public:
  static constexpr size_t kMaxDeliveries = 4096;

  SignalRelay(os::EventLoop& loop, int pid_namespace);

  // Waits for the relays, so the node must no longer hold exits.
  ~SignalRelay();

  void deliver(const Signal& signal, std::function<void(int error)> done);

  // Calls `borrow` when no relay has the pid, and gives it to none until the loan is dropped.
  using Borrow = std::function<void(std::shared_ptr<void> loan)>;
  void lend(int32_t pid, Borrow borrow);

 private:
  struct Delivery {
    Signal signal;
    std::function<void(int)> done;
    Borrow borrow;  // in place of the others
  };

  // One pid can be used by one process at a time.
  struct Sender {
    std::deque<Delivery> deliveries;  // the first is under way
    siginfo_t info{};
    pid_t relay = 0;
    os::Fd pidfd;
    os::EventLoop::Watch watch;
  };

  void enqueue(int32_t pid, Delivery delivery);
  int spawn(Sender& sender);
  void run_next(int32_t pid);
  void finish_first(Sender& sender, int error);

  os::EventLoop& loop_;
  const int pid_namespace_;
  std::vector<pid_t> unwatched_;  // killed, and yet to be reaped
  absl::node_hash_map<int32_t, Sender> senders_;
  size_t deliveries_ = 0;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace keyspan::programs
