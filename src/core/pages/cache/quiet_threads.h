#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "model/lazy_segments.h"
#include "model/sync_call.h"
#include "pages/memory.h"

namespace keyspan::pages {

// Spares the predictors the calls of threads that have stopped faulting. In strict segments nothing is
// fetched ahead of a call, and only a thread's last call bears on its next fault. So that one is kept until
// then.
class QuietThreads {
 public:
  struct Untold {
    SyncCall call;
    std::optional<bool> succeeded;  // once it has ended
  };

  // True if the predictors need not hear of it.
  bool begin_call(const SyncCall& call) {
    const auto found = threads_.find(call.thread);
    if (found == threads_.end() || found->second.uses_lazy) return false;
    Thread& thread = found->second;
    if (thread.calls < kCallsToQuiet) ++thread.calls;
    if (thread.calls == kCallsToQuiet) thread.untold = {call};
    return thread.untold.has_value();
  }

  // The same for the end of that call.
  bool end_call(uint32_t id, bool succeeded) {
    const auto found = threads_.find(id);
    if (found == threads_.end() || !found->second.untold) return false;
    found->second.untold->succeeded = succeeded;
    return true;
  }

  bool is_quiet(uint32_t id) const {
    const auto found = threads_.find(id);
    return found != threads_.end() && found->second.untold;
  }

  // Returns what they must hear first.
  std::optional<Untold> on_fault(const Fault& fault) {
    Thread& thread = threads_[fault.thread];
    thread.calls = 0;
    thread.uses_lazy |= is_lazy(fault.segment);
    return std::exchange(thread.untold, std::nullopt);
  }

  void forget(uint32_t id) { threads_.erase(id); }

 private:
  // By then they have seen a lock taken and given back, or a barrier's calls.
  static constexpr unsigned kCallsToQuiet = 5;

  struct Thread {
    unsigned calls = 0;  // since its last fault
    bool uses_lazy = false;
    std::optional<Untold> untold;
  };

  absl::flat_hash_map<uint32_t, Thread> threads_;
};

}  // namespace keyspan::pages
