#pragma once

#include <filesystem>
#include <memory>

#include "os/event_loop.h"
#include "pager/wake.h"
#include "programs/waits.h"

namespace keyspan::pages {
class Cache;
class Memory;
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

  // Once, before the first begin().
  void bind(pages::Cache& cache, WakeRouter route_wake);

  // Serves one incarnation's programs. Both objects must last until end().
  void begin(programs::Server& server, sysv::Caller& caller);

  // Makes another node's FUTEX_WAKE here; see FutexWatch::wake. Between incarnations it wakes nobody.
  void wake(const Wake& wake, std::function<void(int64_t)> done);

  // As programs::Server's, for faults.
  void observe_waits(programs::WaitObserver* observer);
  void visit_threads(programs::WaitVisitor visit);

  // The incarnation's programs are all dead. Forgets them, but keeps the pages, which the cache may hand
  // back.
  void end();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace keyspan::pager
