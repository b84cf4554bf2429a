#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "pages/memory.h"

namespace keyspan::pager {

// Stores that a signal has taken out of their faults. Tells whether their threads come back to them.
class BrokenStores {
 public:
  void add(const pages::Fault& fault) { stores_.try_emplace({fault.thread, fault.cookie}); }
  bool has(const pages::Fault& fault) const { return stores_.contains({fault.thread, fault.cookie}); }
  void remove(const pages::Fault& fault) { stores_.erase({fault.thread, fault.cookie}); }
  void forget(uint32_t thread);

  // Gives Fault::returns, for a new fault that it has(). `host` is the thread's id on the machine.
  uint32_t count_return(const pages::Fault& fault, pid_t host);

  // Its page has become writable. That ends the store, unless the thread is in a handler.
  void on_mapped(const pages::Fault& fault, pid_t host);

 private:
  struct Store {
    std::optional<size_t> registers;  // their hash
    uint32_t returns = 0;
  };

  absl::btree_map<std::pair<uint32_t, uint64_t>, Store> stores_;  // by thread and cookie
};

}  // namespace keyspan::pager
