#pragma once

#include "os/event_loop.h"
#include "pager/pager.h"
#include "pages/cache/cache.h"
#include "profile/save_advice.h"
#include "programs/server.h"

namespace keyspan::profile {

// Tells a job's user, once, that strict saves take most of its time. It looks only while the node is saving
// pages.
class Adviser final : os::Task {
 public:
  Adviser(os::EventLoop& loop, programs::Server& server, pager::Pager& pager, const pages::Cache& cache)
      : loop_(loop), server_(server), pager_(pager), cache_(cache) {
    loop_.add(*this);
  }
  ~Adviser() override { loop_.remove(*this); }

 private:
  bool poll() override;
  Time prepare_to_sleep() override { return cache_.saves_confirmed() == saves_ ? kNever : next_look_; }

  os::EventLoop& loop_;
  programs::Server& server_;
  pager::Pager& pager_;
  const pages::Cache& cache_;
  SaveAdvice advice_;
  uint64_t saves_ = 0;  // at the last look
  Time next_look_;
};

}  // namespace keyspan::profile
