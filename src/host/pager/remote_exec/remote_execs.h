#pragma once

#include <sys/user.h>

#include "pager/address_spaces/spaces.h"
#include "pager/remote_exec/code_reader.h"
#include "pager/remote_exec/thread_stops.h"
#include "pager/wiring.h"

namespace keyspan::pager {

// Sends faulting threads to pinned pages: stops a thread, has its next instructions run at the page's shard,
// and lets it go on after them. It runs nothing itself meanwhile, not even a signal handler, so they take
// effect exactly once.
class RemoteExecs {
 public:
  // `on_end` hears of each thread that is let go. If it `needs_page`, it will fault again and cannot execute
  // remotely.
  RemoteExecs(Wiring& wiring, Spaces& spaces, std::function<void(uint32_t thread, bool needs_page)> on_end);

  // False if the thread cannot execute remotely, and then it has not been touched. `address` is the page's.
  bool begin(const pages::Fault& fault, HostThread host, Space& space, const Mapping& mapping,
             uint64_t address, const FileId& file);
  void finish(const pages::Fault& fault, const std::optional<x86::Registers>& registers);

  // The thread has faulted again. If it was meant to stop, the kernel is making the access and it will not.
  void cancel(uint32_t thread);

  // An execution does not see a sibling's munmap or mprotect. So those calls wait here for the executions
  // that began before them. poll() calls `done`, unless there are none.
  void await(AddressSpaceId space, std::function<void()> done);
  bool has_work() const;
  bool poll();

  CodeReader& code() { return code_; }

  // Lets killed threads die if their shards are slow to answer.
  void sweep();
  void end();

 private:
  struct RemoteExec {
    pages::Fault fault;
    HostThread host;  // zeros once it has been left to die
    AddressSpaceId space{};
    uint64_t page_address = 0;
    CodeReader::Reading code;
    FileId file;
    uint64_t number = 0;
    Time sent = kNever;
    std::optional<sysv::UndoList> undo;  // that must not be applied before its stores
    Time killed_at = kNever;
    user_regs_struct registers{};
    std::vector<uint8_t> vector_area;  // only if the code uses vectors
  };

  struct Lateness {
    uint64_t in_a_row = 0;
    Time last;
  };

  struct Waiter {
    AddressSpaceId space{};
    uint64_t last_number = 0;
    std::function<void()> done;
  };

  bool is_free(const Waiter& waiter) const;
  RemoteExec& exec_of(pid_t host_thread);
  void on_stop(pid_t host_thread, bool held);
  void on_killed(pid_t host_thread);
  std::optional<pages::RemoteExecution> pack(RemoteExec& exec);
  static void unpack(RemoteExec& exec, const x86::Registers& registers);
  void let_go(uint32_t thread, bool needs_page);

  Wiring& wiring_;
  Spaces& spaces_;
  std::function<void(uint32_t, bool)> on_end_;
  CodeReader code_;
  ThreadStops stops_;
  absl::flat_hash_map<uint32_t, RemoteExec> execs_;  // by Fault::thread
  absl::flat_hash_map<uint32_t, Lateness> late_;     // the same
  uint64_t last_number_ = 0;
  std::vector<Waiter> waiters_;
};

}  // namespace keyspan::pager
