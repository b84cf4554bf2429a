#pragma once

#include <filesystem>
#include <memory>

#include "os/event_loop.h"
#include "pager/futex/wake.h"
#include "pages/memory.h"
#include "programs/call_stats.h"
#include "programs/waits.h"

namespace keyspan::pages {
class Cache;
}  // namespace keyspan::pages
namespace keyspan::programs {
class Server;
}
namespace keyspan::sysv {
class Caller;
}

namespace keyspan::pager {

// The Linux side of shared memory: holds this node's pages in one memfd for each segment, attaches the
// segments to programs, serves their faults and counts their mappings. It lives as long as the agent.
class Pager {
 public:
  // Programs reach it at `run_dir`/pager.sock.
  Pager(os::EventLoop& loop, const std::filesystem::path& run_dir);
  ~Pager();

  // The node's real memory, to make the cache with.
  pages::Memory& memory();

  // Has every node revive() the segment. `done` is dropped if the incarnation ends first.
  using RevivalRouter = std::function<void(pages::SegmentId segment, std::function<void()> done)>;

  // Once, before the first begin().
  void bind(pages::Cache& cache, WakeRouter route_wake, RevivalRouter route_revival);

  // Serves one incarnation's programs. Both objects must last until end().
  void begin(programs::Server& server, sysv::Caller& caller);

  // Makes another node's FUTEX_WAKE here; see FutexWatch::wake. Between incarnations it wakes nobody.
  void wake(const Wake& wake, std::function<void(int64_t)> done);

  // The segment's lost pages have been cleared. Once `done` is called, none gives SIGBUS here any more.
  void revive(pages::SegmentId segment, std::function<void()> done);

  // See TransferGate.
  void close_gate(pages::SegmentId segment, Duration time);

  // Lets a process's exit or exec go on before a pinned page is saved, since a driver may unpin it only as
  // the process's files close. Its undo and detaches still wait. False if it waits for no such page.
  bool let_go(int32_t pid);

  // Kills processes until the page tables that the agent has made for the others take at most `most` bytes.
  // Returns what all take now.
  int64_t limit_page_tables(int64_t most);

  // For a node that must save its pages although some killed programs have not ended. Safe to repeat.
  void on_programs_killed();

  // As programs::Server's, for faults.
  void observe_waits(programs::WaitObserver* observer);
  void visit_threads(programs::WaitVisitor visit);

  // How long threads have waited for their faults, whether by a miss, a visit or a page that was here.
  const programs::Histogram& fault_times() const;

  // The threads that sleep on a futex in a segment now.
  void visit_sleepers(programs::SleeperVisitor visit);

  // The incarnation's programs are all dead. Forgets them, but keeps the pages, which the cache may hand
  // back.
  void end();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace keyspan::pager
