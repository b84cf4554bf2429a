#pragma once

#include <functional>
#include <memory>

#include "programs/slot.h"
#include "sysv/caller.h"

namespace keyspan::programs {

// Makes the rows of /proc/sysvipc. It asks every shard which slots are taken, and then makes all the calls
// that a walk over the slots would need at once, so the answers are those of the walk.
class Lister final : private sysv::Waiter {
 public:
  struct Query {
    sysv::Subject subject;
    sysv::Kind kind = sysv::Kind::Set;
    uint32_t first_slot = 0;
    size_t most = 0;
    pid_t maps_ids_for = 0;  // a thread in a user namespace
  };

  // Gets the slot at which to go on, 0 at the end, or -errno; and the Rows.
  using Done = std::function<void(int64_t next, const Bytes& rows)>;

  explicit Lister(sysv::Caller& caller) : caller_(caller) {}

  void list(Query query, Done done);

 private:
  struct Batch {
    Query query;
    Done done;
    std::vector<Row> rows;
    int64_t result = 0;
    size_t open_calls = 0;
  };

  struct Step {
    std::shared_ptr<Batch> batch;
    size_t row = 0;
    bool counts_pages = false;
  };

  void ask(Step step, sysv::Request request);
  void take_status(const Step& step, const sysv::Result& result);
  static void answer(Batch& batch);

  void on_result(sysv::CallId call, sysv::Result result) override;
  bool can_claim(sysv::CallId /*call*/) override { return true; }

  sysv::Caller& caller_;
  absl::flat_hash_map<sysv::CallId, Step> steps_;
};

}  // namespace keyspan::programs
