#include "agent/shard_worker.h"

namespace keyspan::agent {
namespace {

// A batch takes one slice. Shards that are stuck must move to other nodes, so their node then falls silent,
// as it would with one thread.
constexpr Duration kLongestLoan = 1s;

}  // namespace

void ShardWorker::run(std::function<void()> work, std::function<void()> done) {
  lent_at_ = loop_.turn_time();
  worker_.run(
      [this, &clock = loop_.clock(), work = std::move(work)] {
        const Time began = clock.now();
        work();
        spent_ = clock.now() - began;
      },
      [this, done = std::move(done)] {
        loop_.helper_policy().note_help(spent_);
        done();
      });
}

// A batch that has ended during this turn need not wait for the next.
void ShardWorker::poll() {
  if (worker_.unfinished() == 0) return;
  if (loop_.turn_time() - lent_at_ > kLongestLoan) await_work();
  worker_.finish_jobs();
}

}  // namespace keyspan::agent
