#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>
#include <memory>

#include "model/machine.h"
#include "sysv/protocol.h"

namespace keyspan::sysv {

// Puts one question to many shards, and collects their answers. A lost shard gives none.
class Gatherer {
 public:
  Gatherer(ShardPort& port, ShardId object_shards) : port_(port), shards_(object_shards) {}

  // The answers to `command` must carry `id`.
  void gather(CallId id, const Command& command, absl::btree_set<ShardId> shards,
              std::function<void(std::vector<Notice::Body>)> done);

  // These ask every object shard, unless some are named.
  void inspect(const Inspect& inspect, const std::vector<ShardId>& shards, std::function<void(Listing)> done);

  // Gives a listing of any length in short parts, each when `take` has called `next` for the last. The shards
  // that have little come first, all together.
  using TakePart = std::function<void(Listing part, std::function<void()> next)>;
  void inspect_in_parts(Inspect inspect, TakePart take, std::function<void()> done);

  using TakeTallies = std::function<void(std::vector<Tally>)>;
  void survey(const Survey& survey, TakeTallies done);

  // Surveys between two other surveys that show the objects unchanged. After a try that fails, the next one
  // holds creations and removals. A last detach cannot wait, but a number that only falls passes through
  // every sum of its parts.
  void survey_one_moment(const Survey& survey, TakeTallies done) {
    try_one_moment(survey, std::move(done), false, kFirstPatience);
  }

  // Call at intervals. A hold that waits too long, as for a shard that is cut off, is dropped. Its try fails,
  // and the next hold may last twice as long.
  void age();

  void hear(ShardId shard, CallId gathering, std::optional<Notice::Body> answer);
  std::vector<CallId> open() const;
  absl::btree_set<ShardId> all_shards() const;

 private:
  static constexpr uint64_t kFirstPatience = 10;  // intervals

  struct Hold {
    Survey drop;
    uint64_t intervals_left = 0;
  };

  struct Gathering {
    absl::btree_set<ShardId> awaited;
    std::vector<Notice::Body> answers;
    std::function<void(std::vector<Notice::Body>)> done;
  };

  struct Tour {
    Inspect inspect;
    std::vector<ShardId> crowded;
    TakePart take;
    std::function<void()> done;
  };

  void try_one_moment(const Survey& asked, TakeTallies done, bool holds, uint64_t patience);
  void ask_part(const std::shared_ptr<Tour>& tour, const std::vector<ShardId>& shards);

  ShardPort& port_;
  ShardId shards_;
  std::map<CallId, Gathering> gatherings_;
  std::map<CallId, Hold> holds_;
};

}  // namespace keyspan::sysv
