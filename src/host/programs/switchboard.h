#pragma once

#include <absl/container/node_hash_map.h>

#include <filesystem>
#include <optional>

#include "abi/slot.h"
#include "os/event_loop.h"
#include "os/foreign.h"
#include "programs/shared_memory.h"

namespace keyspan::programs {

struct Thread;

// Finds the slots that need a look, at a cost that grows with the calls and the users but not the slots.
class Switchboard {
 public:
  struct Line {
    uint32_t uid = 0;
    uint32_t index = 0;  // in the user's bell
  };

  Switchboard(os::EventLoop& loop, const std::filesystem::path& doorbell);

  // Empty if the user has too many. Throws std::system_error.
  std::optional<Line> connect(uint32_t uid, Thread& thread);
  void disconnect(Line line);
  int bell_descriptor(Line line) const { return users_.at(line.uid).bell.descriptor(); }

  // Appends the threads whose slots are marked, and clears the marks.
  void collect(std::vector<Thread*>& marked);

  // Asks programs to ring the doorbell from now on. Returns when to look again in any case.
  Time prepare_to_sleep(Time now);
  void awake();

  // Tells threads whether to poll for their results.
  void set_polling(bool polling);

 private:
  struct User {
    SharedMemory<Bell> bell{"keyspan-bell", sizeof(Bell)};
    std::vector<Thread*> threads;  // null where free
    std::vector<uint32_t> free;
  };

  bool any_marked() const;
  void hang_doorbell();
  void answer(Time now);

  os::EventLoop& loop_;
  const std::filesystem::path path_;
  absl::node_hash_map<uint32_t, User> users_;
  os::ForeignFd doorbell_;
  os::EventLoop::Watch watch_;
  uint32_t sleeps_ = 1;  // always odd
  bool asleep_ = false;
  Time nap_until_;
  Time next_message_;
};

}  // namespace keyspan::programs
