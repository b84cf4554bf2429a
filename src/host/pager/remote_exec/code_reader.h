#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <string>

#include "base/time.h"
#include "os/bounded_call.h"
#include "os/fd.h"
#include "pager/address_spaces/address_space.h"
#include "pager/storage/segment_file.h"
#include "x86/lookahead/lookahead.h"
#include "x86/translate.h"

namespace keyspan::pager {

// By the ids of the agent's pid namespace.
struct HostThread {
  pid_t process = 0;
  pid_t thread = 0;
};

// What it takes to look at one thread and its memory. One thread of the agent at a time may use it.
struct ThreadAccess {
  ThreadAccess(HostThread ids, const os::BoundedCaller& caller)
      : host(ids), bounded(caller), registers(ids.thread), mappings(ids.process) {}

  const HostThread host;
  os::BoundedCaller bounded;                                    // its address space's
  std::shared_ptr<os::Fd> memory = std::make_shared<os::Fd>();  // with a read that is late
  std::shared_ptr<os::Fd> memory_to_write = std::make_shared<os::Fd>();
  ThreadRegisters registers;
  ProcessMappings mappings;
};

// Finds out what a faulting thread is about to do, without disturbing it.
class CodeReader {
 public:
  struct Reading {
    uint64_t rip = 0;
    std::shared_ptr<const x86::Translation> translation;
    bool has_siblings = false;

    // For a rehearsal.
    bool may_rehearse = false;  // it may store to the page, and its first instruction is known
    uint64_t rsp = 0;
  };

  // Empty unless the thread sleeps at an instruction that can be translated or rehearsed, not in a system
  // call, and ThreadStops may hold it. The translation stores only if the program may write the page at
  // `address`.
  // If the code has lately had a program, it calls `on_likely` before it reads that again.
  std::optional<Reading> read(ThreadAccess& access, bool read_only, uint64_t address,
                              absl::FunctionRef<void(bool has_siblings)> on_likely);

  // Adds the constants and variables to the remote execution of a thread that has been stopped since
  // `reading`. Returns whether the thread could have loaded all those variables now.
  bool add_own_words(ThreadAccess& access, const Reading& reading, pages::RemoteExecution& execution);

  // Whether the memory that the thread has now is known to show that page of the file at `address`.
  bool maps_page(ThreadAccess& access, uint64_t address, const FileId& file, pages::PageIndex page);

  // Whether the last read() or maps_page() could not look just then, so that another try may succeed.
  bool was_hindered() const { return was_hindered_; }

  // Whether a thread that sleeps at a load is about to store to the page at `address`, as in `a[i] += x`.
  bool stores_soon(ThreadAccess& access, uint64_t address);

  // Never null. It is kept for as long as the code stays the same.
  std::shared_ptr<const x86::Translation> translate(const x86::Code& code, uint64_t rip, bool may_store);

 private:
  struct Known {
    std::string code;
    std::shared_ptr<const x86::Translation> translation;
  };

  // In one call, since each takes two switches of threads.
  std::vector<std::string> read_memory(ThreadAccess& access, std::vector<x86::ahead::Span> spans);
  bool fill_words(ThreadAccess& access, pages::RemoteExecution& execution);
  static x86::ahead::Span code_within(ThreadAccess& access, x86::ahead::Span span, uint64_t rip);

  absl::flat_hash_map<std::pair<uint64_t, bool>, Known> known_;  // by rip, and whether it may store
  bool was_hindered_ = false;
};

}  // namespace keyspan::pager
