#pragma once

#include <functional>
#include <map>

#include "pages/cache/outbox.h"
#include "pages/policy/working_sets.h"

namespace keyspan::pages {

// The part of a cache that sends critical sections to their pages. It works only in tick(), since sending one
// looks for deaths, and both that and its answer reach into the caller.
class SectionRunner {
 public:
  using Done = std::function<void(std::optional<SectionEnd>)>;

  SectionRunner(const Settings& settings, Outbox& outbox, WorkingSets& working_sets, CacheStats& stats)
      : settings_(settings), outbox_(outbox), working_sets_(working_sets), stats_(stats) {}

  void run(uint32_t thread, Section section, Done done);
  void on_result(const SectionResult& result) { answered_.push_back(result); }
  void on_shard_lost(ShardId shard);
  void clear();

  bool has_work() const { return !unsent_.empty() || !answered_.empty(); }
  void tick();

 private:
  struct Open {
    uint32_t thread = 0;
    ShardId shard = 0;
    Done done;
    bool sent = false;
  };

  const Settings& settings_;
  Outbox& outbox_;
  WorkingSets& working_sets_;
  CacheStats& stats_;
  std::map<Token, Open> open_;
  std::vector<RunSection> unsent_;
  std::vector<SectionResult> answered_;
  Token last_token_ = 0;
};

}  // namespace keyspan::pages
