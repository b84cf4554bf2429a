#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>

#include "pager/address_spaces/space.h"
#include "pager/proofs/detached_pool.h"
#include "pager/wiring.h"
#include "x86/lookahead/lookahead.h"
#include "x86/lookahead/pace.h"

namespace keyspan::pager {

// Finds out, off the loop, which pages a thread that waits for a page is bound to write next. The thread must
// sleep until that is done, so its fault goes to the cache only afterwards.
class Prover {
 public:
  // There is no prospect if the thread has left its fault meanwhile.
  using Done = std::function<void(const pages::Fault&, std::optional<pages::Prospect>)>;

  Prover(Wiring& wiring, Done done) : wiring_(wiring), done_(std::move(done)), pool_(wiring.loop) {}

  // Calls `done`, now or within kPatience, unless the thread faults again first. `host` is its id here.
  void prove(const pages::Fault& fault, Space& space, pid_t host, uid_t user, uint64_t address);

  // The thread has run since its fault. If that is being proven, it is dropped.
  void cancel(uint32_t thread);

  Time next_deadline() const;
  bool poll();

  // Forgets the threads that have had no miss for a long time.
  void sweep();
  void forget(uint32_t thread) { threads_.erase(thread); }
  void end();

 private:
  static constexpr Duration kPatience = 250ms;

  struct Thread {
    AddressSpaceId space{};
    ThreadRegisters registers;
    x86::ahead::Pace pace;
    std::unique_ptr<x86::ahead::LookAhead> ahead;  // lent to its job
    Time last_miss;
  };

  struct Job {
    pages::Fault fault;
    uid_t user = 0;
    Time deadline;  // kNever once nobody waits for it
    SleepingThread start;
    std::vector<Mapping> segments;

    // The worker's, until it is `done`.
    std::unique_ptr<x86::ahead::LookAhead> ahead;
    x86::ahead::Proof proof;
    std::atomic<bool> done = false;
  };

  bool has_slept(const Job& job);
  pages::Prospect accept(Job& job, bool is_valid);
  uint64_t misses_spared(const pages::Prospect& prospect) const;

  Wiring& wiring_;
  Done done_;
  absl::flat_hash_map<uint32_t, Thread> threads_;
  std::vector<std::shared_ptr<Job>> jobs_;
  DetachedPool pool_;
};

}  // namespace keyspan::pager
