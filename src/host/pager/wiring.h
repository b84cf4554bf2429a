#pragma once

#include "os/event_loop.h"
#include "pager/pager.h"
#include "pages/cache/cache.h"
#include "programs/server.h"
#include "sysv/client/caller.h"

namespace keyspan::pager {

// The rest of the agent, as the pager's parts see it.
struct Wiring {
  os::EventLoop& loop;
  pages::Cache* cache = nullptr;
  WakeRouter route_wake;
  Pager::RevivalRouter route_revival;
  programs::WaitObserver* waits = nullptr;  // only during a profile
  programs::Histogram fault_times;

  bool programs_are_killed = false;  // in this incarnation

  // Null between incarnations.
  programs::Server* server = nullptr;
  sysv::Caller* caller = nullptr;

  Time now() const { return loop.clock().now(); }
};

}  // namespace keyspan::pager
