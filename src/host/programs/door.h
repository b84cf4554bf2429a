#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <filesystem>
#include <functional>
#include <span>

#include "abi/slot.h"
#include "os/descriptors.h"
#include "os/event_loop.h"
#include "os/foreign.h"

namespace keyspan::programs {

// The socket at which threads ask for slots. A connection carries one Hello and one Welcome.
class Door {
 public:
  static constexpr size_t kMaxWaitingPerUser = 2048;
  static constexpr size_t kMaxWaiting = 8192;

  // Answers with welcome() or refuse().
  using Greeter = std::function<void(int socket, const Hello& hello)>;

  Door(os::EventLoop& loop, const std::filesystem::path& path, Greeter greeter);

  static void welcome(int socket, const Welcome& welcome, std::span<const int> descriptors);
  static void refuse(int socket, int error, std::string_view why);

  // Answers every Hello that has been sent. If there is none, that takes one system call and gives false.
  bool catch_up();

  // Call now and then: the door stops accepting when the agent runs out of descriptors.
  void reopen();

 private:
  struct Visitor {
    uint32_t uid = 0;
    os::ForeignFd socket;
    os::DescriptorCharge charge;
  };

  bool attend_some();  // false if nothing was ready
  void accept_some();
  void watch(int socket, int operation, uint32_t events);
  void dismiss(int socket);
  void wait_for_hello(os::ForeignFd socket);
  bool try_to_greet(int socket);

  Greeter greeter_;
  os::ForeignFd listener_;
  os::Fd ready_;  // an epoll of the listener and the visitors
  os::EventLoop::Watch watch_;
  bool shut_ = false;
  absl::node_hash_map<int, Visitor> waiting_;
  absl::flat_hash_map<uint32_t, size_t> waiting_per_user_;
};

}  // namespace keyspan::programs
