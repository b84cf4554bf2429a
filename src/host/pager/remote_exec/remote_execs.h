#pragma once

#include "pager/address_spaces/spaces.h"
#include "pager/remote_exec/escorts.h"
#include "pager/remote_exec/visits.h"
#include "pager/wiring.h"

namespace keyspan::pager {

// The loop's side of visits to pinned pages: has a faulting thread held, by the loop or by an escort, and
// passes its execution to the cache and the result back. Every thread of the agent must block SIGCHLD.
class RemoteExecs {
 public:
  // One of these answers each begin(). See VisitReport.
  using OnDeclined = std::function<void(const pages::Fault& fault, bool was_hindered)>;
  using OnEnd = std::function<void(uint32_t thread, bool needs_page)>;

  RemoteExecs(Wiring& wiring, Spaces& spaces, OnDeclined on_declined, OnEnd on_end);

  // `address` is the page's.
  void begin(const pages::Fault& fault, HostThread host, Space& space, const Mapping& mapping,
             uint64_t address, const FileId& file);
  void finish(const pages::Fault& fault, const std::optional<x86::Registers>& registers);

  // The thread has faulted again. If it was meant to stop, the kernel is making the access and it will not.
  void cancel(const pages::Fault& fault);

  // An execution does not see a sibling's munmap or mprotect. So those calls wait here for the executions
  // that began before them. poll() calls `done`, unless there are none.
  void await(AddressSpaceId space, std::function<void()> done);
  bool has_work() const;
  bool poll();

  // See CodeReader.
  bool stores_soon(uint32_t thread, HostThread host, Space& space, uint64_t address);

  void sweep();
  void end();

 private:
  struct RemoteExec {
    Visit visit;
    AddressSpaceId space{};
    uint64_t number = 0;
    std::optional<int> escort;  // by its core
    Time sent = kNever;
    Time killed_at = kNever;             // until it is left to die
    std::optional<sysv::UndoList> undo;  // that must not be applied before its stores
    unsigned repeats = 0;                // of its fault
    bool is_cancelled = false;           // and its escort has yet to let it go
  };

  // A thread that has lately been looked at.
  struct Visitor {
    std::shared_ptr<ThreadAccess> access;
    bool is_used = false;  // since the last sweep
    Time visited;
    unsigned streak = 0;  // of visits in quick succession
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

  Visitor& visitor_of(Space& space, HostThread host);
  std::optional<int> choose_escort(Visitor& visitor, const pages::Fault& fault);
  void begin_here(const Visit& visit);
  void let_go(const RemoteExec& exec, const std::optional<x86::Registers>& result, bool needs_page);
  void on_report(VisitReport report);
  void send(RemoteExec& exec, pages::RemoteExecution execution);
  void on_declined(uint32_t thread, bool was_hindered);
  void on_ended(uint32_t thread, bool needs_page);
  void on_child_signal();
  bool is_free(const Waiter& waiter) const;

  Wiring& wiring_;
  Spaces& spaces_;
  OnDeclined on_declined_;
  OnEnd on_end_;
  std::shared_ptr<Rehearsals> rehearsals_ = std::make_shared<Rehearsals>();
  Visits visits_;  // that have no escort
  Escorts escorts_;
  os::Fd signals_;
  os::EventLoop::Watch watch_;
  bool is_watching_ = true;
  absl::flat_hash_map<uint32_t, RemoteExec> execs_;  // by Fault::thread
  absl::flat_hash_map<uint32_t, Lateness> late_;     // the same
  absl::flat_hash_map<std::pair<AddressSpaceId, pid_t>, Visitor> visitors_;
  uint64_t last_number_ = 0;
  std::vector<Waiter> waiters_;
};

}  // namespace keyspan::pager
