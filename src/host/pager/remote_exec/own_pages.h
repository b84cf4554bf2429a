#pragma once

#include "pager/remote_exec/code_reader.h"
#include "x86/rehearsal/rehearsal.h"

namespace keyspan::pager {

// Copies of a stopped thread's private pages, for one rehearsal.
//
// A page that can be written counts only if the thread is alone with its memory. No other thread or device
// can then change it.
class OwnPages final : public x86::rehearsal::OwnMemory {
 public:
  // The `likely` pages are read together, which is quicker.
  OwnPages(ThreadAccess& access, bool is_alone, const std::vector<uint64_t>& likely);

  Page* page(uint64_t address) override;

  const std::vector<uint64_t>& used() const { return used_; }

  // Whether some page could not be looked at just then.
  bool was_hindered() const { return was_hindered_; }

 private:
  KernelMapping mapping_at(uint64_t address);
  void read(const std::vector<uint64_t>& addresses);

  ThreadAccess& access_;
  bool is_alone_;
  bool was_hindered_ = false;
  std::vector<KernelMapping> mappings_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Page>> copies_;  // null if the page cannot be read
  absl::flat_hash_map<uint64_t, Page*> answers_;
  std::vector<uint64_t> used_;
};

// Makes a rehearsal's stores in the memory of its thread. False if that is late, and then it may be tried
// again. They are to frames that have returned, so the thread can do without any that fail for lack of
// memory.
bool store_own(ThreadAccess& access, std::vector<x86::Constant> runs);

}  // namespace keyspan::pager
