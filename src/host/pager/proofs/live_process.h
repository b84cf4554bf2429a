#pragma once

#include "os/fd.h"
#include "pager/address_spaces/memory_map.h"
#include "x86/lookahead/process.h"

namespace keyspan::pager {

// A process as /proc shows it. The program can make any call here wait for ever, so none is for the loop.
class LiveProcess final : public x86::ahead::Process {
 public:
  // The thread is `alone` if nobody else uses its address space.
  LiveProcess(pid_t thread, bool alone, std::span<const Mapping> segments);

  x86::ahead::Region region(uint64_t address) override;
  bool read_page(uint64_t address, char* out) override;

 private:
  std::span<const Mapping> segments_;
  std::vector<x86::ahead::Region> regions_;
  os::Fd memory_;
};

}  // namespace keyspan::pager
