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
  struct Copy {
    uint32_t user = 0;
    pid_t host_tid = 0;
    uintptr_t address = 0;
    Bytes data;
    std::function<bool()> begins;            // when its turn has come; false drops it
    std::function<void(bool written)> done;  // from poll()
  };

  explicit OutputCopier(os::EventLoop& loop) : pool_(loop) {}

  // It waits while its user has many under way, or no thread can be started.
  void add(Copy copy);
  void poll();

 private:
  enum class Outcome : uint8_t { None, Written, Failed };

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
