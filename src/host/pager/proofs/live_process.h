#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "os/fd.h"
#include "pager/address_spaces/memory_map.h"
#include "pager/faults/userfault.h"
#include "x86/lookahead/process.h"

namespace keyspan::pager {

// A thread's process, as its proofs see it one after another.
class LiveProcess final : public x86::ahead::Process {
 public:
  struct Setting {
    bool alone = false;  // nobody but the thread writes its private memory
    std::span<const Mapping> segments;

    // For a proof on the loop, which is refused whatever the program could make it wait for. Without this,
    // any call may wait for ever.
    Userfault* on_loop = nullptr;

    uint64_t rip = 0;  // Proofs from one place in the code mostly read the same pages.
  };

  LiveProcess(pid_t process, pid_t thread) : thread_(thread), mappings_(process) {}

  void begin(const Setting& setting);
  void end() { batches_.clear(); }

  // On the loop, while the thread still sleeps after a proof elsewhere. Proofs on the loop can then use the
  // mappings that it did, for as long as those stay the same.
  void remember_mappings();

  // On the loop, before a proof elsewhere, which then need not list all mappings if it uses no new one.
  void check_mappings(bool alone);

  x86::ahead::Region region(uint64_t address) override;
  bool read_page(uint64_t address, char* out) override;
  bool was_refused() const override { return refused_; }

 private:
  struct Known {
    KernelMapping mapping;
    x86::ahead::Region region;
  };

  // Pages that were read together.
  struct Batch {
    std::vector<uint64_t> addresses;  // in order
    std::unique_ptr<char[]> bytes;
    std::vector<bool> is_read;
  };

  void list_mappings();
  x86::ahead::Region listed_region(uint64_t address);
  x86::ahead::Region known_region(uint64_t address);
  x86::ahead::Region checked_region(uint64_t address) const;
  bool is_private(uint64_t address);
  bool read_on_loop(uint64_t address, char* out);

  const pid_t thread_;
  ProcessMappings mappings_;
  std::shared_ptr<os::Fd> memory_;              // with a read that is late
  absl::flat_hash_map<uint64_t, Known> known_;  // private mappings, by their starts

  absl::flat_hash_set<uint64_t> lately_;  // an address in each mapping that proofs have used
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> pages_read_;  // by the last proof from each rip

  // Of the present proof.
  Setting setting_;
  bool refused_ = false;
  std::vector<x86::ahead::Region> checked_, listed_, used_;
  std::vector<uint64_t> likely_pages_;
  std::vector<Batch> batches_;
};

}  // namespace keyspan::pager
