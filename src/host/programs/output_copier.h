#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <list>

#include "base/bytes.h"
#include "os/detached_pool.h"

namespace keyspan::programs {

// Writes to held threads' buffers. A program can stall that for ever, so other threads do it.
class OutputCopier {
 public:
  using Transfer = std::function<bool()>;

  struct Copy {
    uint32_t user = 0;
    Transfer transfer;
    std::function<bool()> begins;              // when its turn has come; false drops it
    std::function<void(bool succeeded)> done;  // from poll()
    bool is_fetch = false;
  };

  static Transfer write(pid_t host_tid, uintptr_t address, Bytes data);

  // Brings a buffer's pages to the node, writable and unchanged. It fails if one is lost or only its own
  // process can write it, but not for a bad pointer. It pauses first.
  static Transfer fetch(pid_t host_tid, uintptr_t address, size_t size, Duration pause);

  explicit OutputCopier(os::EventLoop& loop) : pool_(loop) {}

  // It waits while its user has many under way, or no thread can be started.
  void add(Copy copy);
  void poll();

 private:
  enum class Outcome : uint8_t { None, Succeeded, Failed };

  struct Running {
    uint32_t user = 0;
    std::shared_ptr<std::atomic<Outcome>> outcome;
    std::function<void(bool)> done;
  };

  bool start(Copy& copy);  // false if it must wait

  os::DetachedPool pool_;
  std::list<Copy> waiting_;
  std::list<Running> running_;
  absl::flat_hash_map<uint32_t, size_t> running_of_;  // by user
};

}  // namespace keyspan::programs
