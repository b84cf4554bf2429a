#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>

#include "agent/broadcast.h"
#include "programs/server.h"
#include "warden/warden.h"

namespace keyspan::agent {

// A node with more tasks than its range has pids gives out some of the next node's, unless its kernel can
// refuse the fork. Those processes do no harm until a signal for one goes to the range's owner. So while it
// has any, the node keeps telling the others their pids, and they refuse such signals.
class StrayPids {
 public:
  StrayPids(Broadcast& broadcast, const Clock& clock, const std::filesystem::path& run_dir);

  // `warden` is null between incarnations.
  void poll(const warden::Warden* warden);
  Time next_deadline() const { return next_look_; }

  void hear(const Broadcast::Json& news);

  // Whether it would act on a process whose pid a second node has given out.
  bool is_ambiguous(const programs::Signal& signal) const;

 private:
  std::vector<int32_t> find_own(const warden::Warden& warden) const;

  Broadcast& broadcast_;
  const Clock& clock_;
  const std::filesystem::path guest_marks_;
  Time next_look_ = kNever;
  absl::flat_hash_map<int32_t, Time> expiries_;
};

}  // namespace keyspan::agent
