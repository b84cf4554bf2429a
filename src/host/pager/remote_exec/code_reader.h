#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <string>

#include "base/time.h"
#include "os/fd.h"
#include "pager/address_spaces/space.h"
#include "pager/storage/segment_file.h"
#include "x86/lookahead/lookahead.h"
#include "x86/translate.h"

namespace keyspan::pager {

// By the ids of the agent's pid namespace.
struct HostThread {
  pid_t process = 0;
  pid_t thread = 0;
};

// Finds out what a faulting thread is about to do, without disturbing it.
class CodeReader {
 public:
  struct Reading {
    uint64_t rip = 0;
    std::shared_ptr<const x86::Translation> translation;
    bool has_siblings = false;
  };

  // Empty unless the thread sleeps at an instruction that can be translated, not in a system call, and
  // ThreadStops may hold it. The translation stores only if the program may write the page at `address`.
  std::optional<Reading> read(Space& space, HostThread host, const Mapping& mapping, uint64_t address);

  // Adds the constants and variables to the remote execution of a thread that has been stopped since
  // `reading`. Returns whether the thread could have loaded all those variables now.
  bool add_own_words(Space& space, HostThread host, const Reading& reading,
                     pages::RemoteExecution& execution);

  // Whether the memory that the thread has now is known to show that page of the file at `address`.
  bool maps_page(AddressSpaceId space, HostThread host, uint64_t address, const FileId& file,
                 pages::PageIndex page);

  // Whether the last read() or maps_page() could not look just then, so that another try may succeed.
  bool was_hindered() const { return was_hindered_; }

  // Whether a thread that sleeps at a load is about to store to the page at `address`, as in `a[i] += x`.
  bool stores_soon(Space& space, HostThread host, uint64_t address);

  // Never null. It is kept for as long as the code stays the same.
  std::shared_ptr<const x86::Translation> translate(const x86::Code& code, uint64_t rip, bool may_store);

  // Closes the files of threads that have not been read since the last sweep.
  void sweep();
  void end() { threads_.clear(); }

 private:
  struct Files {
    pid_t thread = 0;
    std::shared_ptr<os::Fd> memory;  // with a read that is late
    ThreadRegisters registers;
    ProcessMappings mappings;
    bool used = false;
  };

  struct Known {
    std::string code;
    std::shared_ptr<const x86::Translation> translation;
  };

  std::string read_memory(Space& space, Files& files, x86::ahead::Span span);
  bool may_be_in_sequence(Space& space, Files& files, const SleepingThread& thread);
  std::string read_code(Space& space, Files& files, x86::ahead::Span& span, uint64_t rip);
  Files& files_of(AddressSpaceId space, HostThread host);

  absl::flat_hash_map<std::pair<AddressSpaceId, pid_t>, Files> threads_;
  absl::flat_hash_map<std::pair<uint64_t, bool>, Known> known_;  // by rip, and whether it may store
  bool was_hindered_ = false;
};

}  // namespace keyspan::pager
