#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <random>

#include "bpf/object.h"
#include "pager/storage/segments.h"

namespace keyspan::pager {

// Catches a lock while it is free, though the process that frees it takes it again with no fault.
//
// Such a lock is a word at which a thread has faulted, and which has the same value whenever the thread gets
// the page back from other nodes. Now and then the agent watches that word as the thread goes on, and
// protects the page once it changes. A processor's watchpoint keeps the thread in the kernel for long enough.
// A miss, or a word that is no lock, only costs time.
class UnlockWatch {
 public:
  UnlockWatch(Wiring& wiring, Segments& segments);

  void on_write_fault(uint32_t thread, uint64_t address);
  void on_recall(const pages::Leaving& leaving);

  // The address of a word to watch, now that the fault's page may be written through `mapping`.
  std::optional<uint64_t> choose(const pages::Fault& fault, const Mapping& mapping);

  // Calls `resume`, which lets the thread go on. If the word then changes, returns for how long the page,
  // which is protected again, should be left to other nodes.
  std::optional<Duration> watch(Space& space, const Mapping& mapping, pid_t host_thread, uint64_t address,
                                absl::FunctionRef<void()> resume);

  void forget(uint32_t thread) { words_.erase(thread); }
  void sweep() { recalled_.clear(); }
  void end() { words_.clear(); }

 private:
  static constexpr size_t kWords = 16;

  struct Word {
    uint64_t address = 0;
    uint32_t value = 0;
    Time since = kNever;  // it has been seen with no other value

    bool is_beside(uint64_t other) const { return other / pages::kPageSize == address / pages::kPageSize; }
  };

  uint32_t value_at(const Mapping& mapping, uint64_t address);
  bool looks_free(const Mapping& mapping, uint64_t address);
  void rest(Time from, Duration spent, bool at_zero);

  Wiring& wiring_;
  Segments& segments_;
  bpf::Object object_;
  int linger_;
  absl::flat_hash_map<uint32_t, absl::InlinedVector<Word, kWords>>
      words_;  // by thread; the last in use at the end
  absl::flat_hash_map<std::pair<pages::SegmentId, pages::PageIndex>, pages::PageSet> recalled_;  // lately
  Time next_watch_;
  Time next_watch_at_zero_;
  bool dozes_ = false;  // between looks, which a thread on the agent's own core needs; a miss changes it
  uint32_t catches_ = 0;
  std::minstd_rand random_;
};

}  // namespace keyspan::pager
