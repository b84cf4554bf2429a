#include "os/disposal.h"

#include <semaphore.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include "os/foreign.h"
#include "os/packet.h"
#include "os/start_thread.h"

namespace keyspan::os {
namespace {

// Files wait for the thread in a socket, where they take up no descriptor.
class Chute {
 public:
  Chute() {
    std::array<int, 2> ends{};
    must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
    top_ = Fd(ends[0]);
    bottom_ = Fd(ends[1]);
    setsockopt(top_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kRoom, sizeof(kRoom));
    sem_init(&closed_, 0, 0);
    start_thread([this] { return std::thread([this] { empty(); }); }).detach();
  }

  // Leaves the descriptor alone if there is no room.
  void drop(Fd& descriptor) {
    if (!send_packet(top_.get(), "", 1, std::array{descriptor.get()})) return;
    close(descriptor.release());
    sem_post(&closed_);
  }

 private:
  static constexpr int kRoom = 1 << 29;  // bytes, for a million files

  [[noreturn]] void empty() {
    // Stuck with the agent's descriptors, this thread would keep its ports open after its end.
    if (close_range(bottom_.get() + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0) close_range(0, bottom_.get() - 1, 0);
    for (;;) {
      if (sem_wait(&closed_) != 0) continue;
      const Impatience impatience;
      recv(bottom_.get(), nullptr, 0, MSG_DONTWAIT);
    }
  }

  Fd top_;
  Fd bottom_;
  sem_t closed_{};  // counts the files of which the chute has the agent's last copy
};

}  // namespace

void dispose_of(Fd descriptor) {
  try {
    static Chute& chute = *new Chute;  // its thread outlives main
    chute.drop(descriptor);
  } catch (const std::system_error&) {
    warn_sparingly("a user's file is closed on the agent's own thread, for lack of another");
  }
  if (!descriptor) return;
  const Impatience impatience;
  descriptor = {};
}

}  // namespace keyspan::os
